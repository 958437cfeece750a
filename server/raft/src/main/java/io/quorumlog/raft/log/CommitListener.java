package io.quorumlog.raft.log;

import java.util.List;
import java.util.UUID;

/** Receives the committed log in order. Called on the loop that owns the {@link MetadataLog}. */
public interface CommitListener {
  /** Called once, before everything else. */
  void handleClusterId(UUID clusterId);

  /** Replaces everything that was delivered so far. */
  void handleSnapshot(Snapshot snapshot);

  /** Continues the log with {@code entries}, an immutable list. */
  void handleEntries(List<LogEntry> entries);
}
