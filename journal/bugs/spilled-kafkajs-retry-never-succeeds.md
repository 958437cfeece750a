# A large KafkaJS retry failed at every attempt if its producer was only on disk

**Found by** a model's review of the code, and shown in the simulator.

**Symptom.** On a 512 MiB broker, the retry of 20 KB to each of 200 partitions got `REQUEST_TIMED_OUT` for the batches beyond 1.6 MB.

**Cause.** `HeldBatches`, where a batch waits for a producer lookup or a transaction's verification, had a limit of its own, without [the exemption](large-kafkajs-request-never-succeeds.md) of the other two queues.
A duplicate does not bring its producer into memory, so each attempt met the same limit.

**Fix.** All three queues use `BatchQueueLimit`.

**Cost.** That queue may hold one more request.

**Test.** The third case of `SequenceReuseTest.acknowledgesEachAttemptOfRequestThatExceedsQueueLimits`.
