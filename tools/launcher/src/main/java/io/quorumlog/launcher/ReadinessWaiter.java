package io.quorumlog.launcher;

import io.quorumlog.common.StartupException;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.node.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Waits until every node on this machine serves. */
final class ReadinessWaiter {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final ClusterDirectory directory;
  private final ClusterProcesses processes;

  ReadinessWaiter(ClusterDirectory directory, ClusterProcesses processes) {
    this.directory = directory;
    this.processes = processes;
  }

  /** Throws a {@link StartupException} as soon as a node exits, or after {@code timeout}. */
  void waitUntilReady(Duration timeout) throws IOException, InterruptedException {
    ClusterManifest manifest = directory.readManifest();
    waitForNodes(manifest.nodes(), node -> NodeProbe.isServing(directory, node, manifest), timeout);
  }

  /** Waits for one node, whatever the state of the others. */
  void waitUntilAnswering(int nodeId, Duration timeout) throws IOException, InterruptedException {
    waitForNodes(
        List.of(directory.readManifest().getNode(nodeId)),
        // A controller's HTTP listener may be out of reach, and the voter change waits for it
        // anyway.
        node ->
            node.role() == NodeRole.CONTROLLER
                ? NodeProbe.isAnswering(node)
                : NodeProbe.isAnswering(directory, node),
        timeout);
  }

  private void waitForNodes(List<NodeEntry> nodes, Predicate<NodeEntry> isReady, Duration timeout)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    for (NodeEntry node : nodes) {
      while (!isReady.test(node)) {
        checkAllRunning(nodes);
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new StartupException(
              "%s %d does not serve after %d s; see %s"
                  .formatted(
                      node.role(),
                      node.id(),
                      timeout.toSeconds(),
                      directory.getLogFile(node.id())));
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
    checkAllRunning(nodes);
  }

  private void checkAllRunning(List<NodeEntry> nodes) throws IOException {
    for (NodeEntry node : nodes) {
      if (!processes.isRunning(node)) {
        Path logFile = directory.getLogFile(node.id());
        try (Stream<String> lines = Files.lines(logFile)) {
          String lastLine =
              lines
                  .filter(line -> !line.isEmpty() && !Character.isWhitespace(line.charAt(0)))
                  .reduce("", (_, later) -> later);
          throw new StartupException(
              "%s %d exited during start-up: %s (see %s)"
                  .formatted(
                      node.role(), node.id(), lastLine.replaceFirst("^quorumlog: ", ""), logFile));
        }
      }
    }
  }
}
