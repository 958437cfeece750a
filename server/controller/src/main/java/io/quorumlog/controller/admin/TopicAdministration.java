package io.quorumlog.controller.admin;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.Uuids;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controller.AdminOperations;
import io.quorumlog.controller.Decision;
import io.quorumlog.controller.ReplicaAnswers;
import io.quorumlog.controller.balancer.MoveStarts;
import io.quorumlog.controller.balancer.QueuedMove;
import io.quorumlog.controller.leadership.HandoverRule;
import io.quorumlog.controller.liveness.NodeHeaps;
import io.quorumlog.controller.placement.PlacementHints;
import io.quorumlog.controller.placement.PlacementLoad;
import io.quorumlog.controller.placement.ReplicaCapacity;
import io.quorumlog.controller.placement.ReplicaPlacer;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataBatches;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.MetadataRecord.AddPartitions;
import io.quorumlog.metadata.MetadataRecord.CreateTopic;
import io.quorumlog.metadata.MetadataRecord.DeleteTopic;
import io.quorumlog.metadata.MetadataRecord.NewPartition;
import io.quorumlog.metadata.RecoveryState;
import io.quorumlog.metadata.TopicConfigCatalog;
import io.quorumlog.metadata.TopicDefaults;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.ClientSession;
import io.quorumlog.protocol.KafkaUuids;
import io.quorumlog.protocol.admin.AdminRequest;
import io.quorumlog.protocol.admin.AdminRequest.BrokerConfiguration;
import io.quorumlog.protocol.admin.AdminRequest.ConfigureResources;
import io.quorumlog.protocol.admin.AdminRequest.CreateTopics;
import io.quorumlog.protocol.admin.AdminRequest.DeleteTopics;
import io.quorumlog.protocol.admin.AdminRequest.GrowTopics;
import io.quorumlog.protocol.admin.AdminRequest.PartitionReassignment;
import io.quorumlog.protocol.admin.AdminRequest.ResourceConfiguration;
import io.quorumlog.protocol.admin.AdminRequest.Synchronize;
import io.quorumlog.protocol.admin.AdminRequest.TopicConfiguration;
import io.quorumlog.protocol.admin.AdminRequest.TopicCreation;
import io.quorumlog.protocol.admin.AdminRequest.TopicGrowth;
import io.quorumlog.protocol.admin.AdminResponse;
import io.quorumlog.protocol.admin.MutationQuota;
import io.quorumlog.protocol.admin.TopicResult;
import io.quorumlog.protocol.admin.TopicResult.CreatedTopic;
import io.quorumlog.protocol.load.LoadReport;
import io.quorumlog.raft.Voter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Decides topic requests. Each topic of a request succeeds or fails by itself, and those that
 * succeed form one atomic batch. A refusal is thrown as the Kafka exception that carries its error
 * code.
 */
public final class TopicAdministration implements AdminOperations {
  private static final UUID NO_TOPIC_ID = new UUID(0, 0);

  private final RandomGenerator random;
  private final ReplicaPlacer placer;
  private final PartitionAllocator.Limits limits;
  private final int defaultPartitionCount;
  private final int defaultReplicationFactor;
  private final OffsetsTopic offsetsTopic;
  private final ConfiguredTopicDefaults configuredDefaults;
  private final SecurityAdministration security;
  private final ReplicaRepair repair;
  private final HeapAdmission heapAdmission;
  private final MutationAccounts mutations;

  public TopicAdministration(
      Settings settings, RandomGenerator random, NodeHeaps heaps, LongSupplier clock) {
    mutations = new MutationAccounts(clock);
    this.random = random;
    placer = new ReplicaPlacer(TopicSettings.parsePlacement(settings));
    limits =
        new PartitionAllocator.Limits(
            settings.get(TopicSettings.MAX_REQUEST_PARTITION_COUNT),
            settings.get(TopicSettings.MAX_CLUSTER_PARTITION_COUNT),
            settings.get(TopicSettings.MAX_BROKER_REPLICA_COUNT));
    defaultPartitionCount = settings.get(TopicSettings.PARTITION_COUNT);
    defaultReplicationFactor = settings.get(TopicSettings.REPLICATION_FACTOR);
    configuredDefaults = new ConfiguredTopicDefaults(settings);
    offsetsTopic = new OffsetsTopic(settings);
    security = new SecurityAdministration(settings);
    repair = new ReplicaRepair(settings);
    heapAdmission = new HeapAdmission(heaps, placer);
  }

  @Override
  public Decision<byte[]> decideRequest(
      ClusterImage image, ReplicaAnswers answers, byte[] request) {
    AdminRequest decoded = AdminRequest.CODEC.decodeFromBytes(request);
    Decision<List<TopicResult>> decision =
        switch (decoded) {
          case Synchronize _ -> new Decision<>(List.of(), List.of());
          case AdminRequest.SetStoreLocation report ->
              new Decision<>(BrokerConfigChanges.planStoreLocation(image, report), List.of());
          case AdminRequest.CompleteRemoteDeletion report ->
              new Decision<>(RemoteStorageRules.planDeletionReport(image, report), List.of());
          case CreateTopics creation -> createTopics(image, creation);
          case GrowTopics(List<TopicGrowth> topics, boolean validateOnly, MutationQuota quota) -> {
            var allocator = new PartitionAllocator(image, placer, limits, 0);
            yield finishAllocation(
                validateOnly,
                allocator,
                decideEach(
                    topics,
                    TopicGrowth::topicId,
                    mutations.<TopicGrowth>applyQuota(
                        image,
                        quota,
                        growth ->
                            growTopic(image, getTopic(image, growth.topicId()), growth, allocator)),
                    records -> heapAdmission.findViolation(image, records)));
          }
          case ConfigureResources(List<ResourceConfiguration> resources, boolean validateOnly) ->
              discardIfValidating(
                  validateOnly,
                  decideEach(
                      resources,
                      TopicAdministration::getResourceId,
                      changes ->
                          new Decision<>(planConfiguration(image, changes), TopicResult.SUCCESS),
                      records -> heapAdmission.findViolation(image, records)));
          case AdminRequest.ReassignPartitions(
                  List<PartitionReassignment> partitions,
                  boolean pinsTopics) -> {
            ReplicaCapacity capacity = heapAdmission.createReplicaCapacity(image);
            yield decideEach(
                partitions,
                PartitionReassignment::partitionId,
                partition ->
                    ReassignmentAdministration.reassignPartition(
                        image, placer, capacity, partition, pinsTopics));
          }
          case AdminRequest.ChangeSecurity change ->
              heapAdmission.admitDecision(
                  image, security.decideChanges(image.getSecurity(), change));
          case AdminRequest.ElectLeaders election ->
              ElectionAdministration.logUncleanElections(
                  decideEach(
                      election.partitionIds(),
                      partitionId -> partitionId,
                      partitionId ->
                          ElectionAdministration.electLeader(
                              image, answers, election, partitionId)));
          case AdminRequest.UnregisterBrokers(List<Integer> brokerIds) ->
              decideEach(
                  brokerIds,
                  brokerId -> brokerId,
                  brokerId -> ElectionAdministration.unregisterBroker(image, brokerId));
          case AdminRequest.UnregisterEmptyBrokers(List<Integer> brokerIds) ->
              decideEach(
                  brokerIds,
                  brokerId -> brokerId,
                  brokerId -> ElectionAdministration.unregisterEmptyBroker(image, brokerId));
          case DeleteTopics(List<UUID> topicIds, MutationQuota quota) ->
              decideEach(
                  topicIds,
                  topicId -> topicId,
                  mutations.<UUID>applyQuota(image, quota, topicId -> deleteTopic(image, topicId)));
        };
    return new Decision<>(
        decision.records(),
        AdminResponse.CODEC.encodeToBytes(
            new AdminResponse(
                decision.response(),
                mutations.getThrottleMillis(decoded.quota(), decision.response()))));
  }

  @Override
  public List<MetadataRecord> planInitialUser(ClusterImage image) {
    return security.planInitialUser(image.getSecurity(), random);
  }

  @Override
  public List<MetadataRecord> planInternalTopics(ClusterImage image) {
    List<MetadataRecord> records = new ArrayList<>(configuredDefaults.planUpdate(image));
    records.addAll(offsetsTopic.planCreation(image, placer, random));
    return records;
  }

  @Override
  public void handleConfigReload(Settings settings) {
    configuredDefaults.handleConfigReload(settings);
  }

  @Override
  public void handleActivation(PlacementLoad committedLoad) {
    placer.replaceLoad(committedLoad);
    placer.setSilentBrokers(Set.of());
  }

  @Override
  public void setSilentBrokers(Set<Integer> brokerIds) {
    placer.setSilentBrokers(brokerIds);
  }

  @Override
  public void applyDelta(MetadataDelta delta, long nowNanos) {
    repair.applyDelta(delta, nowNanos);
  }

  @Override
  public List<MetadataRecord> planRepairs(
      ClusterImage image, IntFunction<@Nullable LoadReport> reportsByBrokerId, long nowNanos) {
    return repair.planBatch(image, placer, heapAdmission, reportsByBrokerId, nowNanos);
  }

  @Override
  public List<MetadataRecord> planMoves(ClusterImage image, List<QueuedMove> moves) {
    return MoveStarts.planBatch(image, placer, heapAdmission.createReplicaCapacity(image), moves);
  }

  @Override
  public List<MetadataRecord> planCells(ClusterImage image) {
    return placer.planCellRecords(image);
  }

  private static <T> Decision<List<TopicResult>> decideEach(
      List<T> topics, Function<T, Object> keyFunction, Function<T, Decision<TopicResult>> decider) {
    return decideEach(topics, keyFunction, decider, _ -> null);
  }

  /**
   * A message of {@code violationFinder} fails the items that have records. The others, such as the
   * retry of a creation, keep their results.
   */
  private static <T> Decision<List<TopicResult>> decideEach(
      List<T> topics,
      Function<T, Object> keyFunction,
      Function<T, Decision<TopicResult>> decider,
      Function<List<MetadataRecord>, @Nullable String> violationFinder) {
    BitSet changingIndexes = new BitSet();
    Map<Object, Long> countsByKey =
        topics.stream().collect(Collectors.groupingBy(keyFunction, Collectors.counting()));
    List<MetadataRecord> records = new ArrayList<>();
    List<TopicResult> results = new ArrayList<>();
    for (T topic : topics) {
      try {
        if (countsByKey.getOrDefault(keyFunction.apply(topic), 0L) > 1) {
          throw Errors.INVALID_REQUEST.exception(
              "%s is listed more than once.".formatted(keyFunction.apply(topic)));
        }
        Decision<TopicResult> decision = decider.apply(topic);
        records.addAll(decision.records());
        changingIndexes.set(results.size(), !decision.records().isEmpty());
        results.add(decision.response());
      } catch (ApiException e) {
        results.add(TopicResult.createFailure(e));
      }
    }
    int batchSizeBytes = MetadataBatches.encode(records).length;
    String violation =
        batchSizeBytes > Voter.MAX_ENTRY_BYTES
            ? "The request needs %d bytes of metadata, and the limit is %d: split it."
                .formatted(batchSizeBytes, Voter.MAX_ENTRY_BYTES)
            : violationFinder.apply(records);
    if (violation != null) {
      TopicResult failure = TopicResult.createFailure(Errors.POLICY_VIOLATION, violation);
      changingIndexes.stream().forEach(index -> results.set(index, failure));
      return new Decision<>(List.of(), results);
    }
    return new Decision<>(records, results);
  }

  private static Object getResourceId(ResourceConfiguration resource) {
    return switch (resource) {
      case TopicConfiguration topic -> topic.topicId();
      case BrokerConfiguration broker -> broker.brokerId();
    };
  }

  private static List<MetadataRecord> planConfiguration(
      ClusterImage image, ResourceConfiguration resource) {
    return switch (resource) {
      case TopicConfiguration topic ->
          TopicConfigChanges.planChanges(image, getTopic(image, topic.topicId()), topic);
      case BrokerConfiguration broker ->
          StopConfirmations.isConfirmation(broker)
              ? StopConfirmations.planConfirmation(image, broker)
              : BrokerConfigChanges.planChanges(image, broker);
    };
  }

  private static <T> Decision<T> discardIfValidating(boolean validateOnly, Decision<T> decision) {
    return validateOnly ? new Decision<>(List.of(), decision.response()) : decision;
  }

  private Decision<List<TopicResult>> finishAllocation(
      boolean validateOnly, PartitionAllocator allocator, Decision<List<TopicResult>> decision) {
    if (validateOnly || decision.records().isEmpty()) {
      allocator.releasePartitions();
    }
    return discardIfValidating(
        validateOnly,
        new Decision<>(allocator.addCellRecords(decision.records()), decision.response()));
  }

  private Decision<List<TopicResult>> createTopics(ClusterImage image, CreateTopics request) {
    long partitionCount =
        request.topics().stream().mapToLong(topic -> Math.max(1, topic.partitionCount())).sum();
    var allocator = new PartitionAllocator(image, placer, limits, partitionCount);
    var names = new NewTopicNames(image);
    return finishAllocation(
        request.validateOnly(),
        allocator,
        decideEach(
            request.topics(),
            TopicCreation::name,
            mutations.<TopicCreation>applyQuota(
                image,
                request.quota(),
                topic -> createTopic(image, topic, request, names, allocator)),
            records -> heapAdmission.findViolation(image, records)));
  }

  private Decision<TopicResult> createTopic(
      ClusterImage image,
      TopicCreation creation,
      CreateTopics request,
      NewTopicNames names,
      PartitionAllocator allocator) {
    TopicImage existing = image.getTopic(creation.name());
    if (existing != null && existing.getId().getMostSignificantBits() == creation.idHighBits()) {
      return new Decision<>(
          List.of(),
          describeCreation(
              existing.getId(),
              existing.getPartitionCount(),
              existing.getPartition(0).getOriginalReplicas(),
              existing.getConfig().overrides()));
    }
    names.checkName(creation.name());
    Map<String, String> overrides =
        TopicConfigChanges.applyChanges(
            TopicDefaults.extractFrom(image.getBrokerConfigs()), Map.of(), creation.configs());
    RemoteStorageRules.checkOverrides(image, /* wasEnabled= */ false, overrides);
    var hints =
        new PlacementHints(
            creation.name(),
            TopicConfigCatalog.PLACEMENT_GROUP.parseValue(overrides),
            request.principal().equals(ClientSession.ANONYMOUS_PRINCIPAL)
                ? ""
                : request.principal());
    List<NewPartition> partitions = allocatePartitions(creation, hints, allocator);
    names.addName(creation.name());
    UUID topicId =
        request.validateOnly()
            ? NO_TOPIC_ID
            : new UUID(
                creation.idHighBits(), Uuids.createRandomUuid(random).getLeastSignificantBits());
    List<MetadataRecord> records = new ArrayList<>();
    records.add(new CreateTopic(topicId, creation.name(), overrides));
    records.addAll(planPartitions(topicId, partitions, !creation.assignments().isEmpty()));
    return new Decision<>(
        records,
        describeCreation(topicId, partitions.size(), partitions.getFirst().replicas(), overrides));
  }

  private List<NewPartition> allocatePartitions(
      TopicCreation creation, PlacementHints hints, PartitionAllocator allocator) {
    boolean usesDefaultCount = creation.partitionCount() == AdminRequest.USE_DEFAULT;
    boolean usesDefaultFactor = creation.replicationFactor() == AdminRequest.USE_DEFAULT;
    if (creation.assignments().isEmpty()) {
      return allocator.placePartitions(
          hints,
          usesDefaultCount ? defaultPartitionCount : creation.partitionCount(),
          usesDefaultFactor ? defaultReplicationFactor : creation.replicationFactor());
    }
    if (!usesDefaultCount || !usesDefaultFactor) {
      throw Errors.INVALID_REQUEST.exception(
          "With a replica assignment, the number of partitions and the replication factor must be -1.");
    }
    return allocator.assignPartitions(
        creation.assignments(), creation.assignments().getFirst().length);
  }

  private static TopicResult describeCreation(
      UUID topicId, int partitionCount, int[] firstReplicas, Map<String, String> overrides) {
    return new TopicResult(
        Errors.NONE.code(),
        null,
        new CreatedTopic(topicId, partitionCount, firstReplicas.length, overrides));
  }

  private static Decision<TopicResult> growTopic(
      ClusterImage image, TopicImage topic, TopicGrowth growth, PartitionAllocator allocator) {
    OffsetsTopic.checkUnprotected(
        topic, "its partition count determines the coordinator of each group");
    if (isGrowthApplied(topic, growth)) {
      return new Decision<>(List.of(), TopicResult.SUCCESS);
    }
    int addedCount = growth.partitionCount() - topic.getPartitionCount();
    if (!growth.assignments().isEmpty() && growth.assignments().size() != addedCount) {
      throw Errors.INVALID_REPLICA_ASSIGNMENT.exception(
          "Growing from %d to %d partitions does not match the %d given assignment(s)."
              .formatted(
                  topic.getPartitionCount(), growth.partitionCount(), growth.assignments().size()));
    }
    int replicationFactor = topic.getPartition(0).getTargetReplicas().length;
    List<NewPartition> partitions =
        growth.assignments().isEmpty()
            ? allocator.placePartitions(
                new PlacementHints(topic.getName(), "", ""), addedCount, replicationFactor)
            : allocator.assignPartitions(growth.assignments(), replicationFactor);
    List<MetadataRecord> records =
        new ArrayList<>(planPartitions(topic.getId(), partitions, !growth.assignments().isEmpty()));
    if (image.getMinLeaderEpoch() > 0) {
      int leaderEpoch =
          Math.max(
              image.getMinLeaderEpoch(),
              image.getTopicDeletions().findFirstLeaderEpoch(topic.getName()));
      records.add(markFirstEpochs(topic, growth.partitionCount(), leaderEpoch));
    }
    return new Decision<>(records, TopicResult.SUCCESS);
  }

  /**
   * A broker that is down, fenced or not, may hold the log of a partition with the same index,
   * which the controllers have lost. It saves and replaces a log from before {@code leaderEpoch},
   * as after an unclean election.
   */
  private static MetadataRecord markFirstEpochs(
      TopicImage topic, int partitionCount, int leaderEpoch) {
    return new MetadataRecord.SetRecoveryStates(
        IntStream.range(topic.getPartitionCount(), partitionCount)
            .mapToObj(
                index ->
                    new RecoveryState(
                        new PartitionId(topic.getId(), index),
                        leaderEpoch,
                        /* commitBound= */ null))
            .toList());
  }

  private static List<MetadataRecord> planPartitions(
      UUID topicId, List<NewPartition> partitions, boolean isExplicit) {
    var addition = new AddPartitions(topicId, partitions);
    return isExplicit ? List.of(addition, new MetadataRecord.PinTopic(topicId)) : List.of(addition);
  }

  private static boolean isGrowthApplied(TopicImage topic, TopicGrowth growth) {
    int firstIndex = growth.partitionCount() - growth.assignments().size();
    return firstIndex > 0
        && topic.getPartitionCount() >= growth.partitionCount()
        && IntStream.range(firstIndex, growth.partitionCount())
            .allMatch(
                index ->
                    Arrays.equals(
                        topic.getPartition(index).replicas(),
                        growth.assignments().get(index - firstIndex)));
  }

  private Decision<TopicResult> deleteTopic(ClusterImage image, UUID topicId) {
    TopicImage topic = image.getTopic(topicId);
    if (topic == null) {
      return new Decision<>(List.of(), TopicResult.SUCCESS);
    }
    OffsetsTopic.checkUnprotected(topic, "it holds the committed offsets of all groups");
    placer.discountTopic(topic);
    return new Decision<>(
        List.of(
            new DeleteTopic(topic.getId()),
            new MetadataRecord.ReserveTopicName(
                topic.getName(), HandoverRule.listConditions(image, topic))),
        TopicResult.SUCCESS);
  }

  private static TopicImage getTopic(ClusterImage image, UUID topicId) {
    TopicImage topic = image.getTopic(topicId);
    if (topic == null) {
      throw Errors.UNKNOWN_TOPIC_OR_PARTITION.exception(
          "The topic with id %s has been deleted.".formatted(KafkaUuids.convertToKafka(topicId)));
    }
    return topic;
  }
}
