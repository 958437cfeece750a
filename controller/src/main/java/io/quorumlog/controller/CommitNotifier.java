package io.quorumlog.controller;

import io.quorumlog.raft.StateMachine;
import java.util.UUID;
import java.util.function.Supplier;

/** Passes the committed log on to a state machine, and reports each applied batch of records. */
record CommitNotifier(StateMachine delegate, Runnable onBatchApplied) implements StateMachine {
  @Override
  public void setClusterId(UUID clusterId) {
    delegate.setClusterId(clusterId);
  }

  @Override
  public void applyEntry(long offset, byte[] payload) {
    delegate.applyEntry(offset, payload);
    if (payload.length > 0) {
      onBatchApplied.run();
    }
  }

  @Override
  public void loadSnapshot(long endOffset, byte[] snapshot) {
    delegate.loadSnapshot(endOffset, snapshot);
  }

  @Override
  public Supplier<byte[]> captureSnapshot() {
    return delegate.captureSnapshot();
  }
}
