# Running the manual as a new user

## The method

The system tests run most procedures, but from a checkout and through Java APIs. Here scripts ran the manual's commands from the unpacked archive, with
Kafka 4.4.0's own tools, kcat and Chromium, on builds from a5af2f86 to facb5b76. The machine had 32 cores and a load average of 50 to 100, so the times
mean little. "Under load" is Kafka's verifiable producer at 1,000 records/s and a consumer group. Afterwards the topic was read again and compared
with what was acknowledged.

## Results

| Page | What ran | Result |
|---|---|---|
| operations.md, controllers.md | Every procedure but the address changes, under load. Self-repair had a delay of 20 s. The full disk was a tmpfs under one broker | 480,491 records in the runbook's pass: no failed send, none missing or duplicated. Writes resumed 59 s after `retention.ms=60000` |
| emergencies.md, under load | Too few replicas, an overloading client, failed disks, no active controller, all controllers lost, a power loss with one broker missing | 202,077 records acknowledged, none missing or duplicated. This producer did not retry, so 8,517 sends failed during the outages |
| emergencies.md, with a fixed set of records | Lost metadata, `recover` after unregistering, diverged records, partitions that wait for no broker | As documented, except below. The five records that two restored disks lacked were saved and printed |
| backup.md, upgrades.md | Both restores; the upgrade of a cluster that 0d59a36 had created | Every record was read back |
| migration.md | `--check` on Kafka's example file; MirrorMaker 2 from a Kafka broker | One report for all keys; 20,000 records and their group's offsets arrived |
| topics.md, configuration.md, security.md | Live defaults, a connection limit, log levels; the secured cluster; a new certificate authority | No restart was needed, and the expiry metric followed |
| compatibility.md | `compression.type=zstd`; a `consumer` member in a live classic group; `max.compaction.lag.ms=100` | 9 MB were stored in 29 kB; no record was missed; compacted in 4 s |
| monitoring.md | Error counts; lag of 8,000 groups with three topics; the dashboard of a standby after a crash, and without a quorum, with a 247-character name | All 24,000 series were right. One fault, below |

The runbook's pass, the emergencies with fixed records, the upgrade and the full disk were repeated at d2bcc586 with the same outcome: 383,388 records, no failed
send, none missing or duplicated. A power loss was a SIGKILL with `/dev/shm` erased. The dashboard at 400 brokers was not tried again: `DashboardScaleTest` covers it with generated data.
[deployment.md](deployment.md#the-pages-instructions) has containers and systemd.

## What failed

| Fault | Fix |
|---|---|
| Self-repair logged "Rebuilding" every second and moved nothing | A line [lost in a merge](timing-constants.md#what-went-wrong) was restored |
| For 15 s after a crash the dashboard showed 1,631 records/s for a load of 1,000, and the dead broker as the second busiest | A fenced broker's last report is left out. `LoadReportTest` failed before |
| A broker that had missed a restore halted with "replaced by the process at" its own address, which is no listed symptom | It recognizes its own earlier process, and names lost metadata. `OperatorRecoveryTest` failed before |
| After that procedure the broker stayed out of one ISR, rightly, because it held records that the others had lost. The manual did not say what to do | A new symptom in emergencies.md |
| `decommission --cancel` printed nothing, and succeeded for a stopped broker that kept its cordon | It reports both cases |
| A decommissioned broker stayed in its cluster directory, so `cluster status` failed | The procedure names `remove-node` |
| The restore of all controllers said to stop them, but its commands did not | Added |
| Errors in Metadata responses were not counted, because they are encoded by hand and cached | The cache keeps each topic's count of leaderless partitions. Of the other served APIs, only CreateTopics' `topicConfigErrorCode` was missed |
