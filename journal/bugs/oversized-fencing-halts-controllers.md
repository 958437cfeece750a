# A fencing above the entry size limit halted every controller

**Found by** a model-run stress test.

**Symptom.** The crash of a broker with 710,000 topics halted the active controller, and then each successor.

**Cause.** All partition changes of a decision went into one entry of at most 16 MiB. Shutdowns, registrations and commit bounds had the same limit.

**Fix.** `DecisionPipeline` appends such a batch as several entries. The partitions come first and the broker last, so each prefix is a valid
state from which a successor decides again. An operator's request is never split, and is refused above the limit.

**Cost.** None below the limit.

**Test.** `DecisionPipelineTest`.

**Still open**, without an attempted fix: with five nodes on four cores, deciding that fencing took longer than the controller loop may stall.
No controller exited, but each resigned during the decision and its successor started again, for all 40 s of the run. It needs a raised `max.replicas.per.broker` if one broker fails.
`ControllerOutageTest.completesFencingThatExceedsStallTimeout`, marked as expected to fail, shows it with a stall of 4 s in each epoch in place of the computation.
