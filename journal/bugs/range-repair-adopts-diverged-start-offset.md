# A range repair adopted the start offset of a diverged replica

**Found by** a model-run test of recovery.

**Symptom** After `recover`, a replica with a missing segment asked a returning broker for the range. Both current replicas then deleted all 40 new records.

**Cause** `RangeRepair` took any peer's start offset for a deletion in its own history.

**Fix** The answer carries the peer's latest leader epoch. Its start offset counts only if neither log predates an unclean election, and if the repairing broker's
metadata has reached that epoch.

**Cost** None.

**Test** `ReturningReplicaTest.rangeRepairIgnoresItsStartOffset`
