# A consumer of remote records starved while the cache was full

**Found by:** the simulator.

**Symptom:** A seed's consumer got no record for 30 s without faults, while searches by timestamp kept the tier's cache full.

**Cause:** A read without space in `ObjectCache` polled for it, and only while its request lasted. Smaller loads, read-ahead and longer requests always took the space first.

**Fix:** Loads wait in one queue, which outlives their requests. Read-ahead starts only while that queue is empty.

**Test:** `TierFaultTest.servesConsumerThatNeverWaitsWhileOthersFillCache`
