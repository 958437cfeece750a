# The dashboard's failover times were wrong

**Found by** a model-run test of the dashboard.

**Symptom.** A handover of 32 to 90 ms showed as 0.0 ms, 8 s without a quorum as an election of 108 ms, and a stall of 15 s as a failover of 135 ms.

**Cause.** A phase that a controller had not observed counted as zero, and the winner's account of an election was preferred even if its process had been paused.

**Fix.** Such a phase is "unknown". A controller detects its own pauses by gaps between its samples, and the account that starts first is then preferred.

**Cost.** Most handovers are "unknown", because only the new leaders see them end. A pause below 2 s can go unnoticed.

**Test.** `BrokerLossTest` and `DashboardAccuracyTest`.
