# The dashboard said "Healthy" while a broker refused writes

**Found by** a model-run test of the dashboard.

**Symptom.** It showed "Not writable 0" while producers got `KAFKA_STORAGE_ERROR`.

**Cause.** No controller knew of a full disk.

**Fix.** The page names the brokers that the [metadata lists as full](full-broker-chosen-as-leader.md), and their partitions have the condition `leader_disk_full`.

**Cost.** `quorumlog_cluster_partitions` has one more label value.

**Test.** `DashboardAccuracyTest`.
