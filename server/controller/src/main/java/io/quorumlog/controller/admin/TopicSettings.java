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
      Setting.ofInt(
          "num.partitions",
          1,
          1,
          20_000,
          "The partition count of a topic that is created without one.");

  public static final Setting<Integer> REPLICATION_FACTOR =
      Setting.ofInt(
          "default.replication.factor",
          3,
          1,
          PartitionState.MAX_REPLICA_COUNT,
          "The replication factor of a topic that is created without one.");

  public static final Setting<Integer> OFFSETS_PARTITION_COUNT =
      Setting.ofInt(
          "offsets.topic.num.partitions",
          0,
          0,
          100_000,
          "The partition count of the offsets topic, which never changes after its creation. 0 means 4 for each active broker at that time, and at least 120.");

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
          "How many brokers must be active before the offsets topic is created, so that it spreads over all of them. At least offsets.topic.replication.factor brokers are always awaited.");

  public static final Setting<Integer> CELL_SIZE =
      Setting.ofInt(
          "replica.placement.cell.size",
          PlacementConfig.DEFAULT.cellSize(),
          3,
          100_000,
          "The usual number of brokers in a cell. The replicas of a partition, and topics that share clients, are placed in one cell. A larger cell spreads a failed broker's load more widely, and makes each client talk to more brokers.");

  public static final Setting<Integer> TOPIC_LEADER_COUNT =
      Setting.ofInt(
          "replica.placement.topic.leader.count",
          PlacementConfig.DEFAULT.topicLeaderCount(),
          1,
          100_000,
          "The number of brokers that lead a topic with little traffic. Each costs every consumer of the topic a connection and its fetch requests. A topic gets more if it has over 64 partitions for each, if its cell has few topics, or once it is hot.");

  public static final Setting<Integer> PEER_COUNT =
      Setting.ofInt(
          "replica.placement.peer.count",
          PlacementConfig.DEFAULT.peerCount(),
          1,
          64,
          "The number of brokers with which each broker should share partitions. Fewer peers give larger replication batches and fewer broker sets whose loss destroys a partition; more peers share a failed broker's load more widely. Uneven racks and added brokers can exceed it.");

  public static final Setting<Integer> MAX_REQUEST_PARTITION_COUNT =
      Setting.ofInt(
          "max.partitions.per.request",
          20_000,
          1,
          1_000_000,
          "The most partitions that one metadata batch may create; more fail with POLICY_VIOLATION. Brokers split a request between topics, so this limits each topic, and a larger topic is grown in steps. Brokers apply a batch without pausing, and a much larger one can get them fenced.");

  public static final Setting<Integer> MAX_CLUSTER_PARTITION_COUNT =
      Setting.ofInt(
          "max.partitions.per.cluster",
          2_500_000,
          1,
          20_000_000,
          "The most partitions in all topics. Every node holds about 40 bytes of metadata for each. Topics beyond it fail with POLICY_VIOLATION.");

  public static final Setting<Integer> MAX_BROKER_REPLICA_COUNT =
      Setting.ofInt(
          "max.replicas.per.broker",
          PlacementConfig.DEFAULT.maxReplicaCount(),
          1,
          20_000_000,
          "The most replicas that new partitions may bring one broker to. Each needs about 2 KB of the broker's heap. Topics beyond it fail with POLICY_VIOLATION.");
  public static final Setting<Duration> REPAIR_DELAY =
      Setting.ofMillis(
          "replica.repair.delay.ms",
          1_800_000,
          0,
          "The replicas of a broker that has been down for this long are rebuilt on other brokers.");
  public static final Setting<Integer> REPAIR_MAX_DOWN_PERCENT =
      Setting.ofInt(
          "replica.repair.max.down.percent",
          10,
          0,
          100,
          "No replica is rebuilt while more than this share of the brokers, and more than one, are down and still have replicas.");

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
