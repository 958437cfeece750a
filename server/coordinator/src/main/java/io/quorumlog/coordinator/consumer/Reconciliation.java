package io.quorumlog.coordinator.consumer;

import io.quorumlog.coordinator.state.ConsumerMembership.Member;
import io.quorumlog.coordinator.state.ConsumerMembership.Progress;
import io.quorumlog.coordinator.state.PartitionSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Moves one member toward its target. It first gives up partitions in its old epoch, and gains a
 * partition only after the previous owner has given it up.
 */
final class Reconciliation {
  private Reconciliation() {}

  static boolean isConverged(Member member, int groupEpoch) {
    Progress progress = member.progress();
    return progress.memberEpoch() == groupEpoch
        && progress.revoking().isEmpty()
        && progress.assigned().equals(member.target());
  }

  /**
   * A member that missed a response may repeat its previous epoch, if it holds nothing that it has
   * lost since.
   */
  static boolean isEpochValid(Progress progress, int requestEpoch, @Nullable PartitionSet owned) {
    return requestEpoch == progress.memberEpoch()
        || (requestEpoch == progress.previousEpoch()
            && owned != null
            && owned.subtract(progress.assigned()).subtract(progress.revoking()).isEmpty());
  }

  /**
   * Returns the progress of a member that is known to consume nothing, because it is joining or has
   * left for a restart.
   */
  static Progress resetProgress(Member member, int memberEpoch) {
    return new Progress(
        memberEpoch,
        0,
        Integer.MAX_VALUE,
        member.progress().assigned().intersect(member.target()),
        PartitionSet.EMPTY);
  }

  /**
   * Returns the member's progress after a heartbeat.
   *
   * @param owned the partitions that the member reports, or null if they are as in its last report
   * @param unownedSelector returns those of its partitions that no member holds
   */
  static Progress advanceProgress(
      Member member,
      int groupEpoch,
      @Nullable PartitionSet owned,
      UnaryOperator<PartitionSet> unownedSelector) {
    Progress progress = member.progress();
    boolean wasRevoking = !progress.revoking().isEmpty();
    if (isConverged(member, groupEpoch)
        || (wasRevoking && (owned == null || !progress.revoking().intersect(owned).isEmpty()))) {
      return progress;
    }
    int epoch = progress.memberEpoch();
    PartitionSet revoking = progress.assigned().subtract(member.target());
    // A member that missed the response with these partitions would never report giving them up.
    boolean startsRevocation =
        !revoking.isEmpty() && (owned == null || !revoking.intersect(owned).isEmpty());
    boolean releasesPartitions = wasRevoking || (!revoking.isEmpty() && !startsRevocation);
    int minCommitEpoch =
        releasesPartitions ? epoch + 1 : Math.min(progress.minCommitEpoch(), groupEpoch);
    if (startsRevocation) {
      return new Progress(
          epoch,
          progress.previousEpoch(),
          minCommitEpoch,
          progress.assigned().intersect(member.target()),
          revoking);
    }
    PartitionSet missing = member.target().subtract(progress.collectHeldPartitions());
    PartitionSet heldByOthers = missing.subtract(unownedSelector.apply(missing));
    PartitionSet assigned = member.target().subtract(heldByOthers);
    return new Progress(
        groupEpoch,
        epoch == groupEpoch ? progress.previousEpoch() : epoch,
        minCommitEpoch,
        assigned,
        PartitionSet.EMPTY);
  }
}
