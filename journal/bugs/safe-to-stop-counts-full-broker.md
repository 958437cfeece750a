# `safe-to-stop` counted a broker that refuses every batch

**Found by** a model-run test of the operator's tools.

**Symptom.** A broker with a full disk was still in the ISR of an idle partition. The command approved the stop of another member, and the next write left the partition below its min ISR.

**Cause.** `StopCheck` counted the ISR, which a full broker leaves only at a write.

**Fix.** It reads the free space of the ISR members, and counts only those that accept replicated batches. Stopping a full broker stays safe.
One remaining member must also accept producers. A first version read the space last, and so approved a stop on an ISR of 20 s ago when a broker paused. The quorum and the ISRs are now read again afterwards.

**Cost.** One [probe](../stop-check.md) of each ISR member.

**Test.** `OperationReportsTest.countsNoFullIsrMemberInStopCheck`, `OperationReportsTest.refusesStopOfLastIsrMemberThatAcceptsProducers`.
