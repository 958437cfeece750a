# Without controllers, the crash of a replica outside the ISR stopped a healthy partition

**Found by** a model-run test of the core.

**Symptom** A follower caught up just after all controllers had failed, and crashed 4 s later. The complete ISR then refused writes for the rest of the outage.

**Cause** A quorum counts as reachable for 0.5 s after its failure, so the leader proposed the follower. It must wait for a proposed member until a controller answers.

**Fix** An ISR that has its minimum size is expanded only directly after a barrier at the controller quorum.

Still open: the controllers fail between that barrier and the answer. The proposal may then have committed, and the follower could be elected alone, so no write may be acknowledged without it.

**Cost** One round trip before such an expansion, shared by all partitions of the broker.

**Test** `UnconfirmedLeaderTest.servesWritesAfterLosingFollowerThatCaughtUpDuringControllerOutage`. `servesWritesAfterLosingFollowerWhoseProposalWasInFlight` is expected to fail.
