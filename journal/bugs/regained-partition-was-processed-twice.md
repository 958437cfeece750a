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
Applying the offset rule to librdkafka, whose fetches have no member id, failed 11 transactions in a minute of a loop that sends `position()`. See below.

**Second fix.** A coordinator change hid the loss, a refusal whose response was lost let the retry pass, and other clients than Java had only the check of ownership.
At level 9, `ChangePositions` records and the checkpoint replicate the history. A refusal holds for its whole transaction. The offset rule applies to all clients, but only to the first offset after the loss.
The earlier attempt never forgot a loss after an accepted offset, so it probably refused a later, unchanged position. The same loop now had no failure in 2,224 commits and 53 assignments.

Deriving the losses from the membership records would need no new record, but fetches do, and a replica could not tell whether its leader wrote those. One record for each member's loss could have filled the limit of 10,000 uncommitted records when many sessions expire, so a change of a group writes one.

**Cost.** Up to 1 MiB of heap for each led offsets partition, and 256 KiB for each replica and checkpoint. One more record for each revocation, and for each first fetch of a gained partition. One aborted transaction for each partition that an application regains and seeks in without a fetch: 2 to 3 in 50 s of joins and leaves. That is kept, because the duplicates were worse.

**Third fix.** A call of `position` or `committed` hid the loss, and other clients than Java passed with an offset above the interim owner's. Their requests equal those of a correct member.
But records that were polled before the loss end with the member's next transaction. So the first offsets after a loss are refused if they include a lost partition, and another owner has sent offsets for the lost ones.
The history holds the sum of those committed offsets. A busy member commits between the loss and the regain, and is not affected. One that was idle loses one transaction. Three busy loops of Java 4.2 and librdkafka had no failure in 4,251 commits and 95 revocations.
Failing the first transaction after *every* regain was rejected: two loops that restart after an exception would keep failing each other.

**Still open.** An application that splits one poll into several transactions is protected only by the earlier rules, which an `@ExpectedToFail` test shows. A replica keeps the history of about 400 members for each offsets partition.
That of a former member is removed after an hour, or crashed consumers would in time fill 30 MB on a broker with 120 offsets partitions.

**Tests.** `TransactionTest.acceptsOffsetsOfUnreportedPartitionWhosePositionMemberHasFetched`, `acceptsRepeatedOffsetOfPartitionThatLibrdkafkaHasRegainedAndAdvanced`, and those named `refusesOutdatedPosition...`.
