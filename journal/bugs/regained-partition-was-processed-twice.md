# A regained partition's records were committed twice, and a gained partition failed a transaction

**Found by** a model-run test of [the ownership check](former-owner-committed-offsets.md), before its release, with Java 4.1.1 and 4.2.0 and `group.protocol=consumer`.

**Cause.** The check took a member's report of a partition as proof of a `poll`. In these clients the two are independent.

| Application | The client | Symptom |
|---|---|---|
| Without a rebalance listener | Loses, regains and reports a partition in the background | Records that an interim owner had committed were committed again |
| With a listener, sending `position()` of `assignment()` | Lists a new partition at once, and reports it after the next `poll` | A false `CommitFailedException`, 11 times in a minute |

**Fix.** The evidence is now an OffsetFetch with the member's id, which Java sends only for `poll`, `position` or `committed`. `MemberPositions` keeps each member's fetched and lost partitions, also beyond its session and its group.
A fetched partition is accepted without a report. A lost one is refused until it is fetched, but only once, since an application that seeks by itself never fetches.
If this coordinator has seen no fetch of the member, only an offset that does not exceed the committed one is refused.

**Options that were rejected.** Comparing the gain with the transaction's start needs a new field between coordinators, and misses a transaction whose first send follows the gain.
Requiring a fetch after every gain needs no history, but would fail each new instance of an application that seeks.
Applying the offset rule to librdkafka, whose fetches have no member id, failed 11 transactions in a minute of a loop that sends `position()`.

**Cost.** Up to 1 MiB of heap for each offsets partition. One aborted transaction for each partition that an application regains and seeks in without a fetch: 2 to 3 in 50 s of joins and leaves. That is kept, because the duplicates were worse.

**Still open.** The history is not replicated, so a coordinator change between the loss and the commit hides the loss. So does a call of `position` or `committed` between the regain and the commit, or a lost refusal whose request is repeated.
Other clients than Java have only the check of ownership. `@ExpectedToFail` tests show the first and the last case.

**Tests.** `TransactionTest.acceptsOffsetsOfUnreportedPartitionWhosePositionMemberHasFetched`, and the two `refusesOutdatedPosition...`.
