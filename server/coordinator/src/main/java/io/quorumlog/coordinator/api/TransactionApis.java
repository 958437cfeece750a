package io.quorumlog.coordinator.api;

import io.quorumlog.coordinator.partition.CoordinatorShard;
import io.quorumlog.coordinator.partition.GroupRouter;
import io.quorumlog.coordinator.state.Participants;
import io.quorumlog.coordinator.state.PartitionSet;
import io.quorumlog.coordinator.state.ProducerIdentity;
import io.quorumlog.coordinator.transaction.TransactionCoordinator;
import io.quorumlog.coordinator.transaction.TransactionCoordinator.Result;
import io.quorumlog.coordinator.transaction.TransactionVerifier.Claim;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.Access;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.protocol.ResponseTables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddOffsetsToTxnResponseData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData.AddPartitionsToTxnPartitionResult;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData.AddPartitionsToTxnTopicResult;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.Errors;

/** InitProducerId with a transactional id, AddPartitionsToTxn, AddOffsetsToTxn and EndTxn. */
public final class TransactionApis {
  private static final int FIRST_VERSION_WITH_PRODUCER_FENCED = 2;
  private static final int FIRST_INIT_VERSION_WITH_PRODUCER_FENCED = 4;
  private static final int FIRST_END_VERSION_WITH_NEW_EPOCH = 5;

  private final GroupRouter router;
  private final BatchRunner batches;
  private final MetadataView metadata;
  private final OlderConnections olderConnections;
  private final long maxTimeoutMillis;

  /**
   * The valid partitions of an AddPartitionsToTxn request, and a response with the others' errors.
   */
  private record Addition(
      PartitionSet partitions, AddPartitionsToTxnResponseData response, boolean isValid) {}

  public TransactionApis(
      GroupRouter router,
      BatchRunner batches,
      MetadataView metadata,
      OlderConnections olderConnections,
      Duration maxTimeout) {
    this.olderConnections = olderConnections;
    this.router = router;
    this.batches = batches;
    this.metadata = metadata;
    maxTimeoutMillis = maxTimeout.toMillis();
  }

  public void initProducerId(InitProducerIdRequestData request, RequestContext context) {
    Consumer<Result> responder =
        context.containFailures(
            result -> {
              if (result.error() == TransactionCoordinator.SUPERSEDED_CONNECTION) {
                olderConnections.dropOrRepeatRequest(
                    context,
                    context.getClientBehavior().retriesInitProducerId(),
                    "%s may have been initialized on a newer connection than that of this InitProducerId request"
                        .formatted(request.transactionalId()),
                    () -> initProducerId(request, context));
                return;
              }
              context.sendResponse(
                  new InitProducerIdResponseData()
                      .setErrorCode(
                          encodeError(result, context, FIRST_INIT_VERSION_WITH_PRODUCER_FENCED))
                      .setProducerId(result.producer().producerId())
                      .setProducerEpoch(result.producer().epoch()));
            });
    var claimed = new ProducerIdentity(request.producerId(), request.producerEpoch());
    if ((claimed.producerId() < 0) != (claimed.epoch() < 0)) {
      responder.accept(Result.ofError(Errors.INVALID_REQUEST));
    } else if (request.transactionTimeoutMs() <= 0
        || request.transactionTimeoutMs() > maxTimeoutMillis) {
      responder.accept(Result.ofError(Errors.INVALID_TRANSACTION_TIMEOUT));
    } else {
      routeRequest(
          request.transactionalId(),
          responder,
          coordinator ->
              coordinator.initProducer(
                  request.transactionalId(),
                  request.transactionTimeoutMs(),
                  claimed.producerId() < 0 ? null : claimed,
                  context.getConnectionLiveNanos(),
                  responder));
    }
  }

  public void addPartitions(AddPartitionsToTxnRequestData request, RequestContext context) {
    Access access = context.getAccess();
    ClusterImage image = metadata.getImage();
    long entryCount =
        request.v3AndBelowTopics().stream().mapToLong(topic -> 1 + topic.partitions().size()).sum();
    batches
        .worker()
        .runSizedTask(
            context,
            entryCount,
            () -> resolvePartitions(request, access, image),
            addition -> {
              Consumer<Result> responder =
                  context.containFailures(
                      result -> {
                        short errorCode =
                            encodeError(result, context, FIRST_VERSION_WITH_PRODUCER_FENCED);
                        batches
                            .worker()
                            .sendSizedResponse(
                                context,
                                entryCount,
                                () -> fillResults(addition.response(), errorCode));
                      });
              if (addition.isValid()) {
                joinTransaction(
                    new Claim(
                        request.v3AndBelowTransactionalId(),
                        request.v3AndBelowProducerId(),
                        request.v3AndBelowProducerEpoch(),
                        /* addsParticipant= */ true),
                    Participants.ofPartitions(addition.partitions()),
                    context,
                    responder);
              } else {
                responder.accept(Result.ofError(Errors.OPERATION_NOT_ATTEMPTED));
              }
            });
  }

  public void addOffsets(AddOffsetsToTxnRequestData request, RequestContext context) {
    joinTransaction(
        new Claim(
            request.transactionalId(),
            request.producerId(),
            request.producerEpoch(),
            /* addsParticipant= */ true),
        Participants.ofGroup(request.groupId()),
        context,
        context.containFailures(
            result ->
                context.sendResponse(
                    new AddOffsetsToTxnResponseData()
                        .setErrorCode(
                            encodeError(result, context, FIRST_VERSION_WITH_PRODUCER_FENCED)))));
  }

  public void endTransaction(EndTxnRequestData request, RequestContext context) {
    boolean isRetried = context.getClientBehavior().retriesTransactionRequests();
    Consumer<Result> responder =
        context.containFailures(
            result -> {
              if (result.error() == TransactionCoordinator.SUPERSEDED_CONNECTION) {
                olderConnections.dropOrRepeatRequest(
                    context,
                    isRetried,
                    "the transaction of %s was begun on a newer connection than its EndTxn request"
                        .formatted(request.transactionalId()),
                    () -> endTransaction(request, context));
                return;
              }
              context.sendResponse(
                  new EndTxnResponseData()
                      .setErrorCode(
                          encodeError(result, context, FIRST_VERSION_WITH_PRODUCER_FENCED))
                      .setProducerId(result.producer().producerId())
                      .setProducerEpoch(result.producer().epoch()));
            });
    routeRequest(
        request.transactionalId(),
        responder,
        coordinator ->
            coordinator.endTransaction(
                request.transactionalId(),
                new ProducerIdentity(request.producerId(), request.producerEpoch()),
                request.committed(),
                context.getApiVersion() >= FIRST_END_VERSION_WITH_NEW_EPOCH,
                context.getClientBehavior().mayPrecommitTransactions(),
                isRetried ? context.getConnectionOpenNanos() : context.getConnectionLiveNanos(),
                responder));
  }

  private void joinTransaction(
      Claim claim, Participants participants, RequestContext context, Consumer<Result> responder) {
    routeRequest(
        claim.transactionalId(),
        responder,
        coordinator ->
            coordinator.joinTransaction(
                claim, participants, context.getConnectionOpenNanos(), responder));
  }

  private void routeRequest(
      String transactionalId, Consumer<Result> responder, Consumer<TransactionCoordinator> action) {
    CoordinatorShard shard = router.findShard(transactionalId);
    if (transactionalId.isEmpty()) {
      responder.accept(Result.ofError(Errors.INVALID_REQUEST));
    } else if (shard == null) {
      responder.accept(Result.ofError(router.getRoutingError(transactionalId)));
    } else {
      action.accept(shard.getTransactions());
    }
  }

  private static short encodeError(Result result, RequestContext context, int firstFencedVersion) {
    return result.error() == Errors.PRODUCER_FENCED && context.getApiVersion() < firstFencedVersion
        ? Errors.INVALID_PRODUCER_EPOCH.code()
        : result.error().code();
  }

  private static Addition resolvePartitions(
      AddPartitionsToTxnRequestData request, Access access, ClusterImage image) {
    var partitions = new PartitionSet.Builder();
    List<AddPartitionsToTxnTopicResult> topicResults = new ArrayList<>();
    boolean isValid = true;
    for (AddPartitionsToTxnTopic requested : request.v3AndBelowTopics()) {
      TopicImage topic = image.getTopic(requested.name());
      boolean isDenied =
          requested.name().equals(TopicImage.OFFSETS_TOPIC_NAME)
              || !access.isAllowedOnTopic(AclOperation.WRITE, requested.name());
      List<AddPartitionsToTxnPartitionResult> results = new ArrayList<>();
      for (int partitionIndex : new TreeSet<>(requested.partitions())) {
        Errors error = Errors.NONE;
        if (isDenied) {
          error = Errors.TOPIC_AUTHORIZATION_FAILED;
        } else if (topic == null
            || partitionIndex < 0
            || partitionIndex >= topic.getPartitionCount()) {
          error = Errors.UNKNOWN_TOPIC_OR_PARTITION;
        } else {
          partitions.addPartition(topic.getId(), partitionIndex);
        }
        isValid &= error == Errors.NONE;
        results.add(
            new AddPartitionsToTxnPartitionResult()
                .setPartitionIndex(partitionIndex)
                .setPartitionErrorCode(error.code()));
      }
      topicResults.add(createTopicResult(requested.name(), results));
    }
    return new Addition(partitions.build(), createResponse(topicResults), isValid);
  }

  /** Returns the response that gives {@code error} to all partitions of {@code request}. */
  public static AddPartitionsToTxnResponseData createErrorResponse(
      AddPartitionsToTxnRequestData request, Errors error) {
    return createResponse(
        request.v3AndBelowTopics().stream()
            .map(
                topic ->
                    createTopicResult(
                        topic.name(),
                        new TreeSet<>(topic.partitions())
                            .stream()
                                .map(
                                    partitionIndex ->
                                        new AddPartitionsToTxnPartitionResult()
                                            .setPartitionIndex(partitionIndex)
                                            .setPartitionErrorCode(error.code()))
                                .toList()))
            .toList());
  }

  private static AddPartitionsToTxnTopicResult createTopicResult(
      String topicName, List<AddPartitionsToTxnPartitionResult> results) {
    var topicResult = new AddPartitionsToTxnTopicResult().setName(topicName);
    ResponseTables.fillByIndex(
        topicResult.resultsByPartition(),
        results,
        AddPartitionsToTxnPartitionResult::partitionIndex,
        AddPartitionsToTxnPartitionResult::setPartitionIndex);
    return topicResult;
  }

  private static AddPartitionsToTxnResponseData createResponse(
      List<AddPartitionsToTxnTopicResult> topicResults) {
    var response = new AddPartitionsToTxnResponseData();
    ResponseTables.fillByName(
        response.resultsByTopicV3AndBelow(),
        topicResults,
        AddPartitionsToTxnTopicResult::name,
        AddPartitionsToTxnTopicResult::setName);
    return response;
  }

  /** Gives {@code errorCode} to the partitions that have no error of their own. */
  private static AddPartitionsToTxnResponseData fillResults(
      AddPartitionsToTxnResponseData response, short errorCode) {
    for (AddPartitionsToTxnTopicResult topic : response.resultsByTopicV3AndBelow()) {
      for (AddPartitionsToTxnPartitionResult partition : topic.resultsByPartition()) {
        if (partition.partitionErrorCode() == Errors.NONE.code()) {
          partition.setPartitionErrorCode(errorCode);
        }
      }
    }
    return response;
  }
}
