package io.quorumlog.controller.leadership;

import io.quorumlog.controllerclient.EndedIncarnation;
import io.quorumlog.controllerclient.message.ControllerRequest.Register;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.RecoveryHistory.ReplacedDisk;

/** Whether a restarted broker's disk still holds what its previous process acknowledged. */
sealed interface DiskCheck {
  /** The WAL reaches the final position of the previous process. */
  record Verified() implements DiskCheck {}

  /** The final position is unknown, so the disk may be an older copy of itself. */
  record Unverified() implements DiskCheck {}

  /**
   * The disk is empty, or lacks data that was synced.
   *
   * @param syncedWalPosition the position that the previous process's disk is known to reach
   */
  record RolledBack(long syncedWalPosition, String reason) implements DiskCheck {}

  /** Compares {@code request} with the registration that it replaces. */
  static DiskCheck checkDisk(BrokerRegistration previous, Register request) {
    return checkDisk(ReplacedDisk.fromRegistration(previous), request);
  }

  /** Returns whether the disk has a history that lacks the process of {@code previous}. */
  static boolean isOtherCopy(BrokerRegistration previous, Register request) {
    return !request.predecessors().isEmpty()
        && request.predecessors().stream()
            .noneMatch(ended -> ended.incarnationId().equals(previous.incarnationId()));
  }

  /** Returns whether {@code request} comes from {@code disk}, and shows no rollback of it. */
  static boolean isDiskBack(ReplacedDisk disk, Register request) {
    // An older copy lacks this entry, and its WAL position may have grown since.
    return request.predecessors().stream()
            .anyMatch(predecessor -> predecessor.incarnationId().equals(disk.incarnationId()))
        && !(checkDisk(disk, request) instanceof RolledBack);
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
    for (EndedIncarnation predecessor : request.predecessors()) {
      if (predecessor.incarnationId().equals(previous.incarnationId())) {
        walPosition = Math.min(walPosition, predecessor.recoveredWalPosition());
        finalWalPosition = predecessor.finalWalPosition();
      }
    }
    long syncedWalPosition = Math.max(previous.walPosition(), finalWalPosition);
    if (walPosition < syncedWalPosition) {
      return new RolledBack(
          syncedWalPosition,
          "its walPosition=%d is below the synced %d".formatted(walPosition, syncedWalPosition));
    }
    return finalWalPosition == EndedIncarnation.UNKNOWN_POSITION
        ? new Unverified()
        : new Verified();
  }
}
