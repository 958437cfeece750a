# `/health/ready` was 200 on a broker outside the ISR

**Found by** a model-run test of the operator's tools.

**Symptom.** A lagging broker that started first after a full stop was ready at once, and stayed so while it caught up.

**Cause.** Partitions without a leader were skipped, and the first success was remembered.

**Fix.** Such a partition makes a starting broker unready. The launcher [accepts that](start-killed-secured-cluster.md), because `recover` needs running brokers.

**Cost.** An orchestrator must start the brokers in parallel, since none is ready before the elections.

**Test.** `ReadinessTest`.
