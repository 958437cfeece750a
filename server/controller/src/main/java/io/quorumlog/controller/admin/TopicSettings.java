package io.quorumlog.controller.admin;

import io.quorumlog.common.config.Setting;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controller.placement.PlacementConfig;
import io.quorumlog.metadata.PartitionState;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * The controller settings for new topics and for the placement of replicas. Give them the same
 * values on all controllers.
 */
public final class TopicSettings {
  public static final Setting<Integer> PARTITION_COUNT =
      Setting.ofInt("num.partitions", 1, 1, 20_000, "The default partition count of new topics.");

  public static final Setting<Integer> REPLICATION_FACTOR =
      Setting.ofInt(
          "default.replication.factor",
          3,
          1,
          PartitionState.MAX_REPLICA_COUNT,
          "The default replication factor of new topics.");

  public static final Setting<Integer> OFFSETS_PARTITION_COUNT =
      Setting.ofInt(
          "offsets.topic.num.partitions",
          0,
          0,
          100_000,
          "The offsets topic's partition count, fixed at its creation. 0 means 4 per active broker, and at least 120.");

  public static final Setting<Integer> OFFSETS_REPLICATION_FACTOR =
      Setting.ofInt(
          "offsets.topic.replication.factor",
          3,
          1,
          PartitionState.MAX_REPLICA_COUNT,
          "The replication factor of the offsets topic.");

  public static final Setting<Integer> INITIAL_BROKER_COUNT =
      Setting.ofInt(
          "cluster.initial.broker.count",
          0,
          0,
          Integer.MAX_VALUE,
          "The active brokers that the offsets topic's creation waits for, so that it spreads over all. It is at least offsets.topic.replication.factor.");

  public static final Setting<Integer> CELL_SIZE =
      Setting.ofInt(
          "replica.placement.cell.size",
          PlacementConfig.DEFAULT.cellSize(),
          3,
          100_000,
          "The usual number of brokers in a cell. A larger cell spreads a failed broker's load more widely, and makes clients talk to more brokers.");

  public static final Setting<Integer> TOPIC_LEADER_COUNT =
      Setting.ofInt(
          "replica.placement.topic.leader.count",
          PlacementConfig.DEFAULT.topicLeaderCount(),
          1,
          100_000,
          "The brokers that lead a small topic with little traffic. Each costs every consumer a connection and its fetches.");

  public static final Setting<Integer> PEER_COUNT =
      Setting.ofInt(
          "replica.placement.peer.count",
          PlacementConfig.DEFAULT.peerCount(),
          1,
          64,
          "The brokers with which each should share partitions. Fewer give larger replication batches and fewer broker sets whose loss destroys a partition; more spread a failed broker's load. Uneven racks and added brokers can exceed it.");

  public static final Setting<Integer> MAX_REQUEST_PARTITION_COUNT =
      Setting.ofInt(
          "max.partitions.per.request",
          20_000,
          1,
          1_000_000,
          "The most partitions that one step may add to a topic. Brokers apply them without pausing, and many more can get them fenced.");

  public static final Setting<Integer> MAX_CLUSTER_PARTITION_COUNT =
      Setting.ofInt(
          "max.partitions.per.cluster",
          2_500_000,
          1,
          20_000_000,
          "The most partitions in all topics. Each takes about 40 bytes on every node.");

  public static final Setting<Integer> MAX_BROKER_REPLICA_COUNT =
      Setting.ofInt(
          "max.replicas.per.broker",
          PlacementConfig.DEFAULT.maxReplicaCount(),
          1,
          20_000_000,
          "The most replicas that new partitions may bring a broker to. Each needs about 3 kB of heap.");
  public static final Setting<Duration> REPAIR_DELAY =
      Setting.ofMillis(
          "replica.repair.delay.ms",
          1_800_000,
          0,
          "The replicas of a broker that is down for this long are rebuilt elsewhere.");
  public static final Setting<Integer> REPAIR_MAX_DOWN_PERCENT =
      Setting.ofInt(
          "replica.repair.max.down.percent",
          10,
          0,
          100,
          "Nothing is rebuilt while more than this share of the brokers, and more than one, are down and hold replicas.");

  public static final List<Setting<?>> ALL =
      Stream.concat(
              ConfiguredTopicDefaults.SETTINGS.stream(),
              Stream.<Setting<?>>of(
                  REPAIR_DELAY,
                  REPAIR_MAX_DOWN_PERCENT,
                  PARTITION_COUNT,
                  REPLICATION_FACTOR,
                  OFFSETS_PARTITION_COUNT,
                  OFFSETS_REPLICATION_FACTOR,
                  INITIAL_BROKER_COUNT,
                  CELL_SIZE,
                  TOPIC_LEADER_COUNT,
                  PEER_COUNT,
                  MAX_REQUEST_PARTITION_COUNT,
                  MAX_CLUSTER_PARTITION_COUNT,
                  MAX_BROKER_REPLICA_COUNT))
          .toList();

  private TopicSettings() {}

  public static PlacementConfig parsePlacement(Settings settings) {
    return new PlacementConfig(
        settings.get(CELL_SIZE),
        settings.get(TOPIC_LEADER_COUNT),
        settings.get(PEER_COUNT),
        settings.get(MAX_BROKER_REPLICA_COUNT));
  }
}
