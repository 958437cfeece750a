# The watchdog discarded a response, and a batch was stored twice

**Found by** a model-run test of the core. It dropped a leader's packets to kcat for 1.1 s, and paused the leader meanwhile. The record was stored twice in 6 of 6 rounds.

**Cause.** A reset was permitted once the kernel had the response. The reset discards the send queue, so a response that TCP would have retransmitted was lost, and the producer repeated a committed batch.

**Fix.** The watchdog resets a socket that has had an unrepeatable request only if `SIOCOUTQ` reports no unacknowledged byte. It checks again every 100 ms.
Each permit has a new table entry, so a check that the broker has overtaken with another request cannot be followed by a reset.

**Not chosen.** Never resetting such a socket would leave idle producers without idempotence at a frozen broker for 30 or 60 s.

**Cost.** Such a client is freed later while it acknowledges nothing. A TCP proxy's acknowledgement counts as the client's.

**Test.** `SilentBrokerTest.discardsNoUnacknowledgedResponseToProducerWithoutIdempotence`.
