package io.quorumlog.operations;

import io.quorumlog.common.BrokerIds;
import io.quorumlog.common.Lists;
import io.quorumlog.common.ProcessDescription;
import io.quorumlog.common.StartupException;
import io.quorumlog.protocol.admin.ProcessInventory;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Restarts nodes through {@code restart}, and stops the upgrade unless each returns with {@code
 * release} and stays active in the same process.
 */
final class UpgradeMonitor implements RollingRestart.Restarter {
  /** Each check connects to every node, so it also takes at most a fifth of the time. */
  private static final Duration MIN_CHECK_INTERVAL = Duration.ofSeconds(1);

  private static final int CHECK_INTERVAL_FACTOR = 4;

  private final RollingRestart restart;
  private final String release;
  private final Duration nodeTimeout;

  /** The nodes that must run {@link #release}. */
  private final Set<Integer> upgradedIds = new HashSet<>();

  /** The latest process of each node: the one to replace, or the one that must stay. */
  private final Map<Integer, ProcessDescription> processesByNodeId = new HashMap<>();

  /** The upgraded nodes whose new process has not answered yet. */
  private final Set<Integer> startingIds = new HashSet<>();

  private long nextCheckNanos = System.nanoTime() + MIN_CHECK_INTERVAL.toNanos();

  UpgradeMonitor(
      RollingRestart restart, String release, Duration nodeTimeout, ProcessInventory inventory) {
    this.restart = restart;
    this.release = release;
    this.nodeTimeout = nodeTimeout;
    inventory.nodesById().values().forEach(this::checkProcess);
    upgradedIds.addAll(inventory.selectIds(node -> node.isActive() && node.runsRelease(release)));
  }

  @Override
  public void restartNodes(Set<Integer> nodeIds) throws IOException, InterruptedException {
    restart.restarter().restartNodes(nodeIds);
    upgradedIds.addAll(nodeIds);
    startingIds.addAll(
        upgradedIds.stream().filter(id -> BrokerIds.sharesNode(id, nodeIds)).toList());
    ProcessInventory inventory = waitForUpgradedNodes();
    restart
        .progress()
        .reportStep(
            "%d of %d nodes run release %s."
                .formatted(
                    inventory.selectIds(node -> node.runsRelease(release)).size(),
                    inventory.nodesById().size(),
                    release));
  }

  @Override
  public void checkRestartedNodes() throws InterruptedException {
    if (System.nanoTime() - nextCheckNanos > 0) {
      waitForUpgradedNodes();
    }
  }

  /** Returns an inventory in which every upgraded node is active. */
  ProcessInventory waitForUpgradedNodes() throws InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      long queryNanos = System.nanoTime();
      ProcessInventory inventory = OperationsClient.readInventory(restart.check().admin());
      long checkNanos = System.nanoTime();
      nextCheckNanos =
          checkNanos
              + Math.max(
                  MIN_CHECK_INTERVAL.toNanos(), CHECK_INTERVAL_FACTOR * (checkNanos - queryNanos));
      inventory.nodesById().values().forEach(this::checkProcess);
      Set<Integer> inactiveIds =
          inventory.selectIds(
              node ->
                  upgradedIds.contains(node.nodeId())
                      && (!node.isActive() || startingIds.contains(node.nodeId())));
      if (inactiveIds.isEmpty()) {
        return inventory;
      }
      String status =
          "nodes %s are not active with release %s"
              .formatted(Lists.abbreviateList(inactiveIds), release);
      if (checkNanos - startNanos > nodeTimeout.toNanos()) {
        throw createFailure("%s after %d s".formatted(status, nodeTimeout.toSeconds()));
      }
      restart.progress().waitForNextPoll(status);
    }
  }

  private void checkProcess(ProcessInventory.Node node) {
    int nodeId = node.nodeId();
    ProcessDescription process = node.process();
    if (process == null
        || process.equals(processesByNodeId.put(nodeId, process))
        || !upgradedIds.contains(nodeId)) {
      return;
    }
    if (!process.release().equals(release)) {
      throw createFailure(
          "node %d has started with release %s instead of %s"
              .formatted(nodeId, process.release(), release));
    }
    if (!startingIds.remove(nodeId)) {
      throw createFailure("node %d has restarted again since its upgrade".formatted(nodeId));
    }
  }

  static StartupException createFailure(String cause) {
    return new StartupException(
        "the upgrade has stopped, because %s. Check the node's log and installation, and then repeat this command, or run 'quorumlog upgrade --rollback' of the previous release"
            .formatted(cause));
  }
}
