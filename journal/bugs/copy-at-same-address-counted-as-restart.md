# Partly open: a copy at its original's address counted as a restart

**Found by** a model's review of the handover rule, and confirmed in the simulator.

**Symptom.** Brokers 1 and 2 were the ISR, and ran cut off. A copy of broker 1 took its address. `recover`, or a new topic of the same name, then gave the partition a second leader.

**Cause.** A restart after a power loss leaves no proof that the earlier process has ended, but counted as one.

**Fix.** [Such a restart suffices only once no other member is absent](../handover.md#copies-at-the-same-address). Copies of all members remain indistinguishable from a power loss.

**Test.** `HandoverTest`, in which `electsNoCopyThatHasTakenTheAddressOfSoleReplica` is expected to fail.
