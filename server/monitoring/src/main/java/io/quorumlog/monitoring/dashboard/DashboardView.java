package io.quorumlog.monitoring.dashboard;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.quorumlog.monitoring.http.Response;
import io.quorumlog.monitoring.lag.ClusterLag;
import io.quorumlog.raft.QuorumDescription;
import java.io.IOException;
import java.util.List;

/** The contents of {@code /dashboard.json}. */
public record DashboardView(
    int nodeId,
    long timeMillis,
    QuorumDescription quorum,
    ClusterHealth health,
    ClusterLag lag,
    List<Failover> failovers) {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  public static DashboardView createView(
      int nodeId,
      QuorumDescription quorum,
      ClusterHealth health,
      ClusterLag lag,
      List<Failover> failovers) {
    return new DashboardView(nodeId, System.currentTimeMillis(), quorum, health, lag, failovers);
  }

  public Response createResponse() throws IOException {
    return new Response(200, "application/json", MAPPER.writeValueAsBytes(this));
  }
}
