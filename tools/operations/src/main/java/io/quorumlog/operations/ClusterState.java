package io.quorumlog.operations;

import io.quorumlog.common.StartupException;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controller.placement.BrokerLocation;
import io.quorumlog.controller.placement.ClusterModel;
import io.quorumlog.controller.placement.PartitionRates;
import io.quorumlog.controller.placement.PlacementConfig;
import io.quorumlog.controller.placement.TopicModel;
import io.quorumlog.launcher.RequestBatches;
import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.metadata.TopicConfigCatalog;
import io.quorumlog.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.clients.admin.DescribeLogDirsOptions;
import org.apache.kafka.clients.admin.ListConfigResourcesOptions;
import org.apache.kafka.clients.admin.PartitionReassignment;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * The brokers and partitions of a cluster, read through the admin API.
 *
 * @param brokersById the registered brokers, fenced ones included
 * @param partitions sorted by topic and index
 */
public record ClusterState(NavigableMap<Integer, Node> brokersById, List<Partition> partitions) {
  private static final int MAX_RETRY_COUNT = 60;
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  /** Fails if an ACL hides a topic, because a decision on the others could lose it. */
  public static ClusterState readState(Admin admin) throws InterruptedException {
    NavigableMap<Integer, Node> brokersById = readBrokers(admin).brokersById();
    // Unlike a Metadata response, this list has every topic.
    List<String> topicNames =
        AdminCalls.getResult(
                "list the topics",
                admin
                    .listConfigResources(
                        Set.of(ConfigResource.Type.TOPIC), new ListConfigResourcesOptions())
                    .all())
            .stream()
            .map(ConfigResource::name)
            .toList();
    return new ClusterState(brokersById, readPartitions(admin, topicNames));
  }

  /**
   * Returns the partitions of those of {@code topicNames} that exist, sorted by topic and index.
   */
  static List<Partition> readPartitions(Admin admin, Collection<String> topicNames)
      throws InterruptedException {
    // Listed first, so that a reassignment which completes in between is still known by its target.
    Map<TopicPartition, PartitionReassignment> reassignments = listReassignments(admin);
    List<Partition> partitions = new ArrayList<>();
    for (List<String> batch : RequestBatches.splitItems(new TreeSet<>(topicNames))) {
      for (var topic : new TreeMap<>(admin.describeTopics(batch).topicNameValues()).entrySet()) {
        for (TopicPartitionInfo info : getPartitions(admin, topic.getKey(), topic.getValue())) {
          var id = new TopicPartition(topic.getKey(), info.partition());
          partitions.add(createPartition(id, info, reassignments.get(id)));
        }
      }
    }
    return partitions;
  }

  /** Returns a state without partitions, which is cheap to read in a large cluster. */
  static ClusterState readBrokers(Admin admin) throws InterruptedException {
    NavigableMap<Integer, Node> brokersById = new TreeMap<>();
    AdminCalls.getResult(
            "list the brokers",
            admin.describeCluster(new DescribeClusterOptions().includeFencedBrokers(true)).nodes())
        .forEach(broker -> brokersById.put(broker.id(), broker));
    return new ClusterState(brokersById, List.of());
  }

  static Map<TopicPartition, PartitionReassignment> listReassignments(Admin admin)
      throws InterruptedException {
    return AdminCalls.getResult(
        "list the reassignments", admin.listPartitionReassignments().reassignments());
  }

  /** Returns {@code min.insync.replicas} by topic name. A deleted topic is absent. */
  static Map<String, Integer> readMinIsrs(Admin admin, Collection<Partition> partitions)
      throws InterruptedException {
    List<ConfigResource> topics =
        partitions.stream()
            .map(partition -> partition.id().topic())
            .distinct()
            .map(name -> new ConfigResource(ConfigResource.Type.TOPIC, name))
            .toList();
    Map<String, Integer> minIsrs = new HashMap<>();
    for (List<ConfigResource> batch : RequestBatches.splitItems(topics)) {
      for (var topic : admin.describeConfigs(batch).values().entrySet()) {
        findTopicConfig(admin, topic.getKey(), topic.getValue())
            .ifPresent(
                config ->
                    minIsrs.put(
                        topic.getKey().name(),
                        Integer.valueOf(
                            config
                                .get(TopicConfigCatalog.MIN_IN_SYNC_REPLICAS.getName())
                                .value())));
      }
    }
    return minIsrs;
  }

  /** A cut-off broker that lacks the topic answers with a timeout, and then disconnects. */
  private static Optional<Config> findTopicConfig(
      Admin admin, ConfigResource topic, KafkaFuture<Config> firstAttempt)
      throws InterruptedException {
    String action = "describe topic " + topic.name();
    try {
      return AdminCalls.findTopicResult(action, firstAttempt);
    } catch (StartupException e) {
      if (!AdminCalls.isCausedBy(e, TimeoutException.class)) {
        throw e;
      }
    }
    return AdminCalls.findTopicResult(
        action, Objects.requireNonNull(admin.describeConfigs(List.of(topic)).values().get(topic)));
  }

  static ConfigResource getBrokerResource(int brokerId) {
    return new ConfigResource(ConfigResource.Type.BROKER, Integer.toString(brokerId));
  }

  public boolean isRunning(int brokerId) {
    Node broker = brokersById.get(brokerId);
    return broker != null && !broker.isFenced();
  }

  /**
   * Returns the targets of all partitions, in the order of {@link #partitions}. Those brokers are
   * active in it that run, are not cordoned and are not in {@code excludedIds}.
   */
  ClusterModel readModel(Admin admin, Set<Integer> excludedIds) throws InterruptedException {
    DiskUsage usage = readDiskUsage(admin, brokersById.keySet());
    List<TopicModel> topics = new ArrayList<>();
    partitions.stream()
        .collect(
            Collectors.groupingBy(
                partition -> partition.id().topic(), LinkedHashMap::new, Collectors.toList()))
        .forEach(
            (name, members) -> {
              int[][] targets =
                  members.stream()
                      .map(
                          partition ->
                              selectInitialReplicas(partition, usage, excludedIds).stream()
                                  .mapToInt(Integer::intValue)
                                  .toArray())
                      .toArray(int[][]::new);
              topics.add(
                  new TopicModel(
                      name,
                      targets,
                      PartitionRates.createIdle(
                          members.stream().mapToLong(usage::getSizeBytes).toArray()),
                      /* isPinned= */ false));
            });
    var model =
        new ClusterModel(
            PlacementConfig.DEFAULT,
            readLocations(admin, usage.getBrokerIds(), excludedIds),
            topics);
    usage.computeAvailableBytes(partitions).forEach(model::setAvailableBytes);
    return model;
  }

  /**
   * A plan starts from the target of a move in progress. A move that waits for disk space or for a
   * broker that is down is planned again from its original replicas, if the command is responsible
   * for those.
   */
  private List<Integer> selectInitialReplicas(
      Partition partition, DiskUsage usage, Set<Integer> excludedIds) {
    List<Integer> originalIds = partition.listOriginalIds();
    boolean isPlannedAgain =
        (!usage.listPausedReceiverIds(partition).isEmpty()
                || !partition.addedIds().stream()
                    .allMatch(id -> isRunning(id) || partition.isrIds().contains(id)))
            && originalIds.size() == partition.targetIds().size()
            && (excludedIds.isEmpty()
                ? originalIds.stream().allMatch(this::isRunning)
                : originalIds.stream().anyMatch(excludedIds::contains));
    return isPlannedAgain ? originalIds : partition.targetIds();
  }

  /**
   * A broker that is down cannot be asked for its cell, and one that has just been added has none
   * yet. Either receives replicas only if the cells offer no other broker.
   */
  private List<BrokerLocation> readLocations(
      Admin admin, Set<Integer> runningIds, Set<Integer> excludedIds) throws InterruptedException {
    Map<Integer, Config> configs = readBrokerConfigs(admin, runningIds);
    List<BrokerLocation> locations = new ArrayList<>();
    for (Node broker : brokersById.values()) {
      Config config = configs.get(broker.id());
      boolean isExcluded = excludedIds.contains(broker.id());
      locations.add(
          new BrokerLocation(
              broker.id(),
              Objects.requireNonNullElse(broker.rack(), ""),
              config == null ? broker.host() : getInternalHost(config),
              config == null || isExcluded
                  ? BrokerConfigs.NO_CELL
                  : Integer.parseInt(config.get(BrokerConfigs.CELL.key()).value()),
              config != null
                  && !isExcluded
                  && config.get(BrokerConfigs.CORDONED.key()).value().isEmpty()));
    }
    return locations;
  }

  /**
   * Returns those of {@code brokerIds} that run, and have too little disk space to receive a
   * replica.
   */
  Set<Integer> readFullBrokerIds(Admin admin, Set<Integer> brokerIds) throws InterruptedException {
    DiskUsage usage = readDiskUsage(admin, brokerIds);
    return brokerIds.stream().filter(usage::isFull).collect(Collectors.toSet());
  }

  /**
   * Asks those of {@code brokerIds} that run, and omits any that are fenced before they answer.
   * Each has one data directory.
   */
  DiskUsage readDiskUsage(Admin admin, Set<Integer> brokerIds) throws InterruptedException {
    Map<Integer, Config> configs = readBrokerConfigs(admin, brokerIds);
    var usage = new DiskUsage();
    BrokerCalls.callBrokers(
            admin,
            "describe the data directory of broker",
            configs.keySet(),
            (brokerId, timeoutMillis) ->
                Objects.requireNonNull(
                    admin
                        .describeLogDirs(
                            List.of(brokerId),
                            new DescribeLogDirsOptions().timeoutMs(timeoutMillis))
                        .descriptions()
                        .get(brokerId)))
        .forEach(
            (brokerId, directories) -> {
              Config config = Objects.requireNonNull(configs.get(brokerId));
              long minFreeBytes =
                  Long.parseLong(config.get(StorageSettings.MIN_FREE_BYTES.key()).value());
              directories
                  .values()
                  .forEach(directory -> usage.addBroker(brokerId, directory, minFreeBytes));
            });
    return usage;
  }

  private Map<Integer, Config> readBrokerConfigs(Admin admin, Set<Integer> brokerIds)
      throws InterruptedException {
    return BrokerCalls.callBrokers(
        admin,
        "describe broker",
        listRunningIds(brokerIds),
        (brokerId, timeoutMillis) -> {
          ConfigResource broker = getBrokerResource(brokerId);
          var options = new DescribeConfigsOptions().timeoutMs(timeoutMillis);
          return Objects.requireNonNull(
              admin.describeConfigs(List.of(broker), options).values().get(broker));
        });
  }

  private List<Integer> listRunningIds(Set<Integer> brokerIds) {
    return brokerIds.stream().filter(this::isRunning).toList();
  }

  /**
   * Identifies a broker's machine as the controllers do. Clients may reach all through one host.
   */
  private static String getInternalHost(Config config) {
    var settings =
        new Settings(
            Stream.of(NodeSettings.LISTENERS.key(), NodeSettings.ADVERTISED_LISTENERS.key())
                .collect(Collectors.toMap(key -> key, key -> config.get(key).value())));
    return NodeSettings.getAdvertisedEndpoint(settings, NodeSettings.INTERNAL_LISTENER).host();
  }

  /**
   * A broker that can neither find a topic nor confirm its metadata answers LEADER_NOT_AVAILABLE,
   * which the admin client does not retry.
   */
  private static List<TopicPartitionInfo> getPartitions(
      Admin admin, String topicName, KafkaFuture<TopicDescription> firstAttempt)
      throws InterruptedException {
    KafkaFuture<TopicDescription> attempt = firstAttempt;
    for (int retryCount = 0; ; retryCount++) {
      try {
        return AdminCalls.findTopicResult("describe topic " + topicName, attempt)
            .map(TopicDescription::partitions)
            .orElse(List.of());
      } catch (StartupException e) {
        if (retryCount == MAX_RETRY_COUNT
            || !AdminCalls.isCausedBy(e, LeaderNotAvailableException.class)) {
          throw e;
        }
      }
      Thread.sleep(RETRY_DELAY);
      attempt =
          Objects.requireNonNull(
              admin.describeTopics(List.of(topicName)).topicNameValues().get(topicName));
    }
  }

  private static Partition createPartition(
      TopicPartition id, TopicPartitionInfo info, @Nullable PartitionReassignment reassignment) {
    List<Integer> replicaIds = info.replicas().stream().map(Node::id).toList();
    boolean isMoving =
        reassignment != null && Set.copyOf(reassignment.replicas()).equals(Set.copyOf(replicaIds));
    return new Partition(
        id,
        info.leader() == null ? -1 : info.leader().id(),
        replicaIds,
        info.isr().stream().map(Node::id).toList(),
        reassignment == null
            ? replicaIds
            : reassignment.replicas().stream()
                .filter(brokerId -> !reassignment.removingReplicas().contains(brokerId))
                .toList(),
        reassignment != null && isMoving ? reassignment.addingReplicas() : List.of());
  }
}
