# `rolling-restart` waited indefinitely for a full broker to catch up

**Found by** a model-run test of the operator's tools.

**Symptom.** The command restarted a broker with 300 MiB free, and then reported its lag until the timeout, although the next broker was safe to stop.

**Cause.** Only the [wait for preferred leaders](commands-waited-for-full-broker.md) exempted full brokers.

**Fix.** The wait for the ISR ends once every lagging broker refuses replicated batches, and names those brokers. `StopCheck` still guards each later stop.

**Cost.** Two requests to each lagging broker per poll.

**Test.** `OperationReportsTest.continuesRollingRestartAfterFullBrokerThatCannotCatchUp`.
