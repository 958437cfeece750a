# Commands failed if a broker froze while they queried it

**Found by** a model-run test of the operator's tools.

**Symptom** `rolling-restart` exited after 60 s with "cannot describe the brokers". `safe-to-stop`, `decommission` and `rebalance` make the same calls.

**Cause** Only the broker itself answers for its settings and disk. The calls waited for it although it had been fenced meanwhile.

**Fix** `BrokerCalls` omits a broker that is fenced after 10 s without an answer, also from a change of cordons. A plan moves nothing to it. `StopCheck` reads the ISRs afterwards.

**Cost** An unfenced broker that does not answer fails the command after 70 s instead of 60 s.

**Test** `FrozenBrokerOperationsTest.refusesStopIfIsrMemberFreezesDuringCheck` and `plansNoMoveToBrokerThatFreezesDuringPlanning`
