package io.quorumlog.controller;

import io.quorumlog.common.ChangeCause;
import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.controller.leadership.IsrChanges;
import io.quorumlog.controller.leadership.PartitionTracker;
import io.quorumlog.controllerclient.IsrProposal;
import io.quorumlog.controllerclient.message.ControllerRequest.ChangeIsrs;
import io.quorumlog.controllerclient.message.ControllerResponse;
import io.quorumlog.metadata.PartitionState;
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
      UUID channelId, ChangeIsrs changes, Consumer<ControllerResponse> responder) {}

  private final DecisionPipeline pipeline;
  private final PartitionTracker tracker;

  // Bounded by the leadership's limit on open requests.
  private final ArrayDeque<Request> urgentRequests = new ArrayDeque<>();
  private final ArrayDeque<Request> otherRequests = new ArrayDeque<>();

  private boolean isEntryInFlight;

  IsrProposalQueue(DecisionPipeline pipeline, PartitionTracker tracker) {
    this.pipeline = pipeline;
    this.tracker = tracker;
  }

  void addRequest(UUID channelId, ChangeIsrs changes, Consumer<ControllerResponse> responder) {
    // Without an entry in flight, both queues are empty.
    (isEntryInFlight && isUrgent(changes) ? urgentRequests : otherRequests)
        .add(new Request(channelId, changes, responder));
    decideRequests();
  }

  /**
   * Drops the undecided requests of a broker that has reconnected, and so repeats them. The copies
   * would reach the limit on open requests, beyond which all brokers retry every 20 ms.
   */
  void dropRequests(UUID channelId) {
    for (ArrayDeque<Request> requests : List.of(urgentRequests, otherRequests)) {
      List<Request> dropped =
          requests.stream().filter(request -> request.channelId.equals(channelId)).toList();
      requests.removeIf(request -> request.channelId.equals(channelId));
      dropped.forEach(request -> request.responder.accept(new ControllerResponse.Unavailable()));
    }
  }

  /** Returns whether a proposal removes an ISR member, or belongs to a partition with an ELR. */
  private boolean isUrgent(ChangeIsrs changes) {
    for (IsrProposal proposal : changes.proposals()) {
      PartitionState state = pipeline.getImage().getPartition(proposal.partitionId());
      if (state != null && (state.elrMask() != 0 || removesMember(proposal, state))) {
        return true;
      }
    }
    return false;
  }

  private static boolean removesMember(IsrProposal proposal, PartitionState state) {
    int removedMask = state.isrMask();
    for (IsrProposal.Member member : proposal.isr()) {
      removedMask &= ~state.getReplicaBit(member.brokerId());
    }
    return removedMask != 0;
  }

  private boolean hasRequests() {
    return !urgentRequests.isEmpty() || !otherRequests.isEmpty();
  }

  private void decideRequests() {
    if (isEntryInFlight || !hasRequests()) {
      return;
    }
    var changes = new IsrChanges(pipeline.getImage(), tracker::getLeaderCount);
    List<Runnable> responses = new ArrayList<>();
    int proposalCount = 0;
    while (hasRequests() && proposalCount < MAX_PROPOSAL_COUNT) {
      Request request = (urgentRequests.isEmpty() ? otherRequests : urgentRequests).remove();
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
