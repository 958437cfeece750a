package io.quorumlog.bench.stress;

import io.quorumlog.bench.cluster.LocalCluster;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Follows the processes and logs of a cluster's nodes. */
public final class NodeWatcher {
  private static final Pattern FENCING = Pattern.compile("Fencing broker .*");
  private static final Pattern LONG_TASK =
      Pattern.compile(
          "Task (\\S+) occupied event loop (\\S+) for (\\d+) ms, with at most (\\d+) ms");

  private final LocalCluster cluster;
  private final Map<Path, Long> readPositions = new HashMap<>();

  /** A task that a node has logged as long. */
  public record LongTask(String taskName, String loopName, long elapsedMillis, long cpuMillis) {}

  /** What the nodes have logged in one period. */
  record Observations(List<String> fencings, @Nullable LongTask longestTask) {}

  /** Ignores what has been logged so far. */
  NodeWatcher(LocalCluster cluster) throws IOException {
    this.cluster = cluster;
    for (Path file : cluster.listLogFiles()) {
      readPositions.put(file, Files.size(file));
    }
  }

  List<Integer> listExitedNodes() {
    return cluster.readManifest().nodes().stream()
        .filter(node -> !cluster.getProcesses().isRunning(node))
        .map(NodeEntry::id)
        .toList();
  }

  Observations readNewLogLines() throws IOException {
    StringBuilder text = new StringBuilder();
    for (Map.Entry<Path, Long> position : readPositions.entrySet()) {
      try (InputStream input = Files.newInputStream(position.getKey())) {
        input.skipNBytes(position.getValue());
        byte[] bytes = input.readAllBytes();
        position.setValue(position.getValue() + bytes.length);
        text.append(new String(bytes, StandardCharsets.UTF_8));
      }
    }
    return new Observations(
        FENCING.matcher(text).results().map(MatchResult::group).toList(),
        LONG_TASK
            .matcher(text)
            .results()
            .map(
                match ->
                    new LongTask(
                        match.group(1),
                        match.group(2),
                        Long.parseLong(match.group(3)),
                        Long.parseLong(match.group(4))))
            // The balancer's loop serves no client, and would hide the tasks that do.
            .filter(task -> !task.loopName().equals("balancer"))
            .max(Comparator.comparingLong(LongTask::cpuMillis))
            .orElse(null));
  }
}
