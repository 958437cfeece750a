# After `recover`, a pending offset blocked its group

**Found by** the [independent check](../independent-check.md), with librdkafka 2.14 on real processes: 40 of 40 groups whose abort marker an election had lost.

**Cause.** `PendingOffsets` removes an entry only for its own marker, or for a later committed offset of that partition. The coordinator has completed the transaction, and sends no further marker.
OffsetFetch answers `UNSTABLE_OFFSET_COMMIT`, so a restarted consumer gets no position and never commits. No aborted offset became visible.

**Remedy.** An offset reset replaces the entry. `kafka-consumer-groups --reset-offsets --to-current` freed two of two groups, and remains the remedy below level 9.

| Option | Limit |
|---|---|
| Drop an entry when the same producer sends a later transaction's offset or marker | The blocked consumer never gets that far |
| Drop entries that predate an unclean election | It loses the offsets of a transaction that is still open, and then commits its records |
| Ask the transaction's coordinator whether an old entry's transaction has ended | Exact. The entry has no transactional id by which to find that coordinator, so it needs a new record format |

**Fix.** The last option, without the id: at level 9 the group's coordinator [asks every offsets partition](../transactions-after-unclean-elections.md) for the producer id, and discards the entry if none has its transaction.

**Tests.** `TransactionReplicaTest.groupReadsStableOffsetAfterElectionHasLostAbortMarker` failed before it. `offsetResetReplacesPendingOffsetWhoseMarkerAnElectionHasLost` checks the reset.
