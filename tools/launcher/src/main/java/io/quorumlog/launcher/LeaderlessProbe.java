package io.quorumlog.launcher;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.metadata.LeaderlessSummary;
import io.quorumlog.node.NodeRole;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Reads from the controllers' dashboards why partitions have no leader. */
public final class LeaderlessProbe {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private LeaderlessProbe() {}

  /** Returns the view of the running controller with the latest metadata, or null without one. */
  public static @Nullable LeaderlessSummary fetchSummary(ClusterDirectory directory)
      throws IOException {
    ObjectMapper mapper = JsonFiles.createMapper();
    ClusterProcesses processes = new ClusterProcesses(directory);
    JsonNode latest = null;
    for (NodeEntry node : directory.readManifest().listNodes(NodeRole.CONTROLLER)) {
      JsonNode health =
          processes.isRunning(node) ? fetchHealth(mapper, directory, node.id()) : null;
      if (health != null && (latest == null || getOffset(health) > getOffset(latest))) {
        latest = health;
      }
    }
    return latest == null
        ? null
        : mapper.treeToValue(latest.get("leaderless"), LeaderlessSummary.class);
  }

  private static @Nullable JsonNode fetchHealth(
      ObjectMapper mapper, ClusterDirectory directory, int nodeId) {
    try {
      NodeHttpClient client = NodeHttpClient.findForNode(directory, nodeId);
      if (client == null) {
        return null;
      }
      try (InputStream body =
          client.openConnection("/dashboard.json?lag=false", TIMEOUT).getInputStream()) {
        return mapper.readTree(body).get("health");
      }
    } catch (IOException _) {
      return null;
    }
  }

  private static long getOffset(JsonNode health) {
    return health.path("metadataOffset").asLong();
  }
}
