package io.quorumlog.convert;

import io.quorumlog.raft.log.LogPosition;
import io.quorumlog.raft.log.QuorumState;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Versions 2 and 3 of {@code metadata/quorum-state}. */
final class QuorumStateConversions {
  static final List<FileConversion> ALL =
      List.of(
          FileConversion.fromVersion(2, StateV2.class, StateV3.class, StateV2::convertState),
          FileConversion.fromVersion(3, StateV3.class, QuorumState.class, StateV3::convertState));

  private QuorumStateConversions() {}

  private record StateV2(
      @Nullable UUID clusterId, int epoch, boolean hasLostData, boolean isWitness) {
    StateV3 convertState() {
      return new StateV3(clusterId, epoch, /* reservedEpoch= */ 0, hasLostData, isWitness);
    }
  }

  /** Elections no longer reserve epochs. */
  private record StateV3(
      @Nullable UUID clusterId,
      int epoch,
      int reservedEpoch,
      boolean hasLostData,
      boolean isWitness) {
    QuorumState convertState() {
      return new QuorumState(clusterId, epoch, LogPosition.EMPTY, hasLostData, isWitness);
    }
  }
}
