# Concurrent large requests close each other's connections (open)

**Found by** a model-run test of clients.

**Symptom.** At 512 MiB, concurrent requests that each name about 12,000 topics lose their connections, and their retries can do so until they time out.

**Cause.** `ClientMemory` reserves only a request's encoded size. The much larger decoded size is charged afterwards, and above the limit the largest holders are closed.

**Fix.** None was attempted. Decoding would have to wait for a reservation of the decoded size, with a timeout for holders that wait for long, such as a Fetch.
Smaller requests or more memory avoid it.

**Cost.** None.

**Test.** `LargeRequestDecodingTest.answersLargeRequestsThatTogetherExceedClientMemory`, expected to fail.
