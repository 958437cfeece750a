package io.quorumlog.operations;

import io.quorumlog.common.BrokerIds;
import io.quorumlog.common.Lists;
import io.quorumlog.common.StartupException;
import io.quorumlog.protocol.admin.ProcessInventory;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.Admin;

/**
 * A {@link RollingRestart} of the nodes that do not run {@code target}. It stores nothing: the
 * releases that the nodes report are its progress, so any machine can resume or revert it.
 *
 * @param selectedIds the nodes to consider, or nothing for all
 * @param isRollback whether to replace later releases, and to restart inactive nodes that are not
 *     in {@code selectedIds}
 * @param nodeTimeout how long a node may be inactive
 */
record Upgrade(
    RollingRestart restart,
    TargetRelease target,
    Set<Integer> selectedIds,
    boolean isRollback,
    Duration nodeTimeout) {
  /** Fails if {@link #upgradeNodes} could not begin now. */
  void checkUpgrade() throws InterruptedException {
    ProcessInventory inventory = checkCluster(Duration.ZERO);
    restart
        .progress()
        .reportStep(
            "%d nodes can be restarted with release %s."
                .formatted(listPendingIds(inventory).size(), target.number()));
  }

  void upgradeNodes() throws IOException, InterruptedException {
    ProcessInventory inventory = checkCluster(nodeTimeout);
    var monitor = new UpgradeMonitor(restart, target.number(), nodeTimeout, inventory);
    var monitoredRestart =
        new RollingRestart(restart.check(), monitor, restart.maxBrokerCount(), restart.progress());
    Set<Integer> inactiveIds = selectPendingIds(inventory, node -> !node.isActive());
    if (!inactiveIds.isEmpty()) {
      // Together, because each may need the others to catch up.
      monitoredRestart.restartOnceSafe(inactiveIds);
      inventory = monitor.waitForUpgradedNodes();
    }
    // Also finds the nodes that have joined meanwhile.
    do {
      restartPendingNodes(monitoredRestart, inventory);
      Set<Integer> awaitedIds =
          monitoredRestart.waitForPreferredLeaders(
              selectIds(inventory, this::isSelectedBroker), nodeTimeout);
      if (!awaitedIds.isEmpty()) {
        restart
            .progress()
            .reportStep(
                "Brokers %s do not lead all their partitions yet. They may be slow."
                    .formatted(Lists.abbreviateList(awaitedIds)));
      }
      inventory = monitor.waitForUpgradedNodes();
    } while (!listPendingIds(inventory).isEmpty());
    reportReleases(inventory);
    if (inventory.selectIds(node -> !node.runsRelease(target.number())).isEmpty()
        && inventory.featureLevel() < target.supportedLevels().maxLevel()) {
      restart
          .progress()
          .reportStep(
              "'quorumlog raise-feature-level' enables level %d. Until then, a rollback is possible."
                  .formatted(target.supportedLevels().maxLevel()));
    }
  }

  private void restartPendingNodes(RollingRestart monitoredRestart, ProcessInventory inventory)
      throws IOException, InterruptedException {
    Set<Integer> upgradedBrokerIds =
        inventory.selectIds(
            node -> !node.isController() && node.isActive() && node.runsRelease(target.number()));
    monitoredRestart.waitForBrokers(
        inventory.selectIds(
            node -> isSelectedBroker(node) && upgradedBrokerIds.contains(node.nodeId())));
    monitoredRestart.restartControllers(listPendingIds(inventory)::contains);
    var brokerIds = selectPendingIds(inventory, node -> !node.isController());
    if (!isRollback && upgradedBrokerIds.isEmpty() && !brokerIds.isEmpty()) {
      // A release that cannot run or lead as a broker then affects one broker, not one of each
      // cell.
      int firstId = brokerIds.first();
      brokerIds.removeIf(brokerId -> BrokerIds.haveSameNode(brokerId, firstId));
      Set<Integer> canaryIds = Set.of(firstId);
      monitoredRestart.restartBrokers(canaryIds, Set.of(), _ -> {});
      if (!monitoredRestart.waitForPreferredLeaders(canaryIds, nodeTimeout).isEmpty()) {
        throw UpgradeMonitor.createFailure(
            "brokers %s do not lead their partitions after %d s"
                .formatted(canaryIds, nodeTimeout.toSeconds()));
      }
    }
    monitoredRestart.restartBrokers(brokerIds, Set.of(), _ -> {});
  }

  /**
   * Waits for at most {@code timeout} for inactive nodes, which an interrupted run may have
   * started.
   */
  private ProcessInventory checkCluster(Duration timeout) throws InterruptedException {
    Admin admin = restart.check().admin();
    long startNanos = System.nanoTime();
    ProcessInventory inventory = OperationsClient.readInventory(admin);
    reportReleases(inventory);
    while (true) {
      target.checkCompatibility(inventory, isRollback);
      Set<Integer> inactiveIds = inventory.selectIds(node -> !node.isActive());
      if (inactiveIds.isEmpty() || isRollback || !selectedIds.isEmpty()) {
        checkRedundancy(inventory);
        return inventory;
      }
      String status =
          "nodes %s are not active: start or remove them, or pass their ids to restart them with release %s"
              .formatted(Lists.abbreviateList(inactiveIds), target.number());
      if (System.nanoTime() - startNanos >= timeout.toNanos()) {
        throw new StartupException(status);
      }
      restart.progress().waitForNextPoll(status);
      inventory = OperationsClient.readInventory(admin);
    }
  }

  /** Fails if an active node would never become safe to stop. */
  private void checkRedundancy(ProcessInventory inventory) throws InterruptedException {
    if (restart.check().ignoresUnreplicated()) {
      return;
    }
    var brokersById = OperationsClient.readBrokers(restart.check().admin(), Set.of());
    boolean needsEveryVoter = inventory.selectIds(ProcessInventory.Node::isController).size() < 3;
    Predicate<ProcessInventory.Node> isIndispensable =
        node -> {
          var broker = brokersById.get(node.nodeId());
          return node.isController()
              ? needsEveryVoter
              : broker != null && broker.unreplicatedPartitionCount() > 0;
        };
    Set<Integer> nodeIds =
        selectPendingIds(inventory, node -> node.isActive() && isIndispensable.test(node));
    if (!nodeIds.isEmpty()) {
      throw new StartupException(
          "nodes %s cannot stop without an outage, because a partition needs all its replicas or there are fewer than three controllers ('quorumlog safe-to-stop' has the details): add redundancy, or pass --ignore-unreplicated"
              .formatted(Lists.abbreviateList(nodeIds)));
    }
  }

  private NavigableSet<Integer> listPendingIds(ProcessInventory inventory) {
    return selectPendingIds(inventory, _ -> true);
  }

  private NavigableSet<Integer> selectPendingIds(
      ProcessInventory inventory, Predicate<ProcessInventory.Node> condition) {
    return selectIds(
        inventory,
        node -> isSelected(node) && !node.runsRelease(target.number()) && condition.test(node));
  }

  /**
   * Leaves out a broker that does not answer while another one of its node is active. Its disk has
   * failed, so a restart does not bring it back, and it starts with its node's release.
   */
  private static NavigableSet<Integer> selectIds(
      ProcessInventory inventory, Predicate<ProcessInventory.Node> condition) {
    Set<Integer> activeIds = inventory.selectIds(ProcessInventory.Node::isActive);
    return inventory.selectIds(
        node ->
            condition.test(node)
                && (node.process() != null || !BrokerIds.sharesNode(node.nodeId(), activeIds)));
  }

  private boolean isSelectedBroker(ProcessInventory.Node node) {
    return isSelected(node) && !node.isController();
  }

  private boolean isSelected(ProcessInventory.Node node) {
    return selectedIds.isEmpty() || BrokerIds.sharesNode(node.nodeId(), selectedIds);
  }

  private void reportReleases(ProcessInventory inventory) {
    Map<String, List<Integer>> nodeIdsByLabel = new TreeMap<>();
    for (ProcessInventory.Node node : inventory.nodesById().values()) {
      var process = node.process();
      String label =
          process == null
              ? "No answer"
              : "Release %s (levels %s)".formatted(process.release(), process.supportedLevels());
      nodeIdsByLabel.computeIfAbsent(label, _ -> new ArrayList<>()).add(node.nodeId());
    }
    restart
        .progress()
        .reportStep("The cluster is at feature level %d.".formatted(inventory.featureLevel()));
    nodeIdsByLabel.forEach(
        (label, nodeIds) ->
            restart
                .progress()
                .reportStep("  %s: nodes %s".formatted(label, Lists.abbreviateList(nodeIds))));
  }
}
