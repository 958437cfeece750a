package io.quorumlog.verify.fault;

import io.quorumlog.common.config.Setting;
import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.metadata.TopicConfigCatalog;
import io.quorumlog.node.NodeRole;
import io.quorumlog.operations.AdminCalls;
import io.quorumlog.operations.ClusterState;
import io.quorumlog.operations.Decommission;
import io.quorumlog.operations.MoveExecutor;
import io.quorumlog.operations.Partition;
import io.quorumlog.operations.Progress;
import io.quorumlog.operations.RebalanceCommand;
import io.quorumlog.operations.RollingRestart;
import io.quorumlog.operations.StopCheck;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;

/**
 * Performs each {@link OperationKind} with the code of the operator's commands. An interrupted
 * operation can be repeated.
 */
record Operations(
    FaultyCluster cluster, Admin admin, List<TopicPartition> loadedPartitions, Random random) {
  private static final double TOLERANCE = 0.1;
  private static final int MAX_MOVES_PER_BROKER = 30;
  private static final int RANDOM_MOVE_COUNT = 10;
  private static final int MAX_MOVE_INTERVAL_MILLIS = 200;

  /** {@code brokerId} is the broker that the operation drains or stops, if it has one. */
  void runOperation(OperationKind kind, int brokerId, FaultKind fault, Progress progress)
      throws IOException, InterruptedException {
    var executor = new MoveExecutor(admin, MAX_MOVES_PER_BROKER, progress);
    switch (kind) {
      case REASSIGN -> moveRandomPartitions();
      case DECOMMISSION_AND_REBALANCE -> {
        var decommission =
            new Decommission(admin, Set.of(brokerId), TOLERANCE, /* allowsFewerRacks= */ true);
        decommission.drainBrokers(decommission.planMoves(), executor);
        waitForState(
            progress, "broker %d is down".formatted(brokerId), state -> state.isRunning(brokerId));
        decommission.removeCordons();
        executor.executePlan(RebalanceCommand.planMoves(admin, TOLERANCE));
      }
      case BALANCE -> relieveHotBroker(brokerId, progress);
      case ROLLING_RESTART ->
          new RollingRestart(
                  new StopCheck(admin, /* ignoresUnreplicated= */ false),
                  cluster::restartNodes,
                  1,
                  progress)
              .restartNodes(selectNodes());
      case SELF_REPAIR -> {
        setBrokerDefault(BrokerConfigs.REPAIR_ENABLED, true);
        cluster.startMaintenance(Set.of(brokerId));
        waitForState(
            progress,
            "broker %d still has replicas".formatted(brokerId),
            state ->
                state.partitions().stream()
                    .noneMatch(
                        partition ->
                            partition.replicaIds().contains(brokerId)
                                && !mayWaitForBroker(partition, fault)));
        setBrokerDefault(BrokerConfigs.REPAIR_ENABLED, false);
        cluster.endMaintenance(Set.of(brokerId));
        waitForState(
            progress,
            "brokers are down",
            state -> cluster.listIds(NodeRole.BROKER).stream().allMatch(state::isRunning));
        executor.executePlan(RebalanceCommand.planMoves(admin, TOLERANCE));
      }
    }
  }

  <T> void setBrokerDefault(Setting<T> setting, T value) throws InterruptedException {
    AdminCalls.setClusterDefault(admin, setting, value);
  }

  /**
   * Omits the controllers from every other restart, because they come first and the fault would
   * never meet a restarting broker.
   */
  private Set<Integer> selectNodes() {
    return random.nextBoolean() ? Set.of() : Set.copyOf(cluster.listIds(NodeRole.BROKER));
  }

  private void relieveHotBroker(int brokerId, Progress progress) throws InterruptedException {
    String topicName = loadedPartitions.getFirst().topic();
    var mode = new ConfigEntry(TopicConfigCatalog.PLACEMENT_MODE.getName(), "automatic");
    AdminCalls.getResult(
        "let the balancer move " + topicName,
        admin
            .incrementalAlterConfigs(
                Map.of(
                    new ConfigResource(ConfigResource.Type.TOPIC, topicName),
                    List.of(new AlterConfigOp(mode, AlterConfigOp.OpType.SET))))
            .all());
    List<Integer> brokerIds = new ArrayList<>(cluster.listIds(NodeRole.BROKER));
    Collections.rotate(brokerIds, -brokerIds.indexOf(brokerId));
    var moves = new RandomMoves(admin, loadedPartitions, brokerIds, random);
    for (TopicPartition partition : loadedPartitions) {
      moves.startMove(partition, brokerIds.subList(0, 3));
    }
    setBrokerDefault(BrokerConfigs.BALANCER_ENABLED, true);
    waitForState(
        progress,
        "the balancer has not relieved broker %d".formatted(brokerId),
        state ->
            state.partitions().stream()
                    .filter(partition -> partition.id().topic().equals(topicName))
                    .map(partition -> partition.targetIds().getFirst())
                    .distinct()
                    .count()
                >= 3);
    setBrokerDefault(BrokerConfigs.BALANCER_ENABLED, false);
  }

  private void moveRandomPartitions() throws InterruptedException {
    List<Integer> brokerIds = cluster.listIds(NodeRole.BROKER);
    var moves = new RandomMoves(admin, loadedPartitions, brokerIds, random);
    for (int index = 0; index < RANDOM_MOVE_COUNT; index++) {
      // One broker must remain without a replica, so that any other can be drained.
      TopicPartition partition = moves.startMove(random.nextInt(3, Math.min(6, brokerIds.size())));
      Thread.sleep(random.nextInt(MAX_MOVE_INTERVAL_MILLIS));
      // Both requests may be refused, depending on how far the move has come.
      if (random.nextInt(3) == 0) {
        admin.alterPartitionReassignments(Map.of(partition, Optional.empty()));
      } else {
        admin.electLeaders(ElectionType.PREFERRED, Set.of(partition));
      }
    }
  }

  /**
   * After this fault, a lone intact replica does not lead while the third one is down: see
   * docs/guarantees.md.
   */
  private static boolean mayWaitForBroker(Partition partition, FaultKind fault) {
    return fault == FaultKind.KILL_ALL_NODES_AND_ROLL_BACK_ONE_OF_EACH && partition.leaderId() < 0;
  }

  private void waitForState(Progress progress, String status, Predicate<ClusterState> condition)
      throws InterruptedException {
    while (!condition.test(ClusterState.readState(admin))) {
      progress.waitForNextPoll(status);
    }
  }
}
