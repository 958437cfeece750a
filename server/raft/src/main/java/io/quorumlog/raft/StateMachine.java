package io.quorumlog.raft;

import java.util.UUID;
import java.util.function.Supplier;

/**
 * The application of the committed log. Entries are numbered from offset 0, and one entry is one
 * atomic batch. All methods run on the application's event loop.
 */
public interface StateMachine {
  /** Called once, before any entry or snapshot. */
  void setClusterId(UUID clusterId);

  /**
   * Applies the committed entry at {@code offset}, which is always the next one. {@code payload} is
   * empty for the quorum's own entries and must not be modified.
   */
  void applyEntry(long offset, byte[] payload);

  /**
   * Returns whether all committed entries are applied before the loop reads more input. Otherwise
   * the two alternate.
   */
  default boolean prioritizesEntries() {
    return false;
  }

  /** Replaces all state with the state after the entries below {@code endOffset}. */
  void loadSnapshot(long endOffset, byte[] snapshot);

  /** Captures the current state in constant time. The result is called on a worker to encode it. */
  Supplier<byte[]> captureSnapshot();
}
