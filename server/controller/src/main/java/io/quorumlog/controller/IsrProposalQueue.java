package io.quorumlog.controller;

import io.quorumlog.common.ChangeCause;
import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.controller.leadership.IsrChanges;
import io.quorumlog.controller.liveness.LivenessMonitor;
import io.quorumlog.controllerclient.message.ControllerRequest.ChangeIsrs;
import io.quorumlog.controllerclient.message.ControllerResponse;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * Decides ISR proposals with one entry in flight. The requests that arrive meanwhile share the next
 * entry: every broker fetches and applies each entry, and when a rack returns, nearly every leader
 * proposes at once. Requests for which writes wait go first. Any order is safe, because each
 * proposal is a compare-and-set, and the cause of a refusal is permanent.
 */
final class IsrProposalQueue {
  /**
   * No further request joins an entry with this many proposals, which bounds the time to apply it.
   */
  private static final int MAX_PROPOSAL_COUNT = 8192;

  private record Request(
      UUID channelId,
      long arrivalNanos,
      ChangeIsrs changes,
      Consumer<ControllerResponse> responder) {}

  private final ControllerContext context;
  private final DecisionPipeline pipeline;

  // Bounded by the leadership's limit on open requests.
  private final ArrayDeque<Request> urgentRequests = new ArrayDeque<>();
  private final ArrayDeque<Request> otherRequests = new ArrayDeque<>();

  private boolean isEntryInFlight;

  /** When the oldest request of the entry in flight has arrived, or {@link Long#MAX_VALUE}. */
  private long entryArrivalNanos = Long.MAX_VALUE;

  IsrProposalQueue(ControllerContext context, DecisionPipeline pipeline) {
    this.context = context;
    this.pipeline = pipeline;
  }

  void addRequest(UUID channelId, ChangeIsrs changes, Consumer<ControllerResponse> responder) {
    // Without an entry in flight, both queues are empty.
    (isEntryInFlight && changes.isUrgent(pipeline.getImage()) ? urgentRequests : otherRequests)
        .add(new Request(channelId, context.loop().getNanos(), changes, responder));
    decideRequests();
    reportBacklog();
  }

  /** Drops the undecided requests of a broker that has reconnected, and so repeats them. */
  void dropRequests(UUID channelId) {
    for (ArrayDeque<Request> requests : List.of(urgentRequests, otherRequests)) {
      List<Request> dropped =
          requests.stream().filter(request -> request.channelId.equals(channelId)).toList();
      requests.removeIf(request -> request.channelId.equals(channelId));
      dropped.forEach(request -> request.responder.accept(new ControllerResponse.Unavailable()));
    }
  }

  /** Tells {@link LivenessMonitor} when the oldest unanswered request has arrived. */
  private void reportBacklog() {
    long oldestNanos = entryArrivalNanos;
    for (ArrayDeque<Request> requests : List.of(urgentRequests, otherRequests)) {
      if (!requests.isEmpty()) {
        oldestNanos = Math.min(oldestNanos, requests.getFirst().arrivalNanos);
      }
    }
    context.liveness().setOldestRequestNanos(oldestNanos);
  }

  private boolean hasRequests() {
    return !urgentRequests.isEmpty() || !otherRequests.isEmpty();
  }

  private void decideRequests() {
    if (isEntryInFlight || !hasRequests()) {
      return;
    }
    var changes = new IsrChanges(pipeline.getImage(), context.tracker()::getLeaderCount);
    List<Runnable> responses = new ArrayList<>();
    int proposalCount = 0;
    while (hasRequests() && proposalCount < MAX_PROPOSAL_COUNT) {
      Request request = (urgentRequests.isEmpty() ? otherRequests : urgentRequests).remove();
      entryArrivalNanos = Math.min(entryArrivalNanos, request.arrivalNanos);
      proposalCount += request.changes.proposals().size();
      ControllerResponse response = changes.decideProposals(request.changes);
      responses.add(() -> request.responder.accept(response));
    }
    isEntryInFlight = true;
    pipeline.submitDecision(
        ChangeCause.ISR_PROPOSAL,
        new Decision<>(changes.buildRecords(), new ControllerResponse.Completed()),
        result -> {
          if (!(result instanceof ControllerResponse.Completed)) {
            throw new InvariantViolationException(
                "the entry for %d ISR requests was refused: %s"
                    .formatted(responses.size(), result));
          }
          isEntryInFlight = false;
          entryArrivalNanos = Long.MAX_VALUE;
          responses.forEach(Runnable::run);
          decideRequests();
          reportBacklog();
        });
  }
}
