package io.quorumlog.controller.placement;

import io.quorumlog.metadata.BrokerConfigs;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The brokers and topics on which a {@link MovePlanner} works. Each move updates the loads. */
public final class ClusterModel {
  /** A move leaves at least this part of a broker's space for records free. */
  private static final double MIN_FREE_DISK_SHARE = 0.25;

  final PlacementConfig config;
  final List<BrokerLocation> locations;
  final List<TopicModel> topics;

  /** The brokers that may receive replicas, by id. */
  final List<BrokerModel> activeBrokers;

  private final Int2ObjectMap<BrokerModel> brokersById = new Int2ObjectOpenHashMap<>();
  private @Nullable Copysets copysets;

  public ClusterModel(
      PlacementConfig config, List<BrokerLocation> locations, List<TopicModel> topics) {
    this.config = config;
    this.locations = locations;
    this.topics = topics;
    Map<String, BrokerModel.Host> hosts = new HashMap<>();
    for (BrokerLocation location : locations) {
      BrokerModel.Host host = hosts.computeIfAbsent(location.host(), _ -> new BrokerModel.Host());
      host.brokerCount++;
      brokersById.put(location.brokerId(), new BrokerModel(location, host));
    }
    activeBrokers =
        locations.stream()
            .filter(BrokerLocation::active)
            .map(location -> getBroker(location.brokerId()))
            .toList();
    for (TopicModel topic : topics) {
      for (int index = 0; index < topic.replicas.length; index++) {
        topic.initialReplicas[index] = topic.replicas[index];
        countPartition(topic, index, 1);
      }
    }
  }

  /**
   * Limits the copies to {@code brokerId}, whose disk has {@code freeBytes} left before its
   * backlog.
   */
  public void setFreeBytes(int brokerId, long freeBytes) {
    BrokerModel broker = getBroker(brokerId);
    broker.availableBytes =
        freeBytes
            - broker.backlogBytes
            - (long) (MIN_FREE_DISK_SHARE * ((double) freeBytes + broker.storedBytes));
  }

  /** Gives {@code brokerId} no new replica. Unlike an inactive broker, it keeps its share. */
  public void refuseCopies(int brokerId) {
    setAvailableBytes(brokerId, -1);
  }

  /** Limits the total size of the partitions that a plan copies to {@code brokerId}. */
  public void setAvailableBytes(int brokerId, long availableBytes) {
    getBroker(brokerId).availableBytes = availableBytes;
  }

  public void limitReplicaCounts(ReplicaCapacity capacity) {
    activeBrokers.forEach(broker -> broker.maxReplicaCount = capacity.getMaxCount(broker.getId()));
  }

  /** Makes the next move derive the copysets from the current assignments. */
  void resetCopysets() {
    copysets = null;
  }

  /** Returns the space of a plan for all partitions, in the order of {@link #listAssignments}. */
  CopySpace createCopySpace() {
    return createCopySpace(IntUnaryOperator.identity());
  }

  /**
   * {@code toModelIndex} maps a partition's index in the plan to that in {@link #listAssignments}.
   */
  CopySpace createCopySpace(IntUnaryOperator toModelIndex) {
    long[] sizeBytes = listPartitionSizes();
    return new CopySpace() {
      @Override
      public long getSizeBytes(int partitionIndex) {
        return sizeBytes[toModelIndex.applyAsInt(partitionIndex)];
      }

      @Override
      public long getAvailableBytes(int brokerId) {
        return getBroker(brokerId).availableBytes;
      }

      @Override
      public long getMaxPartitionBytes(int brokerId) {
        return getBroker(brokerId).maxPartitionBytes;
      }
    };
  }

  /** Returns the bytes of all partitions, in the order of {@link #listAssignments}. */
  long[] listPartitionSizes() {
    return topics.stream()
        .flatMapToLong(topic -> Arrays.stream(topic.traffic.sizeBytes(), 0, topic.replicas.length))
        .toArray();
  }

  /** Sets the CPU time that a load takes on each machine, as a multiple of the usual time. */
  public void setCostFactors(Map<String, Double> factorsByHost) {
    activeBrokers.forEach(
        broker -> broker.host.costFactor = factorsByHost.getOrDefault(broker.location.host(), 1.0));
  }

  /** Counts {@code move}, whose replicas the model already has, as not yet copied. */
  public void addBacklog(PartitionMove move) {
    for (int brokerId : move.listReceiverIds()) {
      getBroker(brokerId).backlogBytes += move.getChargedBytes();
    }
  }

  /** Returns the load that a broker on a usual machine leads if all lead as much as they can. */
  double computeMeanLeaderLoad() {
    return topics.stream().mapToDouble(topic -> topic.leaderLoad).sum() / sumCapacities();
  }

  /** Like {@link #computeMeanLeaderLoad}, with the load of followers. */
  double computeMeanLoad() {
    return activeBrokers.stream().mapToDouble(broker -> broker.load).sum() / sumCapacities();
  }

  private double sumCapacities() {
    return Math.max(
        1, activeBrokers.stream().mapToDouble(broker -> 1 / broker.host.costFactor).sum());
  }

  /** Returns the replicas of all partitions, topic by topic. */
  public List<int[]> listAssignments() {
    return topics.stream().flatMap(topic -> Arrays.stream(topic.replicas)).toList();
  }

  /**
   * Replaces the replicas of all partitions, in the order of {@link #listAssignments}. A partition
   * that does not fit on its new brokers gets its initial replicas.
   */
  void setAssignments(List<int[]> assignments) {
    for (TopicModel topic : topics) {
      for (int index = 0; index < topic.replicas.length; index++) {
        setReplicas(topic, index, topic.initialReplicas[index]);
      }
    }
    Iterator<int[]> next = assignments.iterator();
    for (TopicModel topic : topics) {
      for (int index = 0; index < topic.replicas.length; index++) {
        int[] replicas = next.next();
        if (hasSpace(topic, index, replicas)) {
          setReplicas(topic, index, replicas);
        }
      }
    }
    copysets = null;
  }

  private boolean hasSpace(TopicModel topic, int partitionIndex, int[] replicas) {
    return Arrays.stream(replicas)
        .filter(brokerId -> topic.needsCopy(partitionIndex, brokerId))
        .allMatch(
            brokerId ->
                getBroker(brokerId).availableBytes >= topic.traffic.sizeBytes()[partitionIndex]);
  }

  void setReplicas(TopicModel topic, int partitionIndex, int[] replicas) {
    countPartition(topic, partitionIndex, -1);
    topic.replicas[partitionIndex] = replicas;
    countPartition(topic, partitionIndex, 1);
  }

  /** A broker that has replicas but no registration is inactive and in no cell. */
  BrokerModel getBroker(int brokerId) {
    BrokerModel broker = brokersById.get(brokerId);
    if (broker == null) {
      broker =
          new BrokerModel(
              new BrokerLocation(brokerId, "", "", BrokerConfigs.NO_CELL, false),
              new BrokerModel.Host());
      brokersById.put(brokerId, broker);
    }
    return broker;
  }

  /** Returns the copysets of the active brokers. Only a plan that copies replicas needs them. */
  Copysets getCopysets() {
    if (copysets == null) {
      copysets =
          new Copysets(
              activeBrokers.stream().map(broker -> broker.location).toList(),
              config.peerCount(),
              PlacementLoad.countPartitions(listAssignments()));
    }
    return copysets;
  }

  private void countPartition(TopicModel topic, int partitionIndex, int sign) {
    int[] replicas = topic.replicas[partitionIndex];
    long sizeBytes = topic.traffic.sizeBytes()[partitionIndex];
    for (int rank = 0; rank < replicas.length; rank++) {
      BrokerModel broker = getBroker(replicas[rank]);
      double cost = sign * topic.getCost(partitionIndex, rank == 0);
      broker.load += cost;
      broker.host.load += cost;
      broker.leaderLoad += rank == 0 ? cost : 0;
      broker.leaderCount += rank == 0 ? sign : 0;
      broker.replicaCount += sign;
      broker.storedBytes += sign * sizeBytes;
      // Moves run in any order, so a copy must not depend on the space that another move frees.
      if (topic.needsCopy(partitionIndex, replicas[rank])) {
        broker.availableBytes -= sign * sizeBytes;
      }
    }
  }
}
