# A fencing that outlasted the stall timeout never committed

**Found by** a model-run stress test.

**Symptom.** With five nodes on four cores, a broker with 710,000 topics crashed. Each controller resigned while it decided the fencing,
and its successor started again, for all 40 s of the run.

**Cause.** `LoopWatchdog` saw progress only between decisions, so one that took over 3 s counted as a hung thread.

**Fix.** The planning of each partition of a fencing or shutdown, and each step of `DecisionPipeline`, count as progress. For any other long computation,
a controller whose thread answers after the timeout doubles its own timeout, so a later turn completes.

**Cost.** After such a stall, that controller notices an endless computation later, for 20 of the doubled timeouts. A blocked thread is noticed as before.

**Test.** `ControllerOutageTest.completesFencingThatExceedsStallTimeout`, `LoopWatchdogTest` and `DecisionPipelineTest`.
