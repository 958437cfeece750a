package io.quorumlog.controller.balancer;

import io.quorumlog.controller.placement.BrokerLocation;
import io.quorumlog.controller.placement.ClientModel;
import io.quorumlog.controller.placement.ClusterModel;
import io.quorumlog.controller.placement.PartitionMove;
import io.quorumlog.controller.placement.PartitionRates;
import io.quorumlog.controller.placement.PlacementConfig;
import io.quorumlog.controller.placement.TopicModel;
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
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;

/** Builds the planner's model from the metadata, the measured load and the moves in progress. */
final class ModelBuilder {
  private final Map<UUID, TopicModel> topicsById = new LinkedHashMap<>();
  private final IntSet frozenBrokerIds;
  private final Int2DoubleOpenHashMap currentLoads = new Int2DoubleOpenHashMap();

  /** Freezes every partition that has a replica on one of {@code frozenBrokerIds}. */
  ModelBuilder(
      ClusterImage image, LoadHistory history, List<QueuedMove> moves, IntSet frozenBrokerIds) {
    this.frozenBrokerIds = frozenBrokerIds;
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

  ClusterModel buildModel(
      PlacementConfig config,
      List<BrokerLocation> locations,
      List<LoadReport> reports,
      List<QueuedMove> moves) {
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
      boolean isMovable =
          MoveStarts.isSettled(state) && Arrays.stream(target).noneMatch(frozenBrokerIds::contains);
      double leaderLoad = 0;
      double followerLoad = 0;
      for (long mask = group.indexMask(); mask != 0; mask &= mask - 1) {
        int index = group.firstIndex() + Long.numberOfTrailingZeros(mask);
        leaderLoad += model.getCost(index, /* isLeader= */ true);
        followerLoad += model.getCost(index, /* isLeader= */ false);
        PartitionMove move = moves.get(index);
        replicas[index] = move == null ? target : move.replicas();
        if (move != null || !isMovable) {
          model.freezePartition(index);
        }
      }
      for (int brokerId : state.replicas()) {
        currentLoads.addTo(brokerId, brokerId == state.leaderId() ? leaderLoad : followerLoad);
      }
    }
    return model;
  }
}
