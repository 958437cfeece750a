# A rebalance waited for a static member that had returned with the other protocol

**Found by** a model-run test of cases from public bug reports.

**Symptom.** A static `classic` member was restarted with `group.protocol=consumer` during a rebalance. The group stalled until a timeout.

**Cause.** The successor waited for the end of the rebalance, and the rebalance for the predecessor.

**Fix.** The successor's first heartbeat removes its predecessor from a rebalancing group.

**Cost.** None. That rebalance reassigns the partitions anyway.

**Test.** `ProtocolChangeTest.rebalanceDoesNotWaitForStaticMemberThatHasReturnedWithTheOtherProtocol`.
