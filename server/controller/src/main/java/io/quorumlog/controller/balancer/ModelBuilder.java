package io.quorumlog.controller.balancer;

import io.quorumlog.controller.placement.BrokerLocation;
import io.quorumlog.controller.placement.ClientModel;
import io.quorumlog.controller.placement.ClusterModel;
import io.quorumlog.controller.placement.PartitionMove;
import io.quorumlog.controller.placement.PartitionRates;
import io.quorumlog.controller.placement.PlacementConfig;
import io.quorumlog.controller.placement.TopicModel;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.PartitionGroup;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.ClientIdentity;
import io.quorumlog.protocol.load.LoadReport;
import io.quorumlog.protocol.load.LoadReport.ClientTraffic;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds the planner's model from the metadata, the measured load and the moves in progress, and
 * finds what makes moves unsafe or useless at present.
 */
final class ModelBuilder {
  private final ClusterImage image;
  private final Map<UUID, TopicModel> topicsById = new LinkedHashMap<>();

  /** Why each broker's cell must be left alone, by broker id. */
  private final SortedMap<Integer, String> problemsByBrokerId;

  private final Int2DoubleOpenHashMap currentLoads = new Int2DoubleOpenHashMap();
  private int otherReassignmentCount;

  /** {@code brokerProblems} are those that the caller knows of, by broker id. */
  ModelBuilder(
      ClusterImage image,
      LoadHistory history,
      List<QueuedMove> moves,
      Map<Integer, String> brokerProblems) {
    this.image = image;
    problemsByBrokerId = new TreeMap<>(brokerProblems);
    Map<UUID, Map<Integer, PartitionMove>> movesByTopicId = new HashMap<>();
    for (QueuedMove queued : moves) {
      movesByTopicId
          .computeIfAbsent(queued.partitionId().topicId(), _ -> new HashMap<>())
          .put(queued.partitionId().partitionIndex(), queued.move());
    }
    // Partitions with equal replicas share one array, which keeps a plan's garbage small.
    Map<IntList, int[]> replicaArrays = new HashMap<>();
    for (TopicImage topic : image.getTopics()) {
      topicsById.put(
          topic.getId(),
          buildTopic(
              topic,
              history.getRates(topic),
              movesByTopicId.getOrDefault(topic.getId(), Map.of()),
              replicaArrays));
    }
  }

  /** Returns the load of a broker's present roles, whereas the model has those after all moves. */
  double getCurrentLoad(int brokerId) {
    return currentLoads.get(brokerId);
  }

  /** Returns why no replica may be copied now, or null if they may. */
  @Nullable String findCopyBlocker() {
    if (!problemsByBrokerId.isEmpty()) {
      Map.Entry<Integer, String> first = problemsByBrokerId.firstEntry();
      return "broker %d %s".formatted(first.getKey(), first.getValue());
    }
    return otherReassignmentCount == 0
        ? null
        : "%d other reassignments are running".formatted(otherReassignmentCount);
  }

  /** Freezes every partition that has a replica in the cell of a broker with a problem. */
  ClusterModel buildModel(
      PlacementConfig config,
      List<BrokerLocation> locations,
      List<LoadReport> reports,
      List<QueuedMove> moves) {
    Set<Integer> affectedCells =
        locations.stream()
            .filter(broker -> problemsByBrokerId.containsKey(broker.brokerId()))
            .map(BrokerLocation::cell)
            .collect(Collectors.toSet());
    IntSet affectedIds = new IntOpenHashSet(problemsByBrokerId.keySet());
    locations.stream()
        .filter(broker -> affectedCells.contains(broker.cell()))
        .forEach(broker -> affectedIds.add(broker.brokerId()));
    for (TopicModel topic : affectedIds.isEmpty() ? List.<TopicModel>of() : topicsById.values()) {
      for (int index = 0; index < topic.getPartitionCount(); index++) {
        if (Arrays.stream(topic.getReplicas(index)).anyMatch(affectedIds::contains)) {
          topic.freezePartition(index);
        }
      }
    }
    var model = new ClusterModel(config, locations, List.copyOf(topicsById.values()));
    moves.forEach(queued -> model.addBacklog(queued.move()));
    reports.forEach(report -> model.setFreeBytes(report.brokerId(), report.freeDiskBytes()));
    return model;
  }

  /** Adds up the reports of all brokers for each client. */
  List<ClientModel> listClients(List<LoadReport> reports) {
    Map<ClientIdentity, ClientModel> writers = new LinkedHashMap<>();
    Map<ClientIdentity, ClientModel> readers = new LinkedHashMap<>();
    for (LoadReport report : reports) {
      for (ClientTraffic client : report.clients()) {
        for (int row = 0; row < client.topicIndexes().length; row++) {
          TopicModel topic =
              topicsById.get(report.topics().get(client.topicIndexes()[row]).topicId());
          if (topic != null) {
            addUse(
                writers,
                /* isWriter= */ true,
                client.identity(),
                topic,
                report.convertToRate(client.writeCounts()[row]));
            addUse(
                readers,
                /* isWriter= */ false,
                client.identity(),
                topic,
                report.convertToRate(client.readCounts()[row]));
          }
        }
      }
    }
    return Stream.concat(writers.values().stream(), readers.values().stream()).toList();
  }

  private static void addUse(
      Map<ClientIdentity, ClientModel> clients,
      boolean isWriter,
      ClientIdentity identity,
      TopicModel topic,
      double rate) {
    if (rate > 0) {
      clients
          .computeIfAbsent(
              identity, _ -> new ClientModel(identity.describe(), isWriter, new LinkedHashMap<>()))
          .batchRates()
          .merge(topic, rate, Double::sum);
    }
  }

  private TopicModel buildTopic(
      TopicImage topic,
      PartitionRates rates,
      Map<Integer, PartitionMove> moves,
      Map<IntList, int[]> replicaArrays) {
    int[][] replicas = new int[topic.getPartitionCount()][];
    var model = new TopicModel(topic.getName(), replicas, rates, MoveStarts.isManual(topic));
    for (PartitionGroup group : topic.listGroups()) {
      PartitionState state = group.state();
      int[] target =
          replicaArrays.computeIfAbsent(
              IntArrayList.wrap(state.getTargetReplicas()), _ -> state.getTargetReplicas());
      boolean isSettled = MoveStarts.isSettled(state);
      double leaderLoad = 0;
      double followerLoad = 0;
      for (long mask = group.indexMask(); mask != 0; mask &= mask - 1) {
        int index = group.firstIndex() + Long.numberOfTrailingZeros(mask);
        leaderLoad += model.getCost(index, /* isLeader= */ true);
        followerLoad += model.getCost(index, /* isLeader= */ false);
        PartitionMove move = moves.get(index);
        replicas[index] = move == null ? target : move.replicas();
        if (move != null || !isSettled) {
          model.freezePartition(index);
          otherReassignmentCount += move == null && state.reassignment() != null ? 1 : 0;
        }
      }
      for (int brokerId : state.replicas()) {
        currentLoads.addTo(brokerId, brokerId == state.leaderId() ? leaderLoad : followerLoad);
      }
      if (!isSettled) {
        recordLaggingReplicas(state);
      }
    }
    return model;
  }

  private void recordLaggingReplicas(PartitionState state) {
    for (int brokerId : state.getOriginalReplicas()) {
      if (!state.isInSync(brokerId)) {
        BrokerRegistration broker = image.getBroker(brokerId);
        problemsByBrokerId.putIfAbsent(
            brokerId,
            broker != null && broker.state() == BrokerRegistration.State.ACTIVE
                ? "has replicas that are not in sync"
                : "is down");
      }
    }
  }
}
