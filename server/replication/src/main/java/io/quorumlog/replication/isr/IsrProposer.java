package io.quorumlog.replication.isr;

import io.quorumlog.common.NodeEvent;
import io.quorumlog.controllerclient.IsrProposal;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.replication.ConfirmationDelay;
import io.quorumlog.replication.ReplicationEnvironment;
import io.quorumlog.replication.link.Peers;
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
public final class IsrProposer {
  private static final Logger LOG = LoggerFactory.getLogger(IsrProposer.class);

  private final ReplicationEnvironment environment;
  private final Peers peers;
  private final Set<PartitionLeader> leadersToReview = new LinkedHashSet<>();

  /** The leaders of the review in progress. */
  private final SequencedSet<PartitionLeader> dueLeaders = new LinkedHashSet<>();

  private final ConfirmationDelay confirmationDelay = new ConfirmationDelay();
  private boolean areConfirmationsDelayed;
  private boolean reviewScheduled;
  private boolean sliceScheduled;
  private boolean isBarrierPending;

  /** Whether the review in progress directly follows a barrier at the controller quorum. */
  private boolean hasPassedBarrier;

  private long lastExpansionNanos = PauseAwareClock.NEVER;
  private long quorumReachableSinceNanos = PauseAwareClock.NEVER;

  public IsrProposer(ReplicationEnvironment environment, Peers peers) {
    this.peers = peers;
    this.environment = environment;
  }

  /** Called before the leaders apply {@code delta}. */
  public void applyDelta(MetadataDelta delta) {
    long nowNanos = environment.clock().getNanos();
    confirmationDelay.applyDelta(delta, nowNanos);
    areConfirmationsDelayed |= confirmationDelay.isActive(nowNanos);
  }

  /** See {@link ConfirmationDelay}. All leaders are reviewed when it ends. */
  boolean areConfirmationsDelayed() {
    return areConfirmationsDelayed;
  }

  /** Reviews {@code leader} when the monitor next runs, so that changes share a metadata batch. */
  public void requestReview(PartitionLeader leader) {
    leadersToReview.add(leader);
  }

  /** Reviews {@code leader} without delay, because writes or a later election would wait for it. */
  public void requestUrgentReview(PartitionLeader leader) {
    requestReview(leader);
    if (!reviewScheduled) {
      reviewScheduled = true;
      environment.loop().execute(this::runUrgentReviews);
    }
  }

  /** Runs the urgent reviews in this task, instead of after the loop's next input. */
  public void runUrgentReviews() {
    if (reviewScheduled) {
      reviewLeaders();
    }
  }

  /**
   * Returns whether the quorum has been reachable for long enough to reconnect to peers as well.
   */
  boolean isQuorumStable() {
    return environment
        .clock()
        .hasElapsed(quorumReachableSinceNanos, environment.config().getSetupTimeoutNanos());
  }

  /**
   * An expansion that no write needs must directly follow a barrier. Commits wait for a proposed
   * member until a controller answers, and a quorum counts as reachable for some time after it has
   * failed.
   */
  IsrRule.Expansion getExpansionState() {
    if (!isExpansionDue()) {
      return IsrRule.Expansion.NOT_DUE;
    }
    return hasPassedBarrier ? IsrRule.Expansion.ALLOWED : IsrRule.Expansion.NEEDS_BARRIER;
  }

  void startBarrier() {
    if (!isBarrierPending) {
      isBarrierPending = true;
      environment
          .session()
          .waitForCurrentMetadata(
              environment.config().maxLagNanos(),
              passed -> environment.loop().execute(() -> handleBarrier(passed)));
    }
  }

  private void handleBarrier(boolean passed) {
    isBarrierPending = false;
    if (passed && !leadersToReview.isEmpty()) {
      hasPassedBarrier = true;
      reviewLeaders();
    }
  }

  /**
   * Followers catch up one partition after another, and every broker of the cluster applies each
   * resulting entry.
   */
  private boolean isExpansionDue() {
    return lastExpansionNanos == PauseAwareClock.NEVER
        || environment
            .clock()
            .hasElapsed(lastExpansionNanos, environment.config().stallTimeoutNanos());
  }

  public void reviewLeaders() {
    reviewScheduled = false;
    boolean quorumReachable = environment.session().isQuorumReachable();
    if (quorumReachable != (quorumReachableSinceNanos != PauseAwareClock.NEVER)) {
      quorumReachableSinceNanos =
          quorumReachable ? environment.clock().getNanos() : PauseAwareClock.NEVER;
      peers.reviewAllLeaders();
    }
    if (areConfirmationsDelayed && !confirmationDelay.isActive(environment.clock().getNanos())) {
      areConfirmationsDelayed = false;
      peers.reviewAllLeaders();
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
        count < environment.config().slicePartitionCount() && !dueLeaders.isEmpty();
        count++) {
      PartitionLeader leader = dueLeaders.removeFirst();
      if (!leader.isDeposed() && !leader.getIsr().reviewIsr(batch)) {
        leadersToReview.add(leader);
      }
    }
    batch.sendProposals();
    sliceScheduled = !dueLeaders.isEmpty();
    hasPassedBarrier &= sliceScheduled;
    if (sliceScheduled) {
      environment.loop().execute(this::reviewSlice);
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
        environment.runtime().countEvent("replication.handover_proposed");
      } else if (removedMask != 0) {
        shrinkCount++;
        environment.runtime().countEvent("replication.shrink_proposed");
      } else if (proposal.isr().size() == Integer.bitCount(proposer.getState().isrMask())) {
        confirmationCount++;
        environment.runtime().countEvent("replication.confirmation_proposed");
      } else {
        environment.runtime().countEvent("replication.expansion_proposed");
      }
    }

    private void sendProposals() {
      if (proposals.isEmpty()) {
        return;
      }
      int expansionCount = proposals.size() - shrinkCount - handoverCount - confirmationCount;
      if (expansionCount > 0 && dueLeaders.isEmpty()) {
        lastExpansionNanos = environment.clock().getNanos();
      }
      LOG.info(
          handoverCount > 0
              ? NodeEvent.HANDOVER_PROPOSED.getMarker()
              : expansionCount > 0 ? NodeEvent.ISR_EXPANSION_PROPOSED.getMarker() : null,
          "Proposing {} ISR expansions, {} confirmations, {} shrinks and {} handovers; brokers to remove: {}",
          expansionCount,
          confirmationCount,
          shrinkCount,
          handoverCount,
          removedBrokerIds);
      environment.session().proposeIsrChanges(proposals, this::handleOutcomes);
    }

    private void handleOutcomes(List<IsrProposal.Outcome> outcomes) {
      for (int index = 0; index < outcomes.size(); index++) {
        if (outcomes.get(index) == IsrProposal.Outcome.REFUSED) {
          environment.runtime().countEvent("replication.proposal_refused");
          proposers.get(index).handleRefusal(proposals.get(index));
        }
      }
    }
  }
}
