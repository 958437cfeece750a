# A diverged replica discarded the records that it shared with a leader which then lost its disk

**Found by** `bin/simulate --seed 441005 --profile recovery`.

**Symptom.** After `recover`, two intact replicas returned, saved their diverged tails and emptied their logs. The leader lost its disk before they had copied its log, and no copy of the earlier records remained.

**Cause.** A log cannot be truncated below its high watermark, so it is copied again.

**Fix.** The replica first writes its whole log to `diverged/`, and deletes that file once it has caught up without a further unclean election.
Without space for it, the replica goes on only if the ISR has two members.

**Cost.** One more copy of each such log, and its space until then. After a restart in between, the file stays until an operator deletes it.

**Test.** `ReturningReplicaTest.keepsSharedRecordsIfOtherDisksFailWhileItsLogIsCopiedAgain`. `rejoinsWithoutItsOldStartOffset` checks the deletion.
