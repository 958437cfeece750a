# A stored batch above the client memory cannot be read

**Open. No fix was tried.**

**Found by** a model-run test with stock clients.

**Symptom.** With a raised `max.message.bytes`, a batch of 22 MB was written to brokers with 2 GiB. They were restarted with 512 MiB, which gives a client memory of 20.9 MB. No consumer got a large record in 60 s.
In two runs, Java 4.4 got only 3 and 0 of the 5 small records of other partitions. No client reported an error to its application. Nothing is lost. By reading, a follower with less memory that becomes the leader does the same.

**Cause.** A response's first batch is sent whatever its size. `ClientMemory.closeLargestHolders` then closes the connection, although it is the only holder, and the client repeats its request.

**Untested ideas.** Let a sole first batch exceed the limit if the process has the memory. Otherwise answer its partition with an error, and serve the others. Until then the broker needs more client memory.

**Test.** `BacklogMemoryTest.readsStoredBatchAboveClientMemory` is expected to fail.
