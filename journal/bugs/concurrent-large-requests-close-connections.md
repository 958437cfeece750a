# Concurrent large requests closed each other's connections

**Found by** a model-run test of clients.

**Symptom.** At 512 MiB, concurrent requests that each name about 12,000 topics lost their connections, and their retries could do so until they timed out.

**Cause.** `ClientMemory` reserves only a request's encoded size. The much larger decoded size was charged unconditionally, and above the limit the largest holders are closed.

**Fix.** `DecodedRequestAdmission` queues a request whose decoded form takes over a sixteenth of the client memory and does not fit beside other such requests.
It keeps only the encoded body, and is decoded again at its turn. A request that has run for 15 s makes no other wait, so it cannot block the queue.

Fetch bypassed the queue for one release, because [queueing it slowed consumers](idle-fetches-delay-large-requests.md), and so kept the bug. The cause of both was that a waiting Fetch stayed charged
for its decoded form and its response, about 1,000 bytes per partition, although it holds only a session of 200. It now joins the queue, and lowers its charge to that once the session is built, or to nothing if the
session cache holds it. A large Fetch waits for at most 10 s, so it never outlasts the hold timeout.

**Cost.** A queued request is decoded twice. The limit still closes connections if such requests run for over 15 s, or if the encoded bodies alone fill the memory.

**Test.** `LargeRequestDecodingTest.answersLargeRequestsThatTogetherExceedClientMemory`, and the two tests after it.
`ConcurrentFullFetchTest` has up to 40 consumers of 3,500 partitions.
