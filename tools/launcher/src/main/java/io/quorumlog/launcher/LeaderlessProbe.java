package io.quorumlog.launcher;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.metadata.LeaderlessSummary;
import io.quorumlog.node.NodeRole;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads from the controllers' dashboards why partitions have no leader, and who votes. */
public final class LeaderlessProbe {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private LeaderlessProbe() {}

  /** Returns the view of the running controller with the latest metadata, or null without one. */
  public static @Nullable LeaderlessSummary fetchSummary(ClusterDirectory directory)
      throws IOException {
    JsonNode view = fetchLatestView(directory);
    return view == null
        ? null
        : JsonFiles.createMapper()
            .treeToValue(view.path("health").get("leaderless"), LeaderlessSummary.class);
  }

  /** Returns the controllers of {@code directory} that are known not to be voters. */
  public static List<Integer> fetchNonVoterIds(ClusterDirectory directory) {
    JsonNode view = fetchLatestView(directory);
    Set<Integer> voterIds = new HashSet<>();
    if (view != null) {
      view.path("controllers").forEach(voter -> voterIds.add(voter.path("id").asInt()));
    }
    return directory.readManifest().listNodes(NodeRole.CONTROLLER).stream()
        .map(NodeEntry::id)
        .filter(nodeId -> !voterIds.isEmpty() && !voterIds.contains(nodeId))
        .toList();
  }

  private static @Nullable JsonNode fetchLatestView(ClusterDirectory directory) {
    ObjectMapper mapper = JsonFiles.createMapper();
    ClusterProcesses processes = new ClusterProcesses(directory);
    JsonNode latest = null;
    for (NodeEntry node : directory.readManifest().listNodes(NodeRole.CONTROLLER)) {
      JsonNode view = processes.isRunning(node) ? fetchView(mapper, directory, node.id()) : null;
      if (view != null && (latest == null || getOffset(view) > getOffset(latest))) {
        latest = view;
      }
    }
    return latest;
  }

  private static @Nullable JsonNode fetchView(
      ObjectMapper mapper, ClusterDirectory directory, int nodeId) {
    try {
      NodeHttpClient client = NodeHttpClient.findForNode(directory, nodeId);
      if (client == null) {
        return null;
      }
      try (InputStream body =
          client.openConnection("/dashboard.json?lag=false", TIMEOUT).getInputStream()) {
        JsonNode view = mapper.readTree(body);
        return view.hasNonNull("health") ? view : null;
      }
    } catch (IOException _) {
      return null;
    }
  }

  private static long getOffset(JsonNode view) {
    return view.path("health").path("metadataOffset").asLong();
  }
}
