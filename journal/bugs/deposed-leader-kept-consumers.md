# A deposed leader kept its consumers if the cut began during a controller outage

**Found by** a model-run test of [an earlier fix](withheld-leader-stops-clients.md), which had caused it.

**Symptom.** Brokers 1 and 2 of 5 were cut off while the controller was down, and it returned on the other side. A successor acknowledged 299 records in 30 s. Java, franz-go and kafka-go read none, and got no error.

**Cause.** A silent peer whose last frame had denied a quorum counted as failed, for ever. So the old leader answered Fetch, and named itself in Metadata.

**Fix.** `IsolationDetector` counts every silent peer when it asks whether a successor can commit, or whether it is in a minority. The denial only spares Java the withholding for fewer replicas than the min ISR.
After a minute without a quorum it sends away the clients of every unconfirmed partition, as 0.8.0 did at once. That covers a successor that can commit only after an operator's change.

| Rejected | Why |
|---|---|
| Trust the denial while connections are refused | A firewall that rejects looks the same |
| Only let the denial expire | Clients would miss records meanwhile, and a partition with new replicas would still keep them for ever |

**Measured** on real processes: Java, franz-go and Sarama each read 298 of 298 records.

**Cost.** The earlier fix now helps only in the first minute of an outage, and not with a min ISR of 1.

**Tests.** `UnconfirmedLeaderTest`: `keepsNoClientIfCutBeganDuringOutageAndSuccessorCanCommit`, `keepsNoClientIfCutFromMostPeersBeganDuringOutage` and `keepsNoClientAfterOneMinuteWithoutQuorum`.
