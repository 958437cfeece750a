package io.quorumlog.operations;

import io.quorumlog.common.Lists;
import io.quorumlog.common.StartupException;
import io.quorumlog.controller.placement.ClusterModel;
import io.quorumlog.controller.placement.MovePlanner;
import io.quorumlog.metadata.BrokerConfigs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.AlterConfigsOptions;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Moves all replicas off some brokers.
 *
 * @param allowsFewerRacks whether a partition may end up in fewer racks than it is in now
 */
public record Decommission(
    Admin admin, Set<Integer> brokerIds, double tolerance, boolean allowsFewerRacks) {
  /**
   * Returns the moves, or refuses with the reason if they would break a promise or could not end.
   */
  public MovePlan planMoves() throws InterruptedException {
    ClusterState state = ClusterState.readState(admin);
    for (int brokerId : brokerIds) {
      if (!state.brokersById().containsKey(brokerId)
          && state.partitions().stream()
              .noneMatch(partition -> partition.replicaIds().contains(brokerId))) {
        throw new StartupException(
            "broker %d is not registered and has no replicas".formatted(brokerId));
      }
    }
    return planMoves(state);
  }

  /** Executes {@code plan}, and then moves what was placed on the brokers since it was made. */
  public void drainBrokers(MovePlan plan, MoveExecutor executor) throws InterruptedException {
    ClusterState state = ClusterState.readBrokers(admin);
    for (MovePlan next = plan; ; next = planMoves(state)) {
      Set<Integer> cordonedIds = changeCordons(state, AlterConfigOp.OpType.SET);
      executor.executePlan(next, move -> !Collections.disjoint(move.replicas(), brokerIds));
      state = ClusterState.readState(admin);
      // A broker that has returned meanwhile has no cordon yet.
      if (brokerIds.stream().filter(state::isRunning).allMatch(cordonedIds::contains)
          && state.partitions().stream()
              .allMatch(partition -> Collections.disjoint(partition.replicaIds(), brokerIds))) {
        break;
      }
    }
    for (int brokerId : brokerIds) {
      if (state.isRunning(brokerId)) {
        executor
            .progress()
            .reportStep(
                "Broker %d is empty and cordoned. Stop it, and repeat this command to unregister it. Stopping its node also stops the brokers of that node's other disks."
                    .formatted(brokerId));
      } else {
        if (state.brokersById().containsKey(brokerId)) {
          AdminCalls.getResult(
              "unregister broker " + brokerId, admin.unregisterBroker(brokerId).all());
        }
        executor.progress().reportStep("Broker %d is empty and unregistered.".formatted(brokerId));
      }
    }
  }

  /**
   * Lets the brokers receive replicas again, and returns those that keep their cordon, because they
   * are down.
   */
  public List<Integer> removeCordons() throws InterruptedException {
    ClusterState state = ClusterState.readBrokers(admin);
    Set<Integer> changedIds = changeCordons(state, AlterConfigOp.OpType.DELETE);
    return brokerIds.stream().filter(brokerId -> !changedIds.contains(brokerId)).toList();
  }

  /**
   * The admin client sends a broker's configuration to that broker, so one that is down is skipped.
   * Returns the others.
   */
  private Set<Integer> changeCordons(ClusterState state, AlterConfigOp.OpType operation)
      throws InterruptedException {
    var change = new AlterConfigOp(new ConfigEntry(BrokerConfigs.CORDONED.key(), "*"), operation);
    return BrokerCalls.callBrokers(
            admin,
            "change the cordon of broker",
            brokerIds.stream().filter(state::isRunning).toList(),
            (brokerId, timeoutMillis) ->
                admin
                    .incrementalAlterConfigs(
                        Map.of(ClusterState.getBrokerResource(brokerId), List.of(change)),
                        new AlterConfigsOptions().timeoutMs(timeoutMillis))
                    .all())
        .keySet();
  }

  private MovePlan planMoves(ClusterState state) throws InterruptedException {
    ClusterModel model = state.readModel(admin, brokerIds);
    new MovePlanner(model).drainBrokers(brokerIds, tolerance);
    List<int[]> assignments = model.listAssignments();
    Map<Partition, List<Integer>> targets = new LinkedHashMap<>();
    for (int index = 0; index < state.partitions().size(); index++) {
      Partition partition = state.partitions().get(index);
      List<Integer> targetIds = Arrays.stream(assignments.get(index)).boxed().toList();
      if (!Collections.disjoint(partition.targetIds(), brokerIds)
          || !targetIds.equals(partition.targetIds())) {
        targets.put(partition, targetIds);
      }
    }
    Map<String, Integer> minIsrs = ClusterState.readMinIsrs(admin, targets.keySet());
    Map<String, List<TopicPartition>> partitionsByRefusal = new TreeMap<>();
    targets.forEach(
        (partition, targetIds) -> {
          String refusal =
              findRefusal(
                  state, partition, targetIds, minIsrs.getOrDefault(partition.id().topic(), 1));
          if (refusal != null) {
            partitionsByRefusal
                .computeIfAbsent(refusal, _ -> new ArrayList<>())
                .add(partition.id());
          }
        });
    if (!partitionsByRefusal.isEmpty()) {
      throw new StartupException(
          "cannot decommission %s:%s"
              .formatted(
                  brokerIds,
                  partitionsByRefusal.entrySet().stream()
                      .map(
                          entry ->
                              "%n  %s %s"
                                  .formatted(
                                      Lists.abbreviateList(entry.getValue()), entry.getKey()))
                      .collect(Collectors.joining())));
    }
    return MovePlan.createPlan(state, assignments);
  }

  private @Nullable String findRefusal(
      ClusterState state, Partition partition, List<Integer> targetIds, int minIsr) {
    if (!Collections.disjoint(targetIds, brokerIds)) {
      return "have more replicas than there are other brokers that run, have disk space and are not cordoned: add one, or lower the replication factor";
    }
    if (partition.leaderId() < 0) {
      return "have no leader to copy from: start their brokers";
    }
    if (!brokerIds.containsAll(partition.targetIds())
        && !brokerIds.containsAll(partition.listOriginalIds())
        && brokerIds.containsAll(partition.isrIds())) {
      return "would lose their last in-sync replica: start their other brokers, or decommission those first";
    }
    if (targetIds.stream().filter(state::isRunning).count() < Math.min(minIsr, targetIds.size())) {
      return "would have fewer running replicas than min.insync.replicas: start their other brokers";
    }
    if (!allowsFewerRacks
        && countRacks(state, targetIds) < countRacks(state, partition.targetIds())) {
      return "would span fewer racks: add a broker to the same rack, or pass --allow-fewer-racks";
    }
    return null;
  }

  private static long countRacks(ClusterState state, List<Integer> replicaIds) {
    return replicaIds.stream()
        .map(state.brokersById()::get)
        .filter(Objects::nonNull)
        .map(Node::rack)
        .distinct()
        .count();
  }
}
