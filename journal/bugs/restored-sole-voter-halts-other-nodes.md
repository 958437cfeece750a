# A former sole voter, restored with its old configuration, halted every other node

**Found by** a review of an earlier fix.

**Symptom.** The whole machine of one controller was restored to its time as the sole voter, and was cut off. It elected itself. When the link
returned, the intact controllers and brokers followed its higher epoch and halted.

**Cause.** Nothing on that machine shows that the quorum has grown, and the other nodes took every higher epoch for that of the quorum.

**Fix.** Messages carry the version of the sender's voter set. A leader has every committed entry, so a controller ignores one whose version is below
its own committed version, and a broker treats that controller as diverged. A sole voter that leads halts as soon as any node reports a later
committed version.

**Cost.** Four bytes per message. The returning controller can cause one election before it halts.

**Test.** `VoterChangeTest.haltsOnlyFormerSoleVoterThatHasLedOnOldImageAndConfiguration`.
