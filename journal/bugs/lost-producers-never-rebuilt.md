# A sole replica never repaired its lost producer state

**Found by:** a model-run review, with a script on real processes.

**Symptom:** A leader alone in its ISR forgot the producers, and stored their retries twice. With an unreadable block as well, it refused every new
idempotent producer. Its compactions never completed. No scrub read the producer files.

**Cause:** The only repair was to clear the mark. That needed a range repair to end, and left the damaged file, which the next compaction found again.

**Fix:** The cleaner job `ProducerRebuild` derives the state from the log's batches, and its files replace the old ones for that log. It skips
unreadable batches only if the partition has no other replica. Each scrub pass merges all producer files, which rewrites both copies.

**Cost:** Batches that memory cannot classify are refused, retriably, until the log has been read at the cleaner's rate. Of the producers whose
batches are deleted, only the latest that the old files still hold remain. A retry of another was stored again, although the stopped followers still knew it.

**Second fix:** Below the min ISR nothing is written, so a rebuild that may omit producers now waits. A returning follower takes over, and the log is copied from it. The rebuild starts once the min ISR permits writes,
or a follower needs a snapshot or a repair. A long copy then takes no optional snapshot, for which the follower would discard its state.

**Its cost:** The log is copied whole, and with only one follower back, writes wait for that. Meanwhile the log counts as damaged: it is not compacted, and after a restart it leads only once another ELR member runs, or by `recover`.

**Third fix:** A model-run test stored 300 of 300 retries again, because a follower that was behind the log's start returned before the intact one. The leader now keeps waiting while the ELR has a member that does not itself wait for it.
Merging a returning replica's producers into a rebuilt state was rejected: retries that arrive before that replica would still be stored again.

**Its cost:** Writes wait for that member, although the leader and the other follower could make up the min ISR. A warning names it, and its unregistration, its return on an empty disk or `min.insync.replicas=1` ends the wait.
So does a reassignment that removes it, also that of the automatic rebuild, after which some retries can be stored again. At first it did not, and a model-run test found that `decommission` never ended: it unregisters only after the moves, whose targets waited for the snapshot.

**Still open:** A replica that must accept writes alone, or has no intact ELR member left, stores such a retry again, as an `@ExpectedToFail` test of `SpilledProducerTest` shows. Refusing unknown producers was not built:
the retry looks like a producer's first batch or an idle one's next, and after a sequence error clients send the same records under a new epoch. With a min ISR of 1, a replica that leaves the ISR does not enter the ELR, so there is none to wait for.

**Test:** the `leaderAloneInItsIsr` cases of `SpilledProducerTest`; in `ProducerSpillTest`,
`rebuildsProducersAroundUnreadableBatchesOnlyOnRequest`, `compactionThatFindsLostProducersSucceedsAfterTheirRebuild` and
`scrubReplacesDamagedCopyBeforeTheOtherFails`.
