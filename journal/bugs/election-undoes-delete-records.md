# The election after a power loss undid an acknowledged DeleteRecords

**Found by** model-run tests of the core, of storage and of recovery.

**Symptom** A replica that had missed only the deletion tied with the ELR members and won as the preferred one. All deleted records were served again.

**Cause** Neither elections nor ISR entry looked at start offsets, and they flowed only from the leader to its followers.

**Fix** The start offset breaks ties, and a replica joins the ISR only with every acknowledged deletion. A deletion also waits for the records before it, so that no log
which missed it is longer than an ISR member's. A leader adopts the higher start offset of a follower with the same records.

**Cost** None.

**Test** `ReplicatedOffsetsTest.powerLossDoesNotUndoAcknowledgedDeletion`, and `spec/partition.pml` with `UNRANKED_START_OFFSET`
