package io.quorumlog.storage.cleaner;

import io.quorumlog.common.PartitionId;
import io.quorumlog.storage.segment.Segment;
import io.quorumlog.storage.segment.SegmentBlock;
import io.quorumlog.storage.segment.SegmentReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the live blocks of adjacent segments, one partition at a time. It reads their
 * indexes as it goes, because those of many sparse partitions would not fit in the heap.
 */
final class LiveBlockMerge {
  record InputBlock(Segment segment, SegmentBlock block) {}

  private final SegmentReader reader;
  private final List<Cursor> cursors = new ArrayList<>();

  /** {@code liveEntriesBySegment} must iterate in checkpoint order. */
  LiveBlockMerge(SegmentReader reader, Map<Segment, BitSet> liveEntriesBySegment)
      throws IOException {
    this.reader = reader;
    for (Map.Entry<Segment, BitSet> entry : liveEntriesBySegment.entrySet()) {
      cursors.add(new Cursor(entry.getKey(), entry.getValue()));
      cursors.getLast().advance();
    }
  }

  /** Returns the blocks of the next partition in offset order, or none after the last one. */
  List<InputBlock> readNextPartition() throws IOException {
    PartitionId partitionId =
        cursors.stream()
            .map(cursor -> cursor.block)
            .filter(Objects::nonNull)
            .map(SegmentBlock::partitionId)
            .min(Comparator.naturalOrder())
            .orElse(null);
    List<InputBlock> blocks = new ArrayList<>();
    for (Cursor cursor : cursors) {
      while (cursor.block != null && cursor.block.partitionId().equals(partitionId)) {
        blocks.add(new InputBlock(cursor.segment, cursor.block));
        cursor.advance();
      }
    }
    return blocks;
  }

  private final class Cursor {
    private final Segment segment;
    private final BitSet liveEntries;
    private int entryIndex = -1;

    /** The entry at {@link #entryIndex}, or null after the last live one. */
    private @Nullable SegmentBlock block;

    Cursor(Segment segment, BitSet liveEntries) {
      this.segment = segment;
      this.liveEntries = liveEntries;
    }

    void advance() throws IOException {
      entryIndex = liveEntries.nextSetBit(entryIndex + 1);
      block = entryIndex < 0 ? null : reader.readEntry(segment, entryIndex);
    }
  }
}
