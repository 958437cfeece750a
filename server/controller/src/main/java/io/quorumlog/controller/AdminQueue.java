package io.quorumlog.controller;

import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.controller.admin.StopConfirmations;
import io.quorumlog.controller.liveness.BrokerContact;
import io.quorumlog.controller.liveness.LivenessMonitor;
import io.quorumlog.controllerclient.message.ControllerRequest.Administer;
import io.quorumlog.controllerclient.message.ControllerResponse;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.protocol.admin.AdminRequest;
import io.quorumlog.protocol.admin.AdminResponse;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.MemoryBudget;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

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

  /** Ten default intervals of a broker's heartbeats. */
  private static final long RECHECK_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record QueuedRequest(Administer administer, Consumer<ControllerResponse> responder) {}

  private final EventLoop loop;
  private final DecisionPipeline pipeline;
  private final AdminOperations operations;
  private final DeletedTopicNames deletedNames;
  private final ReplicaAnswers answers;
  private final LivenessMonitor liveness;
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
      LivenessMonitor liveness,
      int capacity,
      MemoryBudget budget) {
    this.maxQueuedBytes = budget.limitBytes(MemoryBudget.Pool.CLIENT_CONNECTIONS, MAX_QUEUED_BYTES);
    this.answers = answers;
    this.liveness = liveness;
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
    AdminRequest request;
    try {
      request = AdminRequest.CODEC.decodeFromBytes(next.administer().request());
    } catch (MalformedMessageException e) {
      completeRequest(next, () -> rejectMalformed(e));
      return;
    }
    if (StopConfirmations.containsConfirmation(request)) {
      collectContacts(
          request,
          contacts ->
              completeRequest(next, () -> decideRequest(next.administer(), request, contacts)));
    } else {
      completeRequest(next, () -> decideRequest(next.administer(), request, Map.of()));
    }
  }

  /**
   * The last heartbeats may precede the stop of a broker, or of the peer that has heard it. If they
   * would refuse {@code request}, only later ones count.
   */
  private void collectContacts(
      AdminRequest request, Consumer<Map<Integer, BrokerContact>> callback) {
    Runnable collectLaterContacts =
        () ->
            liveness.collectContacts(
                contacts -> {
                  contacts.values().removeIf(contact -> contact.silenceNanos() >= RECHECK_NANOS);
                  callback.accept(contacts);
                });
    liveness.collectContacts(
        contacts -> {
          if (StopConfirmations.findRefusal(pipeline.getImage(), request, contacts) == null) {
            callback.accept(contacts);
          } else {
            loop.schedule(RECHECK_NANOS, collectLaterContacts);
          }
        });
  }

  private void completeRequest(
      QueuedRequest queued, Supplier<Decision<ControllerResponse>> decider) {
    if (pipeline.isClosed()) {
      return;
    }
    pipeline.appendRecords(deletedNames.planRelease(pipeline.getImage()));
    pipeline.submitDecision(decider.get(), queued.responder());
    drainScheduled = false;
    scheduleDrain();
  }

  /** {@code contacts} is empty unless {@code request} states that brokers are stopped. */
  private Decision<ControllerResponse> decideRequest(
      Administer administer, AdminRequest request, Map<Integer, BrokerContact> contacts) {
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
    AdminResponse refusal = StopConfirmations.findRefusal(image, request, contacts);
    if (refusal != null) {
      return new Decision<>(
          List.of(),
          new ControllerResponse.AdminResult(AdminResponse.CODEC.encodeToBytes(refusal)));
    }
    try {
      if (deletedNames.createsReservedName(image, request)) {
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
      return rejectMalformed(e);
    }
  }

  private static Decision<ControllerResponse> rejectMalformed(MalformedMessageException cause) {
    return new Decision<>(
        List.of(),
        new ControllerResponse.Rejected("malformed administrative request: " + cause.getMessage()));
  }
}
