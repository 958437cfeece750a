# A reassignment let a leader commit an unreadable record alone

**Found by** a model's review of the code.

**Symptom.** In the simulator, with a min ISR of 1, a move to the leader and a stopped replica removed the only ELR member. The leader then acknowledged records after one that no follower could copy.

**Cause.** The leader [verifies its tail](undetected-tail-damage-committed-alone.md) before its own proposals, but the controller completes a move without one.

**Fix.** A move to several replicas, of which only one is electable, waits until the leader has released the ELR.

Two completions still verify nothing. A move to the leader alone gives up all other copies, as their unregistration does. And a cancellation can remove the last follower from the ISR
before any read has detected damage in a record that this follower has yet to receive.

**Cost.** Such a move waits for one proposal. If the tail is unreadable, it waits until an ELR member runs or all are unregistered.

**Test.** `ElectionEvidenceTest.doesNotCommitUnreadableTailAfterReassignmentWithoutElrMembers`.
