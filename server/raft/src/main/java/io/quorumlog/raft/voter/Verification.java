package io.quorumlog.raft.voter;

import io.quorumlog.raft.cluster.DiskTrust;
import io.quorumlog.raft.log.MetadataLog;
import io.quorumlog.runtime.NodeRuntime;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether this voter's disk is known to hold everything that it has acknowledged. Every process
 * starts unverified, since its disk may have forgotten votes and entries.
 *
 * <p>A leader verifies it with a barrier: an entry that is appended after the process started,
 * commits, and is synced by it. A candidate that still holds one of its forgotten votes lacks the
 * barrier, so the quorum that stored the barrier refuses that candidate.
 */
final class Verification {
  private static final Logger LOG = LoggerFactory.getLogger(Verification.class);

  private final NodeRuntime runtime;
  private final MetadataLog log;
  private boolean isVerified;
  private boolean isVerificationPending;

  Verification(NodeRuntime runtime, MetadataLog log) {
    this.runtime = runtime;
    this.log = log;
  }

  /**
   * Returns whether a voter that has synced up to {@code syncedEndOffset} has passed its barrier.
   */
  static boolean isBarrierPassed(long barrierOffset, long syncedEndOffset, long commitOffset) {
    return Math.min(syncedEndOffset, commitOffset) > barrierOffset;
  }

  boolean isVerified() {
    return isVerified;
  }

  DiskTrust getTrust() {
    if (isVerified) {
      return DiskTrust.VERIFIED;
    }
    return log.getState().hasLostData() ? DiskTrust.LOST_DATA : DiskTrust.UNVERIFIED;
  }

  /** Takes effect once a record of lost data is durably cleared, so that no restart revives it. */
  void markVerified() {
    if (isVerified || isVerificationPending) {
      return;
    }
    if (log.getState().hasLostData()) {
      isVerificationPending = true;
      log.setState(log.getState().withLostData(false));
      log.runAfterSync(this::completeVerification);
    } else {
      completeVerification();
    }
  }

  private void completeVerification() {
    isVerified = true;
    runtime.countEvent("raft.voter_verified");
    LOG.info(
        "This voter is verified in epoch={} at syncedEndOffset={}",
        log.getState().epoch(),
        log.getSyncedEndOffset());
  }
}
