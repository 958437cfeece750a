package io.quorumlog.controller;

import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.MetadataLoader;
import io.quorumlog.raft.StateMachine;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes the committed log on to the loader, and reports each applied batch of records to the
 * leadership, if there is one. The loader reuses the image that the leadership has computed.
 */
record CommitNotifier(MetadataLoader delegate, Supplier<@Nullable Leadership> leadership)
    implements StateMachine {
  @Override
  public void setClusterId(UUID clusterId) {
    delegate.setClusterId(clusterId);
  }

  @Override
  public void applyEntry(long offset, byte[] payload) {
    Leadership current = payload.length == 0 ? null : leadership.get();
    MetadataDelta delta = current == null ? null : current.findPendingDelta(payload);
    if (delta != null) {
      delegate.offerNextDelta(delta);
    }
    delegate.applyEntry(offset, payload);
    if (current != null) {
      current.handleCommit();
    }
  }

  /** Responses and the next fencing wait for the active controller's commits. */
  @Override
  public boolean prioritizesEntries() {
    return leadership.get() != null;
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
