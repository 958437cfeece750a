package io.quorumlog.controller;

import io.quorumlog.common.ChangeCause;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.controller.leadership.IsrChanges;
import io.quorumlog.controller.liveness.LivenessMonitor;
import io.quorumlog.controllerclient.IsrGroupProposal.Outcomes;
import io.quorumlog.controllerclient.IsrProposalGrouping;
import io.quorumlog.controllerclient.message.ControllerRequest.ChangeIsrGroups;
import io.quorumlog.controllerclient.message.ControllerRequest.ChangeIsrs;
import io.quorumlog.controllerclient.message.ControllerResponse;
import io.quorumlog.metadata.ClusterImage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Decides ISR proposals in few entries: every broker fetches and applies each entry, and when a
 * rack fails or returns, nearly every leader proposes at once. The requests for which writes wait
 * have a queue of their own, and each queue has one entry in flight. Any order is safe, because
 * each proposal is a compare-and-set, and the cause of a refusal is permanent.
 */
final class IsrProposalQueue {
  /**
   * No further request joins an entry with this many groups of partitions, which bounds the time to
   * apply it.
   */
  private static final int MAX_GROUP_COUNT = 8192;

  /**
   * The same for its partitions, because a broker handles each of its own replicas. The limit is at
   * least {@link #MAX_GROUP_COUNT}.
   */
  private static final int MAX_PARTITION_COUNT_PER_BROKER = 256;

  /**
   * A request for which no write waits lingers for this long per registered broker. That bounds the
   * rate at which all brokers together apply its kind of entry, and after a fencing it keeps that
   * entry behind the releases of ELRs. See journal/grouped-isr-proposals.md.
   */
  private static final long LINGER_NANOS_PER_BROKER = TimeUnit.MICROSECONDS.toNanos(500);

  private static final long MAX_LINGER_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private record Request(
      UUID channelId,
      long arrivalNanos,
      ChangeIsrGroups changes,
      Function<List<Outcomes>, ControllerResponse> responseFactory,
      Consumer<ControllerResponse> responder) {}

  private final ControllerContext context;
  private final DecisionPipeline pipeline;
  private final RequestQueue urgentQueue = new RequestQueue(/* isUrgent= */ true);
  private final RequestQueue otherQueue = new RequestQueue(/* isUrgent= */ false);

  IsrProposalQueue(ControllerContext context, DecisionPipeline pipeline) {
    this.context = context;
    this.pipeline = pipeline;
  }

  void addRequest(UUID channelId, ChangeIsrGroups changes, Consumer<ControllerResponse> responder) {
    addRequest(channelId, changes, ControllerResponse.IsrGroupOutcomes::new, responder);
  }

  /** Adds a request of a level below 9. */
  void addRequest(UUID channelId, ChangeIsrs changes, Consumer<ControllerResponse> responder) {
    var grouping = new IsrProposalGrouping(changes.proposals());
    addRequest(
        channelId,
        new ChangeIsrGroups(
            changes.brokerId(),
            changes.brokerEpoch(),
            changes.isUrgent(pipeline.getImage()),
            grouping.buildGroupProposals()),
        outcomes -> new ControllerResponse.IsrOutcomes(grouping.listOutcomes(outcomes)),
        responder);
  }

  /** Drops the undecided requests of a broker that has reconnected, and so repeats them. */
  void dropRequests(UUID channelId) {
    urgentQueue.dropRequests(channelId);
    otherQueue.dropRequests(channelId);
  }

  private void addRequest(
      UUID channelId,
      ChangeIsrGroups changes,
      Function<List<Outcomes>, ControllerResponse> responseFactory,
      Consumer<ControllerResponse> responder) {
    RequestQueue queue = changes.isUrgent() ? urgentQueue : otherQueue;
    queue.requests.add(
        new Request(channelId, context.loop().getNanos(), changes, responseFactory, responder));
    queue.decideRequests();
    reportBacklog();
  }

  /** Tells {@link LivenessMonitor} when the oldest unanswered request has arrived. */
  private void reportBacklog() {
    context
        .liveness()
        .setOldestRequestNanos(
            Math.min(urgentQueue.getOldestArrivalNanos(), otherQueue.getOldestArrivalNanos()));
  }

  /**
   * Below level 9 a request does not state its urgency. A shrink that a fencing has superseded
   * would linger, and fill the window in which its sender's releases wait.
   */
  private long computeLingerNanos() {
    ClusterImage image = pipeline.getImage();
    return image.getFeatures().level() < FeatureLevels.GROUPS_ISR_PROPOSALS
        ? 0
        : Math.min(MAX_LINGER_NANOS, LINGER_NANOS_PER_BROKER * image.getBrokers().size());
  }

  private final class RequestQueue {
    private final boolean isUrgent;

    /** Bounded by the leadership's limit on open requests. */
    private final ArrayDeque<Request> requests = new ArrayDeque<>();

    /** Whether an entry is in flight, or the oldest request lingers. */
    private boolean isWaiting;

    /** When the oldest request of the entry in flight has arrived, or {@link Long#MAX_VALUE}. */
    private long entryArrivalNanos = Long.MAX_VALUE;

    RequestQueue(boolean isUrgent) {
      this.isUrgent = isUrgent;
    }

    long getOldestArrivalNanos() {
      return requests.isEmpty()
          ? entryArrivalNanos
          : Math.min(entryArrivalNanos, requests.element().arrivalNanos);
    }

    void dropRequests(UUID channelId) {
      List<Request> dropped =
          requests.stream().filter(request -> request.channelId.equals(channelId)).toList();
      requests.removeIf(request -> request.channelId.equals(channelId));
      dropped.forEach(request -> request.responder.accept(new ControllerResponse.Unavailable()));
    }

    void decideRequests() {
      if (isWaiting || requests.isEmpty()) {
        return;
      }
      isWaiting = true;
      long delayNanos =
          isUrgent
              ? 0
              : requests.element().arrivalNanos + computeLingerNanos() - context.loop().getNanos();
      if (delayNanos > 0) {
        context.loop().schedule(delayNanos, this::resumeDecisions);
      } else {
        submitEntry();
      }
    }

    private void resumeDecisions() {
      if (!pipeline.isClosed()) {
        isWaiting = false;
        entryArrivalNanos = Long.MAX_VALUE;
        decideRequests();
        reportBacklog();
      }
    }

    private void submitEntry() {
      var changes = new IsrChanges(pipeline.getImage(), context.tracker()::getLeaderCount);
      List<Runnable> responses = new ArrayList<>();
      entryArrivalNanos = requests.element().arrivalNanos;
      int maxPartitionCount =
          Math.max(
              MAX_GROUP_COUNT,
              MAX_PARTITION_COUNT_PER_BROKER * pipeline.getImage().getBrokers().size());
      int groupCount = 0;
      while (!requests.isEmpty()
          && groupCount < MAX_GROUP_COUNT
          && changes.getChangedPartitionCount() < maxPartitionCount) {
        Request request = requests.remove();
        List<Outcomes> outcomes = changes.decideProposals(request.changes);
        groupCount += outcomes.size();
        responses.add(() -> request.responder.accept(request.responseFactory.apply(outcomes)));
      }
      pipeline.submitDecision(
          ChangeCause.ISR_PROPOSAL,
          new Decision<>(changes.buildRecords(), new ControllerResponse.Completed()),
          result -> {
            if (!(result instanceof ControllerResponse.Completed)) {
              throw new InvariantViolationException(
                  "the entry for %d ISR requests was refused: %s"
                      .formatted(responses.size(), result));
            }
            responses.forEach(Runnable::run);
            resumeDecisions();
          });
    }
  }
}
