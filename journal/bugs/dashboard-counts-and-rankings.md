# The dashboard's counts and rankings were wrong

**Found by** a model-run test of the dashboard.

**Symptom.** It showed 377 of 570 under-replicated partitions, moving partitions as at risk, "At risk 0" without a quorum, and two active controllers. It lacked the topic with the most records, and groups without commits.

**Cause.** A partition counted only under its worst condition, and added replicas counted as missing. A peer's old report overruled the quorum. Rankings were cut by bytes before they were sorted. Brokers reported only committed offsets.

**Fix.** Under-replication is counted separately, against the original replicas. The quorum names the active controller. The controller sends the top 20 by each rate, and brokers report subscriptions too.

**Cost.** `quorumlog_group_lag` has a series for each subscribed topic without commits.

**Test.** `DashboardAccuracyTest`, `DashboardOutageTest` and `DashboardScaleTest`.
