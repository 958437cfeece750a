package io.quorumlog.controller.leadership;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.controllerclient.EndedIncarnation;
import io.quorumlog.controllerclient.message.ControllerRequest.Register;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.RecoveryHistory.ReplacedDisk;
import io.quorumlog.runtime.DiskFingerprint;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Whether a restarted broker's disk still holds what its previous process acknowledged. */
sealed interface DiskCheck {
  /** The WAL reaches the final position of the previous process. */
  record Verified() implements DiskCheck {}

  /** The final position is unknown, so the disk may be an older copy of itself. */
  record Unverified() implements DiskCheck {}

  /** Like {@link Unverified}, on a known copy of the previous process's disk. */
  record Copied() implements DiskCheck {}

  /**
   * The disk is empty, or lacks data that was synced.
   *
   * @param syncedWalPosition the position that the previous process's disk is known to reach
   */
  record RolledBack(long syncedWalPosition, String reason) implements DiskCheck {}

  /** Compares {@code request} with the registration that it replaces. */
  static DiskCheck checkDisk(ClusterImage image, BrokerRegistration previous, Register request) {
    // The WAL positions of two directories are not comparable once both have been written.
    if (previous.directoryId().equals(request.directoryId())
        && !previous.incarnationId().equals(BrokerRegistration.UNKNOWN_INCARNATION_ID)
        && hasRunOnOtherCopy(image, previous, request)) {
      return new RolledBack(
          previous.walPosition(),
          "its last registered process ran on another copy of its directory");
    }
    DiskCheck check = checkDisk(ReplacedDisk.fromRegistration(previous), request);
    return check instanceof Copied && image.getFeatures().level() < FeatureLevels.DISK_FINGERPRINTS
        ? new Unverified()
        : check;
  }

  /**
   * A history that lacks the process of {@code previous} decides, unless it may have lost that
   * entry. The disk must then have the same address and fingerprint. See {@code
   * spec/returned-disk.pml}.
   */
  private static boolean hasRunOnOtherCopy(
      ClusterImage image, BrokerRegistration previous, Register request) {
    int previousMaxLevel = image.getFeatures().getBrokerRange(request.brokerId()).maxLevel();
    if (previousMaxLevel < FeatureLevels.MIN_SUPPORTED
        || (!request.predecessors().isEmpty() && !isOtherCopy(previous, request))) {
      return false;
    }
    boolean mayHaveLostEntry =
        request.predecessors().isEmpty()
            || (previousMaxLevel < FeatureLevels.DISK_FINGERPRINTS
                && endsWithUnrecordedProcess(request));
    DiskFingerprint fingerprint = request.fingerprint();
    return !mayHaveLostEntry
        || !request.internalEndpoint().equals(previous.internalEndpoint())
        || (fingerprint != null
            && previous.fingerprint() != null
            && fingerprint.isCopyOf(previous.fingerprint()));
  }

  /** Later processes that have not registered have left the WAL position unchanged. */
  private static boolean endsWithUnrecordedProcess(Register request) {
    return request.predecessors().stream()
        .anyMatch(
            ended ->
                ended.incarnationId().equals(EndedIncarnation.UNRECORDED_INCARNATION_ID)
                    && ended.recoveredWalPosition() == request.walPosition());
  }

  /**
   * Returns whether the directory of {@code request} has had that process, and is no known copy.
   */
  static boolean hasRunOnThisDisk(@Nullable UUID incarnationId, Register request) {
    return request.predecessors().stream()
        .anyMatch(ended -> ended.incarnationId().equals(incarnationId) && !ended.ranOnOtherDisk());
  }

  /** Returns whether the disk has a history that lacks the process of {@code previous}. */
  static boolean isOtherCopy(BrokerRegistration previous, Register request) {
    return !request.predecessors().isEmpty()
        && request.predecessors().stream()
            .noneMatch(ended -> ended.incarnationId().equals(previous.incarnationId()));
  }

  /** Returns whether {@code request} comes from {@code disk}, and shows no rollback of it. */
  static boolean isDiskBack(ReplacedDisk disk, Register request) {
    DiskCheck check = checkDisk(disk, request);
    // An older copy lacks this entry, and its WAL position may have grown since.
    return check instanceof Verified
        || (check instanceof Unverified && hasRunOnThisDisk(disk.incarnationId(), request));
  }

  private static DiskCheck checkDisk(ReplacedDisk previous, Register request) {
    if (!previous.directoryId().equals(request.directoryId())) {
      return new RolledBack(
          previous.walPosition(),
          "its directoryId changed from %s to %s"
              .formatted(previous.directoryId(), request.directoryId()));
    }
    // Later processes never registered, so they acknowledged nothing.
    long walPosition = request.walPosition();
    long finalWalPosition = EndedIncarnation.UNKNOWN_POSITION;
    boolean isCopy = false;
    for (EndedIncarnation predecessor : request.predecessors()) {
      if (predecessor.incarnationId().equals(previous.incarnationId())) {
        walPosition = Math.min(walPosition, predecessor.recoveredWalPosition());
        finalWalPosition = predecessor.finalWalPosition();
        isCopy = predecessor.ranOnOtherDisk();
      }
    }
    long syncedWalPosition = Math.max(previous.walPosition(), finalWalPosition);
    if (walPosition < syncedWalPosition) {
      return new RolledBack(
          syncedWalPosition,
          "its walPosition=%d is below the synced %d".formatted(walPosition, syncedWalPosition));
    }
    return finalWalPosition == EndedIncarnation.UNKNOWN_POSITION
        ? (isCopy ? new Copied() : new Unverified())
        : new Verified();
  }
}
