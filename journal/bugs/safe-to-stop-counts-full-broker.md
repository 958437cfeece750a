# `safe-to-stop` counted a broker that refuses every batch

**Found by** a model-run test of the operator's tools.

**Symptom.** A broker with a full disk was still in the ISR of an idle partition. The command approved the stop of another member, and the next write left the partition below its min ISR.

**Cause.** `StopCheck` counted the ISR, which a full broker leaves only at a write.

**Fix.** It reads the free space of the ISR members, and counts only those that accept replicated batches. Stopping a full broker stays safe.

**Cost.** Two requests to each of those brokers per check. The command fails if one of them stops during the check, and can be repeated.

**Test.** `OperationReportsTest.countsNoFullIsrMemberInStopCheck`.
