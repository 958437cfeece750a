package io.quorumlog.replication;

import io.quorumlog.controllerclient.IsrProposal;
import io.quorumlog.runtime.PauseAwareClock;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reviews the leaders whose circumstances changed, and sends their ISR changes in one request per
 * slice of partitions.
 */
final class IsrProposer {
  private static final Logger LOG = LoggerFactory.getLogger(IsrProposer.class);

  private final ReplicationContext context;
  private final Set<LeaderState> leadersToReview = new LinkedHashSet<>();

  /** The leaders of the review in progress. */
  private final SequencedSet<LeaderState> dueLeaders = new LinkedHashSet<>();

  private boolean reviewScheduled;
  private boolean sliceScheduled;
  private long quorumReachableSinceNanos = PauseAwareClock.NEVER;

  IsrProposer(ReplicationContext context) {
    this.context = context;
  }

  /** Reviews {@code leader} when the monitor next runs, so that changes share a metadata batch. */
  void requestReview(LeaderState leader) {
    leadersToReview.add(leader);
  }

  /** Reviews {@code leader} without delay, because its partition is not writable. */
  void requestUrgentReview(LeaderState leader) {
    requestReview(leader);
    if (!reviewScheduled) {
      reviewScheduled = true;
      context.loop.execute(this::runUrgentReviews);
    }
  }

  /** Runs the urgent reviews in this task, instead of after the loop's next input. */
  void runUrgentReviews() {
    if (reviewScheduled) {
      reviewLeaders();
    }
  }

  /**
   * Returns whether the quorum has been reachable for long enough to reconnect to peers as well.
   */
  boolean isQuorumStable() {
    return context.clock.hasElapsed(
        quorumReachableSinceNanos, context.config.getSetupTimeoutNanos());
  }

  void reviewLeaders() {
    reviewScheduled = false;
    boolean quorumReachable = context.controllerSession.isQuorumReachable();
    if (quorumReachable != (quorumReachableSinceNanos != PauseAwareClock.NEVER)) {
      quorumReachableSinceNanos =
          quorumReachable ? context.clock.getNanos() : PauseAwareClock.NEVER;
      context.peers.reviewAllLeaders();
    }
    if (leadersToReview.isEmpty()) {
      return;
    }
    dueLeaders.addAll(leadersToReview);
    leadersToReview.clear();
    if (!sliceScheduled) {
      reviewSlice();
    }
  }

  /** Bounds this task, and the metadata entry that every broker then applies in one task. */
  private void reviewSlice() {
    Batch batch = new Batch();
    for (int count = 0;
        count < context.config.slicePartitionCount() && !dueLeaders.isEmpty();
        count++) {
      LeaderState leader = dueLeaders.removeFirst();
      if (!leader.isDeposed() && !leader.getIsr().reviewIsr(batch)) {
        leadersToReview.add(leader);
      }
    }
    batch.sendProposals();
    sliceScheduled = !dueLeaders.isEmpty();
    if (sliceScheduled) {
      context.loop.execute(this::reviewSlice);
    }
  }

  /** The proposals of one request. */
  final class Batch {
    private final List<IsrState> proposers = new ArrayList<>();
    private final List<IsrProposal> proposals = new ArrayList<>();
    private final Set<Integer> removedBrokerIds = new TreeSet<>();
    private int shrinkCount;
    private int handoverCount;
    private int confirmationCount;

    void addProposal(IsrState proposer, IsrProposal proposal, int removedMask, int leaderBit) {
      proposers.add(proposer);
      proposals.add(proposal);
      for (int brokerId : proposer.getState().selectReplicas(removedMask)) {
        removedBrokerIds.add(brokerId);
      }
      if ((removedMask & leaderBit) != 0) {
        handoverCount++;
        context.runtime.countEvent("replication.handover_proposed");
      } else if (removedMask != 0) {
        shrinkCount++;
        context.runtime.countEvent("replication.shrink_proposed");
      } else if (proposal.isr().size() == Integer.bitCount(proposer.getState().isrMask())) {
        confirmationCount++;
        context.runtime.countEvent("replication.confirmation_proposed");
      } else {
        context.runtime.countEvent("replication.expansion_proposed");
      }
    }

    private void sendProposals() {
      if (proposals.isEmpty()) {
        return;
      }
      LOG.info(
          "Proposing {} ISR expansions, {} confirmations, {} shrinks and {} handovers; brokers to remove: {}",
          proposals.size() - shrinkCount - handoverCount - confirmationCount,
          confirmationCount,
          shrinkCount,
          handoverCount,
          removedBrokerIds);
      context.controllerSession.proposeIsrChanges(proposals, this::handleOutcomes);
    }

    private void handleOutcomes(List<IsrProposal.Outcome> outcomes) {
      for (int index = 0; index < outcomes.size(); index++) {
        if (outcomes.get(index) == IsrProposal.Outcome.REFUSED) {
          context.runtime.countEvent("replication.proposal_refused");
          proposers.get(index).handleRefusal(proposals.get(index));
        }
      }
    }
  }
}
