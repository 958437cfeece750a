package io.quorumlog.launcher;

import io.quorumlog.common.StartupException;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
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
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    for (NodeEntry node : manifest.nodes()) {
      while (!NodeProbe.isServing(node, manifest)) {
        checkAllRunning(manifest);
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
    checkAllRunning(manifest);
  }

  private void checkAllRunning(ClusterManifest manifest) throws IOException {
    for (NodeEntry node : manifest.nodes()) {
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
