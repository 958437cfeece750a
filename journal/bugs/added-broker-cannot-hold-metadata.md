# An added broker was admitted although its heap could not hold the metadata

**Found by** a model's review of [the heap limit](metadata-exceeds-smallest-heap.md), and shown in the simulator.

**Symptom.** The broker registered and could exit. Even while it was down, its heap made the controller refuse all new topics, ACLs and settings until it was unregistered.

**Cause.** Only the growth of metadata was compared with the heaps, and not the arrival of a heap.

**Fix.** A broker with a heap below 4 GiB and without records, whose directory is not registered, loads the current metadata before it registers. It exits with both sizes if the metadata alone exceeds five eighths of its heap.

Keeping it fenced was not built, because placement gives replicas to fenced brokers too. Nor was a check by the controller: a new broker sends its registration before it knows the feature level, so that request cannot have a new field.

**Cost.** A first registration follows the load of the metadata instead of overlapping it. After 10 s the broker checks only what it has loaded. A broker with records is never refused, because they may be needed.

**Test.** `MetadataHeapLimitTest.refusesAddedBrokerWhoseHeapCannotHoldMetadata`.
