# Metrics, lag and the dashboard

**Problem.** Kafka exports several series per partition, which at 600,000 replicas is millions, and leaves consumer lag to an
exporter that polls every group through the client protocol. A dashboard on the controller must not delay its decisions.

| Decision | Alternative | Reason |
|---|---|---|
| Node metrics have no label per topic, partition, group or client | Kafka's per-partition series | The series count must not grow with the cluster. Partitions are counted by condition, and the dashboard names the worst |
| Lag has its own path, per group and topic, capped at 20,000 series | Lag in each broker's `/metrics` | A coordinator knows the commits but not the high watermarks of other brokers |
| A controller polls the brokers only when asked | Offsets in heartbeats | Heartbeats decide fencing and stay small. Nobody pays for lag that nobody reads |
| Views are built off the controller's loop from the immutable image | Counters maintained by the controller | No second copy of the truth, and no cost on the decision path |
| The JDK's HTTP server, and a page without a framework | Netty's codec on a node's loop; a bundled front end | No shared thread, and no build step |

The alternatives were reasoned about, not built.

**A wrong guess.** The timeline's "handover" first ended when no partition had an eligible or an unverified replica left. The
browser test passed, because it checked only the order of the phases. The first screenshot showed handovers of 2.1 to 3.5 s and
outages of 0 ms: a fenced replica stays an unverified candidate for seconds, and that delays no write. `BrokerLossTest` now checks
each phase's duration.

## The dashboard in an outage

An evaluation found the page misleading exactly when it was needed. A dead controller was a "standby". Without a quorum, dead brokers stayed green
beside "Every replica is in sync". A standby had no fencing reason, and a restarted controller dated old failovers at its replay. One unreplicated
partition turned an outage of 22 s into "0.0 ms". A frozen controller's page warned after 16 s.

Most of that had one cause: the page showed one controller's metadata, and metadata changes only with a quorum. Its only browser test had one
controller, which never failed.

| Option | Assessment |
|---|---|
| Redirect to the active controller | There is none in the worst outages |
| Store reasons and times in the metadata log | Survives everything, but adds text to the batch that every failover waits for, and says nothing without a quorum |
| Ask the other controllers when a page is open | The reason is lost if the active controller dies before somebody looks |
| **Exchange a report every second** | Chosen. The failover list is sent only when it has changed |

Only the last was built. A broker is shown without heartbeats only if all reachable controllers agree, so that one controller's bad link raises no
alarm. Of several accounts of a failover, the active controller's is preferred and then the earliest, because a delayed controller can only date it
too late. Unfinished failovers are not passed on, or they would circulate for ever after their observer has stopped.

The "0.0 ms" was a handover phase that waited for a partition which could not be handed over, and so swallowed the outage. The 16 s came from one
request that also waited for the brokers' lag reports, and so needed a long timeout. Lag is now a request of its own, and the page's timeout is 2.5 s.

The screenshots showed two faults that the assertions had passed: a killed broker's heartbeats still "arrived", from reports that were a second old,
and a long topic name hid the partition's index. `DashboardScaleTest` uses synthetic data for 400 brokers, not a running cluster.
