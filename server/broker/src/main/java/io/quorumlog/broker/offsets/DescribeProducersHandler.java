package io.quorumlog.broker.offsets;

import io.quorumlog.broker.request.BrokerServices;
import io.quorumlog.broker.request.LeaderLookup;
import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.ApiBinding;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.protocol.ResponseWorker;
import io.quorumlog.replication.Replica;
import io.quorumlog.runtime.SliceScheduler;
import io.quorumlog.storage.ActiveProducer;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersRequestData.TopicRequest;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.DescribeProducersResponseData.PartitionResponse;
import org.apache.kafka.common.message.DescribeProducersResponseData.ProducerState;
import org.apache.kafka.common.message.DescribeProducersResponseData.TopicResponse;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Handles DescribeProducers (KIP-664) on any replica. Requests take turns, and one partition is
 * listed at a time, which bounds the memory and the disk reads.
 */
public final class DescribeProducersHandler {
  /** The heap of one partition or producer of a response, with its encoded form. */
  private static final int ENTRY_BYTES = 120;

  private final BrokerServices services;
  private final ResponseWorker worker;
  private final ArrayDeque<Description> descriptions = new ArrayDeque<>();

  public DescribeProducersHandler(BrokerServices services, ResponseWorker worker) {
    this.services = services;
    this.worker = worker;
  }

  public ApiBinding<DescribeProducersRequestData> getApiBinding() {
    return ApiBinding.of(DescribeProducersRequestData.class, 0, 0, this::handleDescribeProducers);
  }

  private void handleDescribeProducers(
      DescribeProducersRequestData request, RequestContext context) {
    descriptions.addLast(new Description(request.topics().iterator(), context));
    if (descriptions.size() == 1) {
      services.loop().execute(this::startTurn);
    }
  }

  private void startTurn() {
    Description description = descriptions.getFirst();
    if (!description.context.runContained(description::describeNextPartitions)) {
      finishTurn(true);
    }
  }

  private void finishTurn(boolean isFinished) {
    Description description = descriptions.removeFirst();
    if (!isFinished) {
      descriptions.addLast(description);
    }
    if (!descriptions.isEmpty()) {
      services.loop().execute(this::startTurn);
    }
  }

  private final class Description {
    final RequestContext context;
    private final Iterator<TopicRequest> topics;
    private final DescribeProducersResponseData response = new DescribeProducersResponseData();
    private Iterator<Integer> partitionIndexes = List.<Integer>of().iterator();
    private long entryCount;

    Description(Iterator<TopicRequest> topics, RequestContext context) {
      this.topics = topics;
      this.context = context;
    }

    /** Continues up to the next local replica, and then calls {@link #finishTurn}. */
    void describeNextPartitions() {
      int addedCount = 0;
      for (; addedCount < SliceScheduler.UNITS_PER_SLICE; addedCount++) {
        if (partitionIndexes.hasNext()) {
          var result = new PartitionResponse().setPartitionIndex(partitionIndexes.next());
          TopicResponse topic = response.topics().getLast();
          topic.partitions().add(result);
          Replica replica = findReplica(topic.name(), result);
          if (replica != null) {
            int chargedCount = addedCount + 1;
            replica.getLog().listProducers(listed -> addProducers(result, listed, chargedCount));
            return;
          }
        } else if (topics.hasNext()) {
          TopicRequest topic = topics.next();
          response.topics().add(new TopicResponse().setName(topic.name()));
          partitionIndexes = topic.partitionIndexes().iterator();
        } else {
          worker.sendSizedResponse(context, entryCount + addedCount, () -> response);
          finishTurn(true);
          return;
        }
      }
      chargeEntries(addedCount);
    }

    /** Returns null after setting the error of {@code result}. */
    private @Nullable Replica findReplica(String topicName, PartitionResponse result) {
      TopicImage topic = services.metadata().getImage().getTopic(topicName);
      if (!context.getAccess().isAllowedOnTopic(AclOperation.READ, topicName)) {
        result.setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code());
        return null;
      }
      if (topic == null || LeaderLookup.findPartition(topic, result.partitionIndex()) == null) {
        result.setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
        return null;
      }
      Replica replica =
          services.replicas().getReplica(new PartitionId(topic.getId(), result.partitionIndex()));
      if (replica == null) {
        result.setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code());
      }
      return replica;
    }

    private void addProducers(
        PartitionResponse result, @Nullable List<ActiveProducer> producers, int addedCount) {
      if (producers == null) {
        result.setErrorCode(Errors.KAFKA_STORAGE_ERROR.code());
      } else {
        result.setActiveProducers(
            producers.stream().map(DescribeProducersHandler::convertProducer).toList());
      }
      chargeEntries(addedCount + result.activeProducers().size());
    }

    private void chargeEntries(int addedCount) {
      entryCount += addedCount;
      finishTurn(!context.chargeMemory((long) addedCount * ENTRY_BYTES));
    }
  }

  private static ProducerState convertProducer(ActiveProducer producer) {
    return new ProducerState()
        .setProducerId(producer.producerId())
        .setProducerEpoch(producer.producerEpoch())
        .setLastSequence(producer.lastSequence())
        .setLastTimestamp(producer.lastTimestampMillis())
        .setCoordinatorEpoch(-1)
        .setCurrentTxnStartOffset(producer.transactionOffset());
  }
}
