package io.quorumlog.storage.engine;

import io.quorumlog.storage.state.LogState;
import io.quorumlog.storage.wal.WalFrame;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongRBTreeMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses the open segments that a checkpoint completes, instead of copying their batches. */
final class OpenSegmentUsage {
  /** An open segment, and the end of the last batch that the WAL has in it. */
  record Candidate(int fileNumber, long endFileOffset) {}

  /** The rest is truncated, uncommitted or of another class, and would be dead bytes at once. */
  private static final double MIN_USED_FRACTION = 0.75;

  private final List<WalFrame> frames;
  private final Int2LongMap batchBytesByFile = new Int2LongRBTreeMap();
  private final Int2LongMap endOffsetsByFile = new Int2LongRBTreeMap();

  /** {@code frames} must include every reference to the segments that any of them refers to. */
  OpenSegmentUsage(List<WalFrame> frames) {
    this.frames = frames;
    for (WalFrame frame : frames) {
      if (frame.isReference()) {
        batchBytesByFile.mergeLong(frame.generation(), frame.sizeBytes(), Long::sum);
        endOffsetsByFile.mergeLong(
            frame.generation(), frame.fileOffset() + frame.sizeBytes(), Math::max);
      }
    }
  }

  /**
   * Returns the segment with the most committed bytes of {@code logs}, among those that hold little
   * else. Two disjoint sets of logs never get the same one.
   */
  @Nullable Candidate selectSegment(List<LogState> logs) {
    if (batchBytesByFile.isEmpty()) {
      return null;
    }
    Int2LongMap usedBytesByFile = new Int2LongRBTreeMap();
    for (LogState log : logs) {
      for (int index = log.tail.findBatch(log.highWatermark) - 1; index >= 0; index--) {
        WalFrame frame = WalFrame.findFrame(frames, log.tail.getPosition(index));
        if (frame != null && frame.isReference()) {
          usedBytesByFile.mergeLong(frame.generation(), frame.sizeBytes(), Long::sum);
        }
      }
    }
    Candidate best = null;
    long bestBytes = 0;
    for (Int2LongMap.Entry entry : usedBytesByFile.int2LongEntrySet()) {
      int fileNumber = entry.getIntKey();
      if (entry.getLongValue() > bestBytes
          && entry.getLongValue() >= MIN_USED_FRACTION * batchBytesByFile.get(fileNumber)) {
        best = new Candidate(fileNumber, endOffsetsByFile.get(fileNumber));
        bestBytes = entry.getLongValue();
      }
    }
    return best;
  }
}
