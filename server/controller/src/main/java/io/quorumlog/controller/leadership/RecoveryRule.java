package io.quorumlog.controller.leadership;

import io.quorumlog.common.PartitionId;
import io.quorumlog.controller.ReplicaAnswers;
import io.quorumlog.controllerclient.LocalReplicas.ReplicaPosition;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.RecoveryState;
import io.quorumlog.metadata.RecoveryState.CommitBound;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the leader of a partition that has an empty ISR. {@code spec/partition.pml} models it.
 *
 * <p>Logs are ordered by (caught-up epoch, end offset), and a log that is not behind a complete one
 * is complete. An ELR member's log is complete unless its disk was rolled back. It leads at once if
 * there is a proof that it is complete: it is verified, or it reaches the partition's commit bound.
 * Without a proof, any number of disks may have been rolled back, so every candidate must answer,
 * and the best log leads. Every log that is not behind the leader's starts in the ISR, so most
 * partitions are writable without a further commit.
 *
 * <p>Without a proof, damaged logs count too. One that reaches further may hold the last copy of
 * acknowledged records, so it leads until a follower has copied them. And no log leads that ends
 * below an offset which is known to be committed. A log whose last records no follower can copy is
 * passed over, and saves the readable ones as after an unclean election.
 */
public final class RecoveryRule {
  private static final Comparator<ReplicaPosition> COMPLETENESS =
      Comparator.comparingInt(ReplicaPosition::caughtUpEpoch)
          .thenComparingLong(ReplicaPosition::endOffset);

  /** A log with the same records may have missed an acknowledged deletion. */
  private static final Comparator<ReplicaPosition> TIE_BREAK =
      Comparator.comparing((ReplicaPosition position) -> !position.damaged())
          .thenComparingLong(ReplicaPosition::startOffset);

  private static final Comparator<ReplicaPosition> RANK = COMPLETENESS.thenComparing(TIE_BREAK);

  /** What the answers so far permit. */
  public sealed interface Outcome {
    /** The elected ISR has every acknowledged record that any intact disk holds. */
    record Electable(Election election) implements Outcome {}

    /** An active broker that is a candidate has yet to answer. */
    record AwaitsAnswers() implements Outcome {}

    /**
     * Only candidates on inactive brokers are missing.
     *
     * @param election loses nothing unless all {@code intactElrCount} undamaged ELR members that
     *     have answered were rolled back
     */
    record AwaitsBrokers(Election election, int intactElrCount) implements Outcome {}

    /**
     * No ELR member has answered with an undamaged log, or the best log lacks committed records.
     */
    record NoCompleteReplica() implements Outcome {}

    /** The ELR members that have answered may be copies, whose originals could still commit. */
    record AwaitsStoppedOriginals(SortedSet<Integer> brokerIds) implements Outcome {}
  }

  /**
   * The chosen leader and ISR of a partition.
   *
   * @param mayLackRecords whether another replica may hold acknowledged records that the leader
   *     lacks, and so must save what it discards
   * @param joinPositionsByBrokerId the WAL positions of the members from outside the ELR. The
   *     recorded ones may precede their catch-up, so that a rollback to those would go unnoticed.
   */
  public record Election(
      PartitionId partitionId,
      int leaderId,
      ReplicaPosition leaderPosition,
      int isrMask,
      boolean mayLackRecords,
      Map<Integer, Long> joinPositionsByBrokerId) {}

  private RecoveryRule() {}

  /**
   * Evaluates the answers for one leaderless partition. An unregistered candidate is not awaited,
   * but makes an election without a proof unclean. So do ELR members that are all known copies.
   */
  public static Outcome evaluateAnswers(
      ClusterImage image, PartitionId partitionId, PartitionState state, ReplicaAnswers answers) {
    Outcome outcome = compareLogs(image, partitionId, state, answers);
    if (outcome instanceof Outcome.Electable || outcome instanceof Outcome.AwaitsBrokers) {
      SortedSet<Integer> blockingIds =
          outcome instanceof Outcome.Electable(Election election) && election.mayLackRecords()
              ? HandoverRule.findBlockingBrokers(image, state)
              : HandoverRule.findStaleMembers(image, state);
      if (!blockingIds.isEmpty()) {
        return new Outcome.AwaitsStoppedOriginals(blockingIds);
      }
    }
    return outcome;
  }

  private static Outcome compareLogs(
      ClusterImage image, PartitionId partitionId, PartitionState state, ReplicaAnswers answers) {
    RecoveryState recovery = image.getRecoveryStates().getState(partitionId);
    List<ReplicaPosition> positions = new ArrayList<>(state.replicas().length);
    int candidateMask = state.getCandidateMask();
    boolean missesActiveBroker = false;
    boolean missesInactiveBroker = false;
    boolean missesUnregisteredBroker = false;
    int intactElrCount = 0;
    boolean hasOriginalDisk = false;
    int bestId = PartitionState.NO_LEADER;
    ReplicaPosition best = null;
    for (int index = 0; index < state.replicas().length; index++) {
      int brokerId = state.replicas()[index];
      boolean isInElr = (state.elrMask() & (1 << index)) != 0;
      ReplicaPosition position = answers.findPosition(partitionId, brokerId);
      if (position == null) {
        BrokerRegistration broker = image.getBroker(brokerId);
        boolean isCandidate = (candidateMask & (1 << index)) != 0;
        if (broker == null) {
          missesUnregisteredBroker |= isCandidate;
        } else if (isCandidate) {
          missesActiveBroker |= broker.state() == BrokerRegistration.State.ACTIVE;
          missesInactiveBroker |= broker.state() != BrokerRegistration.State.ACTIVE;
        }
      } else if (!isSuperseded(state, recovery, brokerId, position)) {
        positions.add(position);
        if (isInElr && !position.damaged()) {
          if (hasProof(state, recovery, brokerId, position)) {
            return new Outcome.Electable(
                createElection(
                    partitionId, state, recovery, brokerId, answers, /* mayLackRecords= */ false));
          }
          intactElrCount++;
          hasOriginalDisk |= !isKnownCopy(image, partitionId, brokerId);
        }
        // A tie goes to the earlier replica, which is the preferred one.
        if (!position.hasUnreadableTail() && (best == null || RANK.compare(position, best) > 0)) {
          best = position;
          bestId = brokerId;
        }
      }
    }
    if (missesActiveBroker) {
      return new Outcome.AwaitsAnswers();
    }
    if (intactElrCount == 0
        || best == null
        || best.endOffset() < findCommittedOffset(recovery, positions)) {
      return new Outcome.NoCompleteReplica();
    }
    boolean skipsLongerLog =
        COMPLETENESS.compare(Collections.max(positions, COMPLETENESS), best) > 0;
    Election election =
        createElection(
            partitionId,
            state,
            recovery,
            bestId,
            answers,
            skipsLongerLog || missesUnregisteredBroker || !hasOriginalDisk);
    return missesInactiveBroker
        ? new Outcome.AwaitsBrokers(election, intactElrCount)
        : new Outcome.Electable(election);
  }

  /** Returns the batch that holds {@code elections}. The other ELR members remain in the ELR. */
  public static List<MetadataRecord> planElections(ClusterImage image, List<Election> elections) {
    ChangeBatch batch = new ChangeBatch(image);
    for (Election election : elections) {
      election.joinPositionsByBrokerId().forEach(batch::raiseWalPosition);
      PartitionState state = Objects.requireNonNull(image.getPartition(election.partitionId()));
      batch.addIsrChange(election.partitionId(), state, election.leaderId(), election.isrMask());
    }
    return OperatorElections.addUncleanElections(
        image, batch.buildRecords(), elections.stream().filter(Election::mayLackRecords).toList());
  }

  /**
   * Returns the broker whose log has the most committed records, if none is known to have all. A
   * log that was being copied has an old caught-up epoch or none, so its batches' epochs count too.
   * A tie goes to the first in {@code positionsByBrokerId}, which must not be empty.
   */
  public static int selectBestReplica(
      RecoveryState recovery, Map<Integer, ReplicaPosition> positionsByBrokerId) {
    long committedOffset = findHighWatermark(recovery, positionsByBrokerId.values());
    Comparator<ReplicaPosition> order =
        Comparator.comparing((ReplicaPosition position) -> position.endOffset() >= committedOffset)
            .thenComparingInt(ReplicaPosition::getLatestEpoch)
            .thenComparingLong(ReplicaPosition::endOffset)
            .thenComparing(TIE_BREAK);
    return Collections.max(positionsByBrokerId.entrySet(), Map.Entry.comparingByValue(order))
        .getKey();
  }

  /**
   * Returns whether the log is no candidate, and belongs to a history that an unclean election or a
   * metadata recovery has ended. Its epoch then says nothing about its completeness.
   */
  private static boolean isSuperseded(
      PartitionState state, RecoveryState recovery, int brokerId, ReplicaPosition position) {
    return (state.getCandidateMask() & state.getReplicaBit(brokerId)) == 0
        && position.getLatestEpoch() < recovery.uncleanLeaderEpoch();
  }

  private static boolean isKnownCopy(ClusterImage image, PartitionId partitionId, int brokerId) {
    return image.getHandovers().hasKnownCopy(brokerId)
        || image.getRecoveryStates().getHistory(partitionId).hasReplacedDisk(brokerId);
  }

  /** Returns an offset that every complete log reaches. */
  private static long findCommittedOffset(RecoveryState recovery, List<ReplicaPosition> positions) {
    CommitBound bound = recovery.commitBound();
    return Math.max(bound == null ? 0 : bound.endOffset(), findHighWatermark(recovery, positions));
  }

  /** Leaves out the logs of a history that an unclean election has ended. */
  private static long findHighWatermark(
      RecoveryState recovery, Collection<ReplicaPosition> positions) {
    return positions.stream()
        .filter(position -> position.getLatestEpoch() >= recovery.uncleanLeaderEpoch())
        .mapToLong(ReplicaPosition::highWatermark)
        .max()
        .orElse(0);
  }

  private static Election createElection(
      PartitionId partitionId,
      PartitionState state,
      RecoveryState recovery,
      int leaderId,
      ReplicaAnswers answers,
      boolean mayLackRecords) {
    ReplicaPosition leader = Objects.requireNonNull(answers.findPosition(partitionId, leaderId));
    int isrMask = state.getReplicaBit(leaderId);
    for (int brokerId : state.replicas()) {
      ReplicaPosition position = answers.findPosition(partitionId, brokerId);
      if (position != null
          && !position.damaged()
          && !isSuperseded(state, recovery, brokerId, position)
          && RANK.compare(position, leader) >= 0) {
        isrMask |= state.getReplicaBit(brokerId);
      }
    }
    Map<Integer, Long> joinPositions = new TreeMap<>();
    for (int brokerId : state.selectReplicas(isrMask & ~state.elrMask())) {
      joinPositions.put(
          brokerId,
          Objects.requireNonNull(answers.findPosition(partitionId, brokerId)).walPosition());
    }
    return new Election(partitionId, leaderId, leader, isrMask, mayLackRecords, joinPositions);
  }

  /** Returns whether the undamaged log of an ISR or ELR member is known to be complete. */
  static boolean hasProof(
      PartitionState state, RecoveryState recovery, int brokerId, ReplicaPosition position) {
    return (state.unverifiedMask() & state.getReplicaBit(brokerId)) == 0
        || reachesBound(position, recovery.commitBound());
  }

  private static boolean reachesBound(ReplicaPosition position, @Nullable CommitBound bound) {
    return bound != null
        && (position.caughtUpEpoch() == bound.leaderEpoch()
            ? position.endOffset() >= bound.endOffset()
            : position.caughtUpEpoch() > bound.leaderEpoch());
  }
}
