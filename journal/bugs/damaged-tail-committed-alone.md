# With a min ISR of 1, a damaged leader committed a record that nobody could read

**Found by** a model-run test of the core.

**Symptom** After a power loss, the replica with one damaged byte in an unacknowledged record was elected. The two intact replicas never rejoined, and consumers never reached the later records.

**Cause** The longest log leads even if it is damaged, and resigns if a follower cannot copy its uncommitted records. With a min ISR of 1 it released the ELR and committed them first.

**Fix** A leader that has an unreadable range, uncommitted records, an ELR and no follower in its ISR acts as if it were below the min ISR, until it has read those records.

**Cost** If they are unreadable, the partition refuses writes until the other candidates return or are unregistered.

**Test** `ElectionEvidenceTest`: `doesNotCommitUnreadableRecordAloneWithMinIsrOfOne` and `damagedLeaderCommitsOnlyReadableRecordsAfterMinIsrIsLowered`
