# The dashboard forgot a broker's loss when the controllers restarted in turn

**Found by** a model-run test of the dashboard.

**Symptom.** A broker that was still down had no time, reason or row.

**Cause.** Controllers kept only the completed failovers of their peers.

**Fix.** A controller continues an unfinished one if its own metadata confirms the phase.

**Cost.** That phase's duration includes the offset between two wall clocks.

**Test.** `BrokerLossTest` and `DashboardAccuracyTest`.
