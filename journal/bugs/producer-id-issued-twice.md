# Producer ids were issued again after a loss of metadata

**Found by** a model-run test of the operator's procedures.

**Symptom.** After the procedure for lost metadata, 10 of 18 new producers had their first record acknowledged with the offset of an old one, and not stored.

**Cause.** A producer id is the broker epoch and a counter from 0. The restored controllers issued the same broker epochs again.

**Fix.** Broker epochs follow the [skip of a takeover](leader-epoch-issued-twice.md), so new ids lie above the lost ones. If the clock cannot provide that,
the counter's random start separates them: two processes with one epoch that issue n ids each overlap with a probability of 2n in 2^32.

The highest stored producer id was rejected as evidence. A client can write any id, and would exhaust the broker epochs with one batch.

**Cost.** None.

**Test.** `LostMetadataTest.storesRecordsOfNewProducers`.
