package io.quorumlog.verify.fault;

import io.quorumlog.harness.fault.FaultTargets;
import io.quorumlog.node.NodeRole;
import io.quorumlog.verify.history.Event;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/**
 * The faults that a run injects, one at a time. Each stays within what docs/guarantees.md says the
 * cluster survives.
 */
public enum FaultKind {
  ISOLATE_BROKER(Event.Scope.BROKERS, 1, 0),
  KILL_ACTIVE_CONTROLLER(Event.Scope.ACTIVE_CONTROLLER, 0, 1),
  KILL_CONTROLLER_MAJORITY(Event.Scope.CONTROLLER_MAJORITY, 0, 0),
  KILL_BROKER(Event.Scope.BROKERS, 1, 0),
  WIPE_ONE_AND_ROLL_BACK_ONE_BROKER(Event.Scope.BROKERS, 2, 0),
  PAUSE_BROKER(Event.Scope.BROKERS, 1, 0),
  PAUSE_ACTIVE_CONTROLLER(Event.Scope.ACTIVE_CONTROLLER, 0, 1),
  KILL_ALL_NODES(Event.Scope.MIXED, 0, 0),
  TERMINATE_BROKER(Event.Scope.BROKERS, 1, 0),
  CUT_BROKER_FROM_CONTROLLERS(Event.Scope.BROKERS, 1, 0),
  CUT_BROKER_FROM_BROKERS(Event.Scope.BROKERS, 1, 0),
  CUT_BROKER_ONE_WAY(Event.Scope.BROKERS, 1, 0),
  ISOLATE_TWO_BROKERS_TOGETHER(Event.Scope.BROKERS, 2, 0),
  WIPE_BROKER(Event.Scope.BROKERS, 1, 0),
  ROLL_BACK_BROKER(Event.Scope.BROKERS, 1, 0),
  DAMAGE_BROKER_FILES(Event.Scope.BROKERS, 1, 0),
  ISOLATE_ACTIVE_CONTROLLER(Event.Scope.ACTIVE_CONTROLLER, 0, 1),
  CUT_ACTIVE_CONTROLLER_FROM_VOTERS(Event.Scope.ACTIVE_CONTROLLER, 0, 1),
  TERMINATE_ACTIVE_CONTROLLER(Event.Scope.ACTIVE_CONTROLLER, 0, 1),
  WIPE_ACTIVE_CONTROLLER(Event.Scope.ACTIVE_CONTROLLER, 0, 1),
  ROLL_BACK_ACTIVE_CONTROLLER(Event.Scope.ACTIVE_CONTROLLER, 0, 1),
  DAMAGE_STANDBY_CONTROLLER_FILES(Event.Scope.STANDBY_CONTROLLER, 0, 1),
  PAUSE_CONTROLLER_MAJORITY(Event.Scope.CONTROLLER_MAJORITY, 0, 0),
  CUT_CONTROLLERS_FROM_EACH_OTHER(Event.Scope.CONTROLLER_MAJORITY, 0, 0),
  KILL_BROKER_AND_ACTIVE_CONTROLLER(Event.Scope.MIXED, 1, 1),
  ISOLATE_BROKER_WITH_ACTIVE_CONTROLLER(Event.Scope.MIXED, 1, 1),
  KILL_ALL_NODES_AND_ROLL_BACK_ONE_OF_EACH(Event.Scope.MIXED, 1, 1),
  REPLACE_ACTIVE_CONTROLLER(Event.Scope.MIXED, 0, 1),
  REPLACE_DEAD_CONTROLLER(Event.Scope.MIXED, 0, 1),
  CUT_RANDOM_LINKS(Event.Scope.MIXED, 0, 0);

  /** About as long as the removal of the active controller takes. */
  private static final int MAX_KILL_DELAY_MILLIS = 200;

  private static final Duration BACKUP_AGE = Duration.ofMillis(1500);

  final Event.Scope scope;
  final int brokerCount;
  final int controllerCount;

  FaultKind(Event.Scope scope, int brokerCount, int controllerCount) {
    this.scope = scope;
    this.brokerCount = brokerCount;
    this.controllerCount = controllerCount;
  }

  /** Selects the nodes of this fault, and copies the disks that it will roll back. */
  public List<Integer> prepareTargets(FaultyCluster cluster, ClusterHealth health, Random random)
      throws IOException, InterruptedException {
    List<Integer> targetIds = selectTargets(cluster, health, random);
    if (!listBackupIds(targetIds).isEmpty()) {
      for (int nodeId : listBackupIds(targetIds)) {
        cluster.backUpDisk(nodeId);
      }
      Thread.sleep(BACKUP_AGE);
      health.waitUntilHealthy();
    }
    return targetIds;
  }

  private List<Integer> selectTargets(FaultyCluster cluster, ClusterHealth health, Random random) {
    var targets =
        FaultTargets.shuffleNodes(
            cluster.listIds(NodeRole.BROKER), cluster.listIds(NodeRole.CONTROLLER), random);
    List<Integer> controllerIds =
        switch (scope) {
          case CONTROLLER_MAJORITY ->
              targets.controllerIds().subList(0, targets.getMajorityCount());
          case STANDBY_CONTROLLER ->
              targets.selectStandbys(health.getActiveControllerId(), controllerCount);
          case BROKERS, ACTIVE_CONTROLLER, MIXED, ROLLING_UPGRADE ->
              targets.selectControllers(health.getActiveControllerId(), controllerCount);
        };
    return Stream.concat(targets.selectBrokers(brokerCount).stream(), controllerIds.stream())
        .toList();
  }

  /** Returns the targets whose disks must be copied some time before the fault. */
  private List<Integer> listBackupIds(List<Integer> targetIds) {
    return switch (this) {
      case ROLL_BACK_BROKER,
          ROLL_BACK_ACTIVE_CONTROLLER,
          KILL_ALL_NODES_AND_ROLL_BACK_ONE_OF_EACH ->
          targetIds;
      case WIPE_ONE_AND_ROLL_BACK_ONE_BROKER -> List.of(targetIds.getLast());
      default -> List.of();
    };
  }

  public void injectFault(FaultyCluster cluster, List<Integer> targetIds, Random random)
      throws IOException, InterruptedException {
    switch (this) {
      case KILL_BROKER,
          KILL_ACTIVE_CONTROLLER,
          KILL_CONTROLLER_MAJORITY,
          KILL_BROKER_AND_ACTIVE_CONTROLLER,
          ROLL_BACK_BROKER,
          ROLL_BACK_ACTIVE_CONTROLLER ->
          cluster.killNodes(targetIds);
      case KILL_ALL_NODES, KILL_ALL_NODES_AND_ROLL_BACK_ONE_OF_EACH ->
          cluster.killNodes(cluster.listAllIds());
      case TERMINATE_BROKER, TERMINATE_ACTIVE_CONTROLLER -> cluster.terminateNodes(targetIds);
      case PAUSE_BROKER, PAUSE_ACTIVE_CONTROLLER, PAUSE_CONTROLLER_MAJORITY ->
          cluster.pauseNodes(targetIds);
      case ISOLATE_BROKER,
          ISOLATE_TWO_BROKERS_TOGETHER,
          ISOLATE_ACTIVE_CONTROLLER,
          ISOLATE_BROKER_WITH_ACTIVE_CONTROLLER ->
          cluster.isolateNodes(targetIds);
      case CUT_BROKER_FROM_CONTROLLERS, CUT_ACTIVE_CONTROLLER_FROM_VOTERS ->
          cluster.cutLinks(targetIds, cluster.listIds(NodeRole.CONTROLLER), false);
      case CUT_CONTROLLERS_FROM_EACH_OTHER ->
          cluster.cutLinks(
              cluster.listIds(NodeRole.CONTROLLER), cluster.listIds(NodeRole.CONTROLLER), false);
      case CUT_BROKER_FROM_BROKERS ->
          cluster.cutLinks(targetIds, cluster.listIds(NodeRole.BROKER), false);
      case CUT_BROKER_ONE_WAY -> cluster.cutLinks(cluster.listAllIds(), targetIds, true);
      case WIPE_BROKER, WIPE_ACTIVE_CONTROLLER, WIPE_ONE_AND_ROLL_BACK_ONE_BROKER -> {
        cluster.killNodes(targetIds);
        cluster.wipeDisk(targetIds.getFirst());
      }
      case DAMAGE_BROKER_FILES, DAMAGE_STANDBY_CONTROLLER_FILES -> {
        cluster.killNodes(targetIds);
        cluster.flipBits(targetIds.getFirst(), random);
      }
      case REPLACE_ACTIVE_CONTROLLER -> {
        cluster.addController(targetIds.getFirst());
        cluster.removeController(
            targetIds.getFirst(), Duration.ofMillis(random.nextInt(MAX_KILL_DELAY_MILLIS)));
      }
      case REPLACE_DEAD_CONTROLLER -> {
        cluster.killNodes(targetIds);
        cluster.addController(targetIds.getFirst());
        cluster.removeController(targetIds.getFirst(), null);
      }
      case CUT_RANDOM_LINKS -> {
        for (int nodeId : cluster.listAllIds()) {
          cluster.cutLinks(
              List.of(nodeId),
              cluster.listAllIds().stream().filter(_ -> random.nextInt(5) == 0).toList(),
              true);
        }
      }
    }
    for (int nodeId : listBackupIds(targetIds)) {
      cluster.rollBackDisk(nodeId);
    }
  }
}
