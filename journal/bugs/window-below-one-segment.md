# Fixed: a Metadata response waited for TCP's persist timer

**Found by** the benchmark, whose returns of a broker sometimes stalled producers for almost 2 s.

**Cause.** On a loopback, a default Java producer's receive window could stay just below one segment. No record was affected.

**Fix.** Client listeners limit the segment size ([failover-waits.md](../failover-waits.md#a-receive-window-just-below-one-segment)).

**Test.** `ClientInputTest.announcesSegmentsThatFitTwiceIntoADefaultProducersReceiveBuffer` checks the limit. The stall itself has no deterministic test.
