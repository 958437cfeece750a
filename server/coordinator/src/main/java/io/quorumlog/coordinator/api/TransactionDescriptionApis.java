package io.quorumlog.coordinator.api;

import io.quorumlog.common.PartitionId;
import io.quorumlog.coordinator.partition.CoordinatorShard;
import io.quorumlog.coordinator.partition.GroupRouter;
import io.quorumlog.coordinator.state.Participants;
import io.quorumlog.coordinator.state.PartitionSet;
import io.quorumlog.coordinator.state.StoredTransaction;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.Access;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.protocol.ResponseTables;
import io.quorumlog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData.TopicData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData.TransactionState;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;

/** DescribeTransactions and ListTransactions, from the committed state (KIP-664). */
public record TransactionDescriptionApis(
    GroupRouter router,
    BatchRunner batches,
    MetadataView metadata,
    MetadataBarrier metadataBarrier,
    EventLoop loop) {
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
    // With stale metadata, a new coordinator would omit the ids that it has taken over.
    metadataBarrier.runWithCurrentMetadata(
        () -> context.runContained(() -> startListing(request, context)));
  }

  private void startListing(ListTransactionsRequestData request, RequestContext context) {
    TopicImage topic = metadata.getImage().getTopic(TopicImage.OFFSETS_TOPIC_NAME);
    List<CoordinatorShard> shards = router.listShards();
    if (topic != null
        && IntStream.range(0, topic.getPartitionCount())
            .anyMatch(index -> topic.getLeaderId(index) == PartitionState.NO_LEADER)) {
      // No broker would list that partition's ids, and find-hanging would name their transactions.
      context.sendResponse(TransactionListing.createError(Errors.COORDINATOR_NOT_AVAILABLE));
    } else if (shards == null) {
      context.sendResponse(TransactionListing.createError(Errors.COORDINATOR_LOAD_IN_PROGRESS));
    } else {
      new TransactionListing(request, context, batches, loop.getWallClockMillis())
          .listShards(shards);
    }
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

  private static TransactionState createError(String transactionalId, Errors error) {
    return new TransactionState().setTransactionalId(transactionalId).setErrorCode(error.code());
  }
}
