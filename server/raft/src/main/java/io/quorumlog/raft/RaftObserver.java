package io.quorumlog.raft;

import io.quorumlog.common.config.Settings;
import io.quorumlog.raft.observer.MetadataObserver;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeIdentity;
import io.quorumlog.runtime.NodeRuntime;

/** Starts a broker's {@link Observer}. */
public final class RaftObserver {
  private RaftObserver() {}

  /**
   * Recovers the local copy of the log, which blocks, and then keeps it current on {@code
   * applicationLoop}. No callback runs before this method returns.
   */
  public static Observer start(
      NodeRuntime runtime,
      Settings settings,
      NodeIdentity identity,
      EventLoop applicationLoop,
      StateMachine stateMachine) {
    return new MetadataObserver(
        runtime, settings, identity.nodeId(), applicationLoop, stateMachine);
  }
}
