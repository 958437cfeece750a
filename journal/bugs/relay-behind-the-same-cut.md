# With several disks, one cut link stalled transactions for as long as it lasted

**Found by** a model-run test of the core, on three nodes with three directories each.

**Symptom.** 15 to 45 s after the link between a coordinator's node and a leader's node was cut, most transactions still took 3 or 6 s, and one 13 s.

**Cause.** `BrokerLinks` drew a random relay for each call. The sender's sibling brokers are reachable, but behind the same cut, and each such draw cost a timeout. A cut between two racks does the same.

**Fix.** `RelayRoute` keeps one relay for each unreachable broker until a call through it fails, and tries all others before that one again. It prefers other nodes, and then other racks, than those of both ends.

**Cost.** None.

**Test.** `TransactionCoordinatorTest.keepsRelayThatReachesLeader`.
