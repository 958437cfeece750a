package io.quorumlog.monitoring.dashboard;

import io.quorumlog.controller.load.LoadSummary;
import io.quorumlog.monitoring.dashboard.ControllerExchange.ControllerStatus;
import io.quorumlog.monitoring.lag.ClusterLag;
import io.quorumlog.raft.QuorumDescription;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The contents of {@code /dashboard.json}.
 *
 * @param lag null with {@code ?lag=false}. The page reads it separately, because it waits for
 *     brokers that may be down.
 */
public record DashboardView(
    int nodeId,
    long timeMillis,
    QuorumDescription quorum,
    List<ControllerStatus> controllers,
    ClusterHealth health,
    LoadSummary load,
    List<Failover> failovers,
    @Nullable ClusterLag lag) {}
