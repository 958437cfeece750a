# A queued compaction ran on the successor of a deleted log

**Found by** a model-run test of deletion, as a lead, and shown in the simulator.

**Symptom.** A log that was deleted and created again, as after a move away and back, lost records to a request for the old one. The topic might no longer be compacted.

**Cause.** A reset revoked the log's `CompactionPermit`, but a deletion did not, and the new log could not cancel it.

**Fix.** A deletion revokes it too.

**Cost.** None.

**Test.** `CompactionTest.dropsQueuedRequestOfDeletedLog`.
