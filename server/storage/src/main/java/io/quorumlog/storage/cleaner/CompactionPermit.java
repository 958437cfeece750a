package io.quorumlog.storage.cleaner;

/**
 * Lets the event loop stop one log's compactions, whether they are queued or running. The cleaner
 * reads it before each step and each commit, so a revocation does not wait in the worker's queue.
 */
public final class CompactionPermit {
  private volatile boolean isRevoked;

  public void revoke() {
    isRevoked = true;
  }

  boolean isRevoked() {
    return isRevoked;
  }
}
