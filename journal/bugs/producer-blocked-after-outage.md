# A Java producer with few retries stayed blocked after an outage

**Found by** a model-run test of producers.

**Symptom.** With `retries=3`, every send to a healthy partition failed with "leaves a gap".

**Cause.** Only refusals of the earliest batch behind the gap were counted. If the producer gave that batch up, it never got the error on which it raises its
epoch.

**Fix.** `SequenceGaps` also counts how often the producer goes back to a later batch. An entry ends with any stored batch, and no longer with time.

**Cost.** Up to 65,536 entries stay in memory until newer ones replace them.

**Test.** `ProducerRetryTest`.
