package io.quorumlog.controller;

import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.controllerclient.message.ControllerRequest.Administer;
import io.quorumlog.controllerclient.message.ControllerResponse;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.protocol.admin.AdminRequest;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.MemoryBudget;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Runs administrative requests one per loop task and only while the pipeline is short, so that
 * fencing, elections and ISR changes, which are decided on arrival, overtake them. The batch of a
 * request also holds its response, so a repetition has no effect, even at a later active
 * controller.
 */
final class AdminQueue {
  private static final int MAX_PENDING_BATCH_COUNT = 32;
  private static final long MAX_PENDING_BYTES = 1024 * 1024;
  private static final int MAX_QUEUED_BYTES = 64 * 1024 * 1024;

  private record QueuedRequest(Administer administer, Consumer<ControllerResponse> responder) {}

  private final EventLoop loop;
  private final DecisionPipeline pipeline;
  private final AdminOperations operations;
  private final DeletedTopicNames deletedNames;
  private final ReplicaAnswers answers;
  private final int capacity;
  private final int maxQueuedBytes;
  private final ArrayDeque<QueuedRequest> requests = new ArrayDeque<>();
  private long queuedBytes;
  private boolean drainScheduled;

  AdminQueue(
      EventLoop loop,
      DecisionPipeline pipeline,
      AdminOperations operations,
      DeletedTopicNames deletedNames,
      ReplicaAnswers answers,
      int capacity,
      MemoryBudget budget) {
    this.maxQueuedBytes = budget.limitBytes(MemoryBudget.Pool.CLIENT_CONNECTIONS, MAX_QUEUED_BYTES);
    this.answers = answers;
    this.loop = loop;
    this.pipeline = pipeline;
    this.operations = operations;
    this.deletedNames = deletedNames;
    this.capacity = capacity;
  }

  /** Returns false if the queue is full. */
  boolean offerRequest(Administer administer, Consumer<ControllerResponse> responder) {
    if (requests.size() >= capacity || queuedBytes >= maxQueuedBytes) {
      return false;
    }
    requests.add(new QueuedRequest(administer, responder));
    queuedBytes += administer.request().length;
    scheduleDrain();
    return true;
  }

  /** Continues with the queued requests if the pipeline has capacity. */
  void scheduleDrain() {
    if (!drainScheduled
        && !requests.isEmpty()
        && pipeline.getPendingBatchCount() < MAX_PENDING_BATCH_COUNT
        && pipeline.getPendingBytes() < MAX_PENDING_BYTES) {
      drainScheduled = true;
      loop.execute(this::decideNextRequest);
    }
  }

  private void decideNextRequest() {
    if (pipeline.isClosed()) {
      return;
    }
    QueuedRequest next = requests.remove();
    queuedBytes -= next.administer().request().length;
    pipeline.appendRecords(deletedNames.planRelease(pipeline.getImage()));
    pipeline.submitDecision(decideRequest(next.administer()), next.responder());
    drainScheduled = false;
    scheduleDrain();
  }

  private Decision<ControllerResponse> decideRequest(Administer administer) {
    ClusterImage image = pipeline.getImage();
    BrokerRegistration sender = image.getBroker(administer.brokerId());
    if (sender == null || sender.brokerEpoch() != administer.brokerEpoch()) {
      // The image has dropped the completed requests of that process.
      return new Decision<>(
          List.of(),
          new ControllerResponse.Rejected(
              "brokerId=%d is not registered with brokerEpoch=%d"
                  .formatted(administer.brokerId(), administer.brokerEpoch())));
    }
    byte[] firstResponse =
        image.getCompletedRequests().findResponse(administer.brokerId(), administer.sequence());
    if (firstResponse != null) {
      return new Decision<>(List.of(), new ControllerResponse.AdminResult(firstResponse));
    }
    try {
      if (deletedNames.createsReservedName(
          image, AdminRequest.CODEC.decodeFromBytes(administer.request()))) {
        // The broker repeats the request until its timeout.
        return new Decision<>(List.of(), new ControllerResponse.Unavailable());
      }
      Decision<byte[]> decision = operations.decideRequest(image, answers, administer.request());
      List<MetadataRecord> records = new ArrayList<>(decision.records());
      if (!records.isEmpty()) {
        records.add(
            new MetadataRecord.CompleteRequest(
                administer.brokerId(),
                administer.sequence(),
                administer.firstPendingSequence(),
                decision.response()));
      }
      return new Decision<>(records, new ControllerResponse.AdminResult(decision.response()));
    } catch (MalformedMessageException e) {
      return new Decision<>(
          List.of(),
          new ControllerResponse.Rejected("malformed administrative request: " + e.getMessage()));
    }
  }
}
