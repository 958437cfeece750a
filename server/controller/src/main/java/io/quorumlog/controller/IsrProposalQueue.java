package io.quorumlog.controller;

import io.quorumlog.common.ChangeCause;
import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.controller.leadership.IsrChanges;
import io.quorumlog.controller.leadership.PartitionTracker;
import io.quorumlog.controllerclient.message.ControllerRequest.ChangeIsrs;
import io.quorumlog.controllerclient.message.ControllerResponse;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Decides ISR proposals in order, with one entry in flight. The requests that arrive meanwhile
 * share the next entry: every broker fetches and applies each entry, and when a rack returns,
 * nearly every leader proposes at once.
 */
final class IsrProposalQueue {
  /**
   * No further request joins an entry with this many proposals, which bounds the time to apply it.
   */
  private static final int MAX_PROPOSAL_COUNT = 8192;

  private record Request(ChangeIsrs changes, Consumer<ControllerResponse> responder) {}

  private final DecisionPipeline pipeline;
  private final PartitionTracker tracker;

  /** Bounded by the leadership's limit on open requests. */
  private final ArrayDeque<Request> requests = new ArrayDeque<>();

  private boolean isEntryInFlight;

  IsrProposalQueue(DecisionPipeline pipeline, PartitionTracker tracker) {
    this.pipeline = pipeline;
    this.tracker = tracker;
  }

  void addRequest(ChangeIsrs changes, Consumer<ControllerResponse> responder) {
    requests.add(new Request(changes, responder));
    decideRequests();
  }

  private void decideRequests() {
    if (isEntryInFlight || requests.isEmpty()) {
      return;
    }
    var changes = new IsrChanges(pipeline.getImage(), tracker::getLeaderCount);
    List<Runnable> responses = new ArrayList<>();
    int proposalCount = 0;
    while (!requests.isEmpty() && proposalCount < MAX_PROPOSAL_COUNT) {
      Request request = requests.remove();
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
          responses.forEach(Runnable::run);
          decideRequests();
        });
  }
}
