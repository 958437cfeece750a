# Idle fetches delayed other large requests

**Found by** a model-run test of clients.

**Symptom.** At 512 MiB, four KafkaJS consumers that waited on 3,500 empty partitions slowed a consumer of another such topic to 0.35 MB/s.

**Cause.** A regression of the [queue for large requests](concurrent-large-requests-close-connections.md). An idle Fetch stayed admitted throughout its wait of 5 s,
so each further large request waited for one of them to expire.

**Fix.** A Fetch bypasses `DecodedRequestAdmission`: it never waits, and no request waits for its response.
Answering idle fetches early was rejected, because their consumers would then displace each other in a busy loop.

**Cost.** As before the queue, large fetches that together exceed the client memory close connections.

**Test.** `LargeRequestDecodingTest.answersLargeFetchWhileIdleFetchesWait` and `answersOtherLargeRequestWhileIdleFetchesWait`.
