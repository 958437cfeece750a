package io.quorumlog.launcher;

import io.quorumlog.common.StartupException;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.node.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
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

  /**
   * Waits until all members of {@code nodes} serve, except the brokers whose data directories are
   * missing.
   *
   * @return the members that do not serve after {@code timeout}, although another one of their node
   *     does
   * @throws StartupException as soon as a node exits, or if none of its members serves in time
   */
  List<NodeEntry> waitUntilReady(List<NodeEntry> nodes, Duration timeout)
      throws IOException, InterruptedException {
    List<NodeEntry> members =
        nodes.stream().flatMap(node -> directory.listMembers(node).stream()).toList();
    // With several directories, a failed one must not make the other brokers look unready.
    List<NodeEntry> soleBrokers =
        nodes.stream()
            .filter(node -> node.role() == NodeRole.BROKER)
            .map(directory::listMembers)
            .filter(brokers -> brokers.size() == 1)
            .map(List::getFirst)
            .toList();
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    List<NodeEntry> failedBrokers = new ArrayList<>();
    for (NodeEntry node : nodes) {
      List<NodeEntry> nodeMembers = directory.listMembers(node);
      Predicate<NodeEntry> isServing =
          member -> NodeProbe.isServing(directory, member, soleBrokers);
      if (!waitForCondition(nodes, () -> nodeMembers.stream().anyMatch(isServing), deadlineNanos)) {
        throw createTimeout(node, timeout);
      }
    }
    // By now, a new node has created its directories.
    List<NodeEntry> expectedBrokers =
        members.stream()
            .filter(member -> member.role() == NodeRole.BROKER)
            .filter(member -> Files.isDirectory(Path.of(member.dataDir())))
            .toList();
    if (!expectedBrokers.equals(soleBrokers)) {
      for (NodeEntry broker : expectedBrokers) {
        if (!waitForCondition(
                nodes, () -> NodeProbe.isServing(directory, broker, expectedBrokers), deadlineNanos)
            && !NodeProbe.isServing(directory, broker, List.of(broker))) {
          failedBrokers.add(broker);
        }
      }
    }
    checkAllRunning(nodes);
    return failedBrokers;
  }

  /** Waits for all members of one node, whatever the state of the others. */
  void waitUntilAnswering(int nodeId, Duration timeout) throws IOException, InterruptedException {
    NodeEntry node = directory.readManifest().getNode(nodeId);
    // A controller's HTTP listener may be out of reach, and the voter change waits for it anyway.
    Predicate<NodeEntry> isAnswering =
        member ->
            member.role() == NodeRole.CONTROLLER
                ? NodeProbe.isAnswering(member)
                : NodeProbe.isAnswering(directory, member);
    if (!waitForCondition(
        List.of(node),
        () -> directory.listMembers(node).stream().allMatch(isAnswering),
        System.nanoTime() + timeout.toNanos())) {
      throw createTimeout(node, timeout);
    }
    checkAllRunning(List.of(node));
  }

  /** Returns false at the deadline, and fails once one of {@code nodes} has exited. */
  private boolean waitForCondition(
      List<NodeEntry> nodes, BooleanSupplier condition, long deadlineNanos)
      throws IOException, InterruptedException {
    while (!condition.getAsBoolean()) {
      checkAllRunning(nodes);
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return true;
  }

  private StartupException createTimeout(NodeEntry node, Duration timeout) {
    return new StartupException(
        "%s %d does not serve after %d s; see %s"
            .formatted(
                node.role(), node.id(), timeout.toSeconds(), directory.getLogFile(node.id())));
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
