# Idle fetches delayed other large requests

**Found by** a model-run test of clients.

**Symptom.** At 512 MiB, four KafkaJS consumers that waited on 3,500 empty partitions slowed a consumer of another such topic to 0.35 MB/s.

**Cause.** A regression of the [queue for large requests](concurrent-large-requests-close-connections.md). An idle Fetch stayed admitted throughout its wait of 5 s,
so each further large request waited for one of them to expire.

**Fix.** A waiting Fetch is charged only for its session, a fifth of its decoded size. The first fix let it bypass `DecodedRequestAdmission`, and large fetches then closed each other's connections again.
Answering idle fetches early was rejected, because their consumers would then displace each other in a busy loop.

**Cost.** From about 15 such consumers without a session, instead of four, further large requests wait for one of them.

**Test.** `LargeRequestDecodingTest.answersLargeFetchWhileIdleFetchesWait` and `answersOtherLargeRequestWhileIdleFetchesWait`.
