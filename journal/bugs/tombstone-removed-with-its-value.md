# A value and its tombstone disappeared together

**Found by** a model-run test of deletion.

**Symptom.** With `delete.retention.ms=20000`, a read of 3 s returned a value but not its tombstone.

**Cause.** Tombstones aged from the request for their first compaction. Readers saw the value until a checkpoint published that compaction, and the same checkpoint could publish the next one.

**Fix.** A compaction leaves its tombstones undated. The first sweep that sees the published result dates them.

**Cost.** Tombstones stay up to two checkpoint intervals longer, and an idle broker writes one more checkpoint. The date can precede the publication by the duration of one sweep.

**Test.** `CompactionTest.agesTombstoneOnlyOnceReadersNoLongerSeeItsValue`.
