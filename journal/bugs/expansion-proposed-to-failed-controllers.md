# Without controllers, the crash of a replica outside the ISR stopped a healthy partition

**Found by** a model-run test of the core.

**Symptom** A follower caught up just after all controllers had failed, and crashed 4 s later. The complete ISR then refused writes for the rest of the outage.

**Cause** A quorum counts as reachable for 0.5 s after its failure, so the leader proposed the follower. It must wait for a proposed member until a controller answers.

**Fix** An ISR that has its minimum size is expanded only directly after a barrier at the controller quorum.

Still open: the controllers fail between that barrier and the answer. The proposal may then have committed, and the follower could be elected alone, so no write may be acknowledged without it.

No protocol closes that window. Some message of the leader makes the follower electable. If the controllers fail after it is sent, the leader cannot tell whether it took effect, and must wait for the follower from then on.

| Option | Why not |
|---|---|
| Add the follower as not electable, and let the leader confirm it | The confirmation is that message. The barrier already is such a first step, so only the ISR that Metadata shows during the window would change |
| The follower gives up its candidacy once it notices the outage | The controllers would count it toward the min ISR, and could release the complete replicas for it. It helps only if the follower outlives the controllers |
| Elect no member without asking a second one | It ends the promise that any one ISR member suffices |

The outage is the same as if the follower had joined one round trip earlier.

**Cost** One round trip before such an expansion, shared by all partitions of the broker.

**Test** `UnconfirmedLeaderTest.servesWritesAfterLosingFollowerThatCaughtUpDuringControllerOutage`. `servesWritesAfterLosingFollowerWhoseProposalWasInFlight` is expected to fail.
