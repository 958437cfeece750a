package io.quorumlog.raft.log;

import java.util.List;
import java.util.UUID;

/** Delivers a {@link MetadataLog} to its listeners without gaps or repetitions. */
public final class CommitFeed {
  private final MetadataLog log;
  private final List<CommitListener> listeners;
  private boolean isClusterIdDelivered;
  private long deliveredEndOffset;

  public CommitFeed(MetadataLog log, List<CommitListener> listeners) {
    this.log = log;
    this.listeners = listeners;
  }

  public long getDeliveredEndOffset() {
    return deliveredEndOffset;
  }

  /** Delivers the entries below {@code endOffset}, once the cluster id is durable. */
  public void deliverUpTo(long endOffset) {
    UUID clusterId = log.getSyncedState().clusterId();
    if (clusterId == null) {
      return;
    }
    if (!isClusterIdDelivered) {
      isClusterIdDelivered = true;
      listeners.forEach(listener -> listener.handleClusterId(clusterId));
    }
    Snapshot snapshot = log.getSnapshot();
    if (deliveredEndOffset < snapshot.getEndOffset()) {
      if (endOffset < snapshot.getEndOffset()) {
        return;
      }
      deliveredEndOffset = snapshot.getEndOffset();
      listeners.forEach(listener -> listener.handleSnapshot(snapshot));
    }
    if (deliveredEndOffset < endOffset) {
      List<LogEntry> entries = log.getEntries().readEntries(deliveredEndOffset, endOffset);
      deliveredEndOffset = endOffset;
      listeners.forEach(listener -> listener.handleEntries(entries));
    }
  }
}
