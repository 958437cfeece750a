# The operator's commands exceeded a broker's limit of fields per request

**Found by** a model-run test of the limits.

**Symptom.** With 17,000 topics on brokers with 512 MiB of heap, `safe-to-stop`, `decommission` and `rebalance` failed after 60 s and blamed the connection settings.

**Cause.** They named all topics in one request, as `cluster remove-node` did. A broker closes the connection of a request with more fields than its heap allows.

**Fix.** A request of these commands names at most 2,000 topics or partitions (`RequestBatches`).

**Cost.** One more round trip per 2,000 topics.

**Test.** `ManyTopicsOperationsTest`.
