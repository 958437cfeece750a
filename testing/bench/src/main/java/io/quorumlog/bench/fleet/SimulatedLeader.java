package io.quorumlog.bench.fleet;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controllerclient.ControllerSession;
import io.quorumlog.controllerclient.IsrProposal;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.PartitionGroup;
import io.quorumlog.metadata.PartitionList;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.replication.ConfirmationDelay;
import io.quorumlog.replication.ReplicationConfig;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Timer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Proposes the ISR changes of one simulated broker, at the times at which a real one does. Confined
 * to its main loop.
 */
final class SimulatedLeader {
  /** An active peer catches up on its topics, one after another, within this time. */
  private static final long CATCH_UP_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final SimulatedFleet fleet;
  private final EventLoop loop;
  private final int brokerId;
  private final SharedMetadataView metadata;
  private final ControllerSession session;
  private final ReplicationConfig config;
  private final ConfirmationDelay confirmationDelay = new ConfirmationDelay();

  /** The partition epoch of each partition's last proposal that was not refused. */
  private final Map<PartitionId, Integer> proposedEpochs = new HashMap<>();

  /** When each follower that some ISR lacks was first seen active, by its broker epoch. */
  private final Map<Long, Long> catchUpStartNanos = new HashMap<>();

  private @Nullable PartitionList heldPartitions;
  private List<PartitionGroup> ledGroups = List.of();
  private long nextExpansionNanos;
  private boolean isBarrierPending;
  private @Nullable Timer reviewTimer;

  /** What one review has found. */
  private static final class Review {
    final List<IsrProposal> proposals = new ArrayList<>();
    boolean hasPostponedChange;
    boolean needsBarrier;
  }

  /** The changes that a review may propose. Each includes the earlier ones. */
  private enum Scope {
    URGENT_CHANGES,
    CONFIRMATIONS,
    EXPANSIONS
  }

  SimulatedLeader(
      SimulatedFleet fleet,
      EventLoop loop,
      Settings settings,
      SharedMetadataView metadata,
      ControllerSession session) {
    this.fleet = fleet;
    this.loop = loop;
    this.metadata = metadata;
    this.session = session;
    brokerId = settings.get(NodeSettings.NODE_ID);
    config = ReplicationConfig.parseSettings(settings);
    metadata.addListener(delta -> confirmationDelay.applyDelta(delta, loop.getNanos()));
  }

  /** Proposes what writes wait for, and the other changes when the monitor would next run. */
  void reviewPartitions() {
    ClusterImage image = metadata.getImage();
    if (heldPartitions == null || metadata.hasNewReplica()) {
      heldPartitions = image.listPartitionsOfBroker(brokerId);
    }
    ledGroups =
        heldPartitions.listGroups(image).stream()
            .filter(group -> group.state().leaderId() == brokerId)
            .toList();
    reviewPartitions(Scope.URGENT_CHANGES);
  }

  private void reviewPartitions(Scope scope) {
    if (session.getBrokerEpoch() == ControllerSession.UNREGISTERED) {
      return;
    }
    ClusterImage image = metadata.getImage();
    var review = new Review();
    for (PartitionGroup group : ledGroups) {
      // The outcome of a pending proposal causes another review.
      if (!isProposed(group.getFirstId(), group.state())) {
        reviewGroup(image, group, scope, review);
      }
    }
    review.proposals.stream()
        .gather(Gatherers.windowFixed(config.slicePartitionCount()))
        .forEach(this::sendProposals);
    if (scope == Scope.EXPANSIONS) {
      nextExpansionNanos = loop.getNanos() + config.stallTimeoutNanos();
    } else if (review.needsBarrier && loop.getNanos() >= nextExpansionNanos) {
      startBarrier();
    }
    if (review.hasPostponedChange) {
      scheduleReview();
    }
  }

  private void reviewGroup(ClusterImage image, PartitionGroup group, Scope scope, Review review) {
    PartitionState state = group.state();
    int stayingMask = state.isrMask();
    int joiningMask = 0;
    for (int replicaId : state.replicas()) {
      long silenceNanos = fleet.getSilenceNanos(replicaId);
      BrokerRegistration replica = image.getBroker(replicaId);
      if (state.isInSync(replicaId)) {
        review.hasPostponedChange |= silenceNanos > 0;
        stayingMask &=
            silenceNanos > config.stallTimeoutNanos() ? ~state.getReplicaBit(replicaId) : -1;
      } else if (silenceNanos == 0
          && replica != null
          && replica.state() == BrokerRegistration.State.ACTIVE) {
        review.hasPostponedChange = true;
        joiningMask |= hasCaughtUp(replica, group.topic()) ? state.getReplicaBit(replicaId) : 0;
      }
    }
    boolean isBelowMinimum =
        state.countNodes(state.isrMask()) < group.topic().getConfig().getEffectiveMinIsr(state);
    boolean hasFormerMembers = state.getFormerMemberMask() != 0 && !isBelowMinimum;
    if (stayingMask != state.isrMask()
        || (state.elrMask() != 0 && !isBelowMinimum)
        || (joiningMask != 0 && (isBelowMinimum || scope == Scope.EXPANSIONS))) {
      addProposals(image, group, stayingMask | joiningMask, review);
    } else if (hasFormerMembers
        && scope != Scope.URGENT_CHANGES
        && !confirmationDelay.isActive(loop.getNanos())) {
      addProposals(image, group, state.isrMask(), review);
    } else {
      review.hasPostponedChange |= hasFormerMembers;
      review.needsBarrier |= joiningMask != 0;
    }
  }

  private boolean hasCaughtUp(BrokerRegistration follower, TopicImage topic) {
    long nowNanos = loop.getNanos();
    return nowNanos - catchUpStartNanos.computeIfAbsent(follower.brokerEpoch(), _ -> nowNanos)
        >= Math.floorMod(topic.getId().getLeastSignificantBits(), CATCH_UP_NANOS);
  }

  private void addProposals(ClusterImage image, PartitionGroup group, int isrMask, Review review) {
    for (PartitionId partitionId : group.listPartitionIds()) {
      PartitionState state = group.topic().getPartition(partitionId.partitionIndex());
      if (!isProposed(partitionId, state)) {
        proposedEpochs.put(partitionId, state.partitionEpoch());
        review.proposals.add(
            IsrProposal.create(
                image, partitionId, state, isrMask, _ -> SimulatedBroker.WAL_POSITION));
      }
    }
  }

  private boolean isProposed(PartitionId partitionId, PartitionState state) {
    return proposedEpochs.getOrDefault(partitionId, -1) == state.partitionEpoch();
  }

  private void sendProposals(List<IsrProposal> proposals) {
    fleet.countProposals(proposals.size());
    session.proposeIsrChanges(
        proposals,
        outcomes -> {
          for (int index = 0; index < outcomes.size(); index++) {
            if (outcomes.get(index) == IsrProposal.Outcome.REFUSED) {
              IsrProposal refused = proposals.get(index);
              proposedEpochs.remove(refused.partitionId(), refused.partitionEpoch());
              scheduleReview();
            }
          }
        });
  }

  private void startBarrier() {
    if (!isBarrierPending) {
      isBarrierPending = true;
      session.waitForCurrentMetadata(
          config.maxLagNanos(),
          hasPassed ->
              loop.execute(
                  () -> {
                    isBarrierPending = false;
                    if (hasPassed) {
                      reviewPartitions(Scope.EXPANSIONS);
                    }
                  }));
    }
  }

  /** Reviews cost a real broker nothing while its expansions wait, so those rounds are skipped. */
  private void scheduleReview() {
    if (reviewTimer == null) {
      reviewTimer =
          loop.schedule(
              Math.max(config.getMonitorIntervalNanos(), nextExpansionNanos - loop.getNanos()),
              () -> {
                reviewTimer = null;
                reviewPartitions(Scope.CONFIRMATIONS);
              });
    }
  }
}
