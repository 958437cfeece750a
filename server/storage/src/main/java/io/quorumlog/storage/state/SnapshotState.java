package io.quorumlog.storage.state;

import io.quorumlog.common.wire.WireTag;

/**
 * The last state snapshot that a log has received.
 *
 * @param offset batches that end at or below it change no producer state
 */
public record SnapshotState(Phase phase, long offset) {
  /** That of a log whose own batches have produced all its state. */
  public static final SnapshotState NONE = new SnapshotState(Phase.INSTALLED, 0);

  /** The order is stored. */
  public enum Phase {
    /** The state is exact, but ahead of a log that ends below the offset. */
    @WireTag(0)
    INSTALLED,
    /** Chunks are missing. */
    @WireTag(1)
    RECEIVING,
    /** The log had to lead before it reached the snapshot, and must rebuild its state. */
    @WireTag(2)
    ABANDONED
  }

  public SnapshotState toInstalled() {
    return new SnapshotState(Phase.INSTALLED, offset);
  }

  public boolean isReceiving() {
    return phase == Phase.RECEIVING;
  }

  public boolean isAbandoned() {
    return phase == Phase.ABANDONED;
  }
}
