package io.quorumlog.controller.leadership;

import io.quorumlog.common.PartitionId;
import io.quorumlog.controllerclient.LocalReplicas.ReplicaPosition;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.PartitionState;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the leader of a partition that has an empty ISR.
 *
 * <p>Logs are ordered by (caught-up epoch, end offset), and a log that is not behind a complete one
 * is complete. So the best of the answering replicas, candidate or not, is safe as soon as one of
 * them is complete. The rule decides when that may be assumed.
 */
public final class RecoveryRule {
  private static final Comparator<ReplicaPosition> COMPLETENESS =
      Comparator.comparingInt(ReplicaPosition::caughtUpEpoch)
          .thenComparingLong(ReplicaPosition::endOffset);

  /** What the answers so far permit. */
  public sealed interface Outcome {
    /** No election is safe. */
    record Blocked() implements Outcome {}

    /**
     * {@code leaderId} may lead.
     *
     * @param isProvisional whether a missing replica should be waited for briefly, because it would
     *     cover a further disk fault
     */
    record Electable(int leaderId, boolean isProvisional) implements Outcome {}
  }

  /** The chosen leader of a partition. */
  public record Election(PartitionId partitionId, int leaderId) {}

  private RecoveryRule() {}

  /**
   * Evaluates the answers for one leaderless partition.
   *
   * @param positions by replica index; null for a replica that has not answered
   * @param registeredMask the replicas whose brokers are registered. The others are known to be
   *     lost.
   */
  public static Outcome evaluateAnswers(
      PartitionState state, List<@Nullable ReplicaPosition> positions, int registeredMask) {
    int missingMask = registeredMask;
    int intactMask = 0;
    int leaderId = PartitionState.NO_LEADER;
    ReplicaPosition best = null;
    for (int index = 0; index < positions.size(); index++) {
      ReplicaPosition position = positions.get(index);
      if (position == null) {
        continue;
      }
      missingMask &= ~(1 << index);
      if (!position.damaged()) {
        intactMask |= 1 << index;
        // A tie goes to the earlier replica, which is the preferred one.
        if (best == null || COMPLETENESS.compare(position, best) > 0) {
          best = position;
          leaderId = state.replicas()[index];
        }
      }
    }
    // A verified ELR member needs no comparison. It is asked only because it may be rebuilding a
    // damaged log.
    int verifiedMask = intactMask & state.elrMask() & ~state.unverifiedMask();
    if (verifiedMask != 0) {
      return new Outcome.Electable(
          state.selectReplicas(verifiedMask)[0], /* isProvisional= */ false);
    }
    int candidateMask = state.elrMask() | state.unverifiedMask();
    // An ELR member is complete unless its disk was rolled back unnoticed, which only a second ELR
    // member covers: a former member may lack the same records. Without a second one, every
    // candidate must answer.
    int intactElrCount = Integer.bitCount(intactMask & state.elrMask());
    boolean isSafe =
        intactElrCount >= 2 || (intactElrCount == 1 && (missingMask & candidateMask) == 0);
    return isSafe ? new Outcome.Electable(leaderId, missingMask != 0) : new Outcome.Blocked();
  }

  /**
   * Returns the batch that makes each chosen replica the leader and only ISR member of its
   * partition.
   */
  public static List<MetadataRecord> planElections(ClusterImage image, List<Election> elections) {
    ChangeBatch batch = new ChangeBatch(image);
    for (Election election : elections) {
      PartitionState state = Objects.requireNonNull(image.getPartition(election.partitionId()));
      batch.addIsrChange(
          election.partitionId(),
          state,
          election.leaderId(),
          state.getReplicaBit(election.leaderId()));
    }
    return batch.buildRecords();
  }

  /**
   * Returns the broker with the most complete log, damaged or not. A tie goes to an undamaged log,
   * and then to the first in {@code positionsByBrokerId}, which must not be empty.
   */
  public static int selectBestSurvivor(Map<Integer, ReplicaPosition> positionsByBrokerId) {
    return Collections.max(
            positionsByBrokerId.entrySet(),
            Map.Entry.comparingByValue(COMPLETENESS.thenComparing(position -> !position.damaged())))
        .getKey();
  }
}
