# A fencing above the entry size limit halted every controller

**Found by** a model-run stress test.

**Symptom.** The crash of a broker with 710,000 topics halted the active controller, and then each successor.

**Cause.** All partition changes of a decision went into one entry of at most 16 MiB. Shutdowns, registrations and commit bounds had the same limit.

**Fix.** `DecisionPipeline` appends such a batch as several entries. The partitions come first and the broker last, so each prefix is a valid
state from which a successor decides again. An operator's request is never split, and is refused above the limit.

**Cost.** None below the limit.

**Test.** `DecisionPipelineTest`.

Such a fencing then [outlasted the stall timeout](long-fencing-never-commits.md).
