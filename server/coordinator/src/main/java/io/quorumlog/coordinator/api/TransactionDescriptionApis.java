package io.quorumlog.coordinator.api;

import io.quorumlog.common.PartitionId;
import io.quorumlog.coordinator.consumer.TopicPatterns;
import io.quorumlog.coordinator.partition.CoordinatorShard;
import io.quorumlog.coordinator.partition.GroupRouter;
import io.quorumlog.coordinator.state.Participants;
import io.quorumlog.coordinator.state.PartitionSet;
import io.quorumlog.coordinator.state.StoredTransaction;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.Access;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.protocol.ResponseTables;
import io.quorumlog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.InvalidRegularExpression;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData.TopicData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData.TransactionState;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;

/** DescribeTransactions and ListTransactions, from the committed state (KIP-664). */
public record TransactionDescriptionApis(
    GroupRouter router, BatchRunner batches, MetadataView metadata, EventLoop loop) {
  private static final Set<String> STATE_NAMES =
      Set.of(
          "Empty",
          "Ongoing",
          "PrepareCommit",
          "PrepareAbort",
          "CompleteCommit",
          "CompleteAbort",
          "PrepareEpochFence",
          "Dead");

  public void describeTransactions(
      DescribeTransactionsRequestData request, RequestContext context) {
    batches.<TransactionState>runForGroups(
        context,
        request.transactionalIds(),
        BatchRunner.createDescriptionOperation(
            context,
            router,
            transactionalId -> describeTransaction(transactionalId, context.getAccess()),
            state ->
                1 + state.topics().stream().mapToInt(topic -> 1 + topic.partitions().size()).sum(),
            TransactionDescriptionApis::createError),
        states -> new DescribeTransactionsResponseData().setTransactionStates(states));
  }

  public void listTransactions(ListTransactionsRequestData request, RequestContext context) {
    List<CoordinatorShard> shards = router.listShards();
    if (shards == null) {
      context.sendResponse(createListError(Errors.COORDINATOR_LOAD_IN_PROGRESS));
      return;
    }
    CoordinatorShard.confirmLeaderships(
        shards,
        context.containFailures(
            isConfirmed -> {
              if (!isConfirmed) {
                context.sendResponse(createListError(Errors.COORDINATOR_LOAD_IN_PROGRESS));
                return;
              }
              List<StoredTransaction> transactions = new ArrayList<>();
              shards.forEach(
                  shard ->
                      transactions.addAll(shard.getStore().getTransactions().listTransactions()));
              Access access = context.getAccess();
              long nowMillis = loop.getWallClockMillis();
              batches
                  .worker()
                  .sendResponse(
                      context, () -> selectTransactions(request, transactions, access, nowMillis));
            }));
  }

  private TransactionState describeTransaction(String transactionalId, Access access) {
    if (!access.isAllowedOnTransactionalId(AclOperation.DESCRIBE, transactionalId)) {
      return createError(transactionalId, Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED);
    }
    CoordinatorShard shard = router.findShard(transactionalId);
    if (shard == null) {
      return createError(transactionalId, router.getRoutingError(transactionalId));
    }
    StoredTransaction stored = shard.getStore().getTransactions().getTransaction(transactionalId);
    if (stored == null) {
      return createError(transactionalId, Errors.TRANSACTIONAL_ID_NOT_FOUND);
    }
    var state =
        new TransactionState()
            .setTransactionalId(transactionalId)
            .setTransactionState(stored.getStateName())
            .setTransactionTimeoutMs(stored.timeoutMillis())
            .setTransactionStartTimeMs(stored.startMillis())
            .setProducerId(stored.producer().producerId())
            .setProducerEpoch(stored.producer().epoch());
    ClusterImage image = metadata.getImage();
    List<TopicData> topics = new ArrayList<>();
    collectPartitions(stored.participants(), image)
        .forEachTopic(
            (topicId, indexes) -> {
              TopicImage topic = image.getTopic(topicId);
              if (topic != null && access.isVisible(ResourceType.TOPIC, topic.getName())) {
                topics.add(new TopicData().setTopic(topic.getName()).setPartitions(indexes));
              }
            });
    ResponseTables.fillByName(state.topics(), topics, TopicData::topic, TopicData::setTopic);
    return state;
  }

  /** Kafka reports a group as its offsets partition. */
  private static PartitionSet collectPartitions(Participants participants, ClusterImage image) {
    TopicImage offsetsTopic = Objects.requireNonNull(image.getTopic(TopicImage.OFFSETS_TOPIC_NAME));
    return participants
        .partitions()
        .union(
            PartitionSet.collectPartitions(
                participants.groupIds().stream()
                    .map(
                        groupId ->
                            new PartitionId(
                                offsetsTopic.getId(),
                                GroupRouter.computePartitionIndex(
                                    groupId, offsetsTopic.getPartitionCount())))));
  }

  private static ListTransactionsResponseData selectTransactions(
      ListTransactionsRequestData request,
      List<StoredTransaction> transactions,
      Access access,
      long nowMillis) {
    String regex = Objects.requireNonNullElse(request.transactionalIdPattern(), "");
    Predicate<String> idFilter;
    try {
      idFilter = regex.isEmpty() ? _ -> true : TopicPatterns.compileRegex(regex)::matches;
    } catch (InvalidRegularExpression _) {
      return createListError(Errors.INVALID_REGULAR_EXPRESSION);
    }
    Set<String> stateNames = new TreeSet<>(request.stateFilters());
    Set<Long> producerIds = new TreeSet<>(request.producerIdFilters());
    return new ListTransactionsResponseData()
        .setUnknownStateFilters(
            stateNames.stream().filter(name -> !STATE_NAMES.contains(name)).toList())
        .setTransactionStates(
            transactions.stream()
                .filter(
                    stored -> stateNames.isEmpty() || stateNames.contains(stored.getStateName()))
                .filter(
                    stored ->
                        producerIds.isEmpty()
                            || producerIds.contains(stored.producer().producerId()))
                .filter(
                    stored ->
                        request.durationFilter() < 0
                            || (stored.isOpen()
                                && nowMillis - stored.startMillis() > request.durationFilter()))
                .filter(
                    stored ->
                        access.isVisible(ResourceType.TRANSACTIONAL_ID, stored.transactionalId()))
                .filter(stored -> idFilter.test(stored.transactionalId()))
                .map(
                    stored ->
                        new ListTransactionsResponseData.TransactionState()
                            .setTransactionalId(stored.transactionalId())
                            .setProducerId(stored.producer().producerId())
                            .setTransactionState(stored.getStateName()))
                .toList());
  }

  private static TransactionState createError(String transactionalId, Errors error) {
    return new TransactionState().setTransactionalId(transactionalId).setErrorCode(error.code());
  }

  private static ListTransactionsResponseData createListError(Errors error) {
    return new ListTransactionsResponseData().setErrorCode(error.code());
  }
}
