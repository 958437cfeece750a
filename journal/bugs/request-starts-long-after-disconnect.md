# A dead client's request started 34 s after its disconnect

**Found by** a model-run test of clients.

**Symptom.** A throttled producer was killed. Its last record was appended when the throttle ended, and replaced its successor's value.

**Cause.** The frame waited in the transport, which reports a close only after all frames. So the drain timeout of 5 s never started.

**Fix.** The transport reports such a close early (`ConnectionHandler.handlePendingClose`), which starts that timeout.

**Cost.** A producer with `acks=0` that closes during a longer throttle loses its waiting requests, as the manual already said.

**Test.** `KafkaServerTest.startsThrottledRequestsOfDisconnectedClientWithinDrainTimeout`.
