package io.quorumlog.storage.cleaner;

import io.quorumlog.common.PartitionId;
import io.quorumlog.runtime.Disk;
import io.quorumlog.storage.file.DamagedDataException;
import io.quorumlog.storage.segment.Segment;
import io.quorumlog.storage.segment.SegmentBlock;
import io.quorumlog.storage.segment.SegmentReader;
import io.quorumlog.storage.state.Extent;
import io.quorumlog.storage.state.LogState;
import io.quorumlog.storage.state.StoreState;
import io.quorumlog.storage.state.TailIndex;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How many bytes of each segment some log still needs. A segment's index is read again only after a
 * log has discarded batches in its checkpoint range. It belongs to the checkpoint worker.
 */
final class SegmentUsage {
  /** A log at the previous checkpoint. A reset or a deletion replaces {@code tail}. */
  private record LogSnapshot(TailIndex tail, long startOffset, List<Extent> extents) {}

  /** The batches of an unreadable block up to {@code endOffset}. */
  private record UnreadableBlock(PartitionId partitionId, long endOffset) {}

  private final StoreState state;
  private final SegmentSet segmentSet;
  private final Map<PartitionId, LogSnapshot> snapshots = new HashMap<>();
  private final Map<Segment, Long> deadBytesBySegment = new HashMap<>();
  private final Set<Segment> unreadableSegments = new HashSet<>();
  private final Set<Segment> staleSegments = new LinkedHashSet<>();

  /**
   * The extent that contains the raised start offset of a log, until the scan of {@link
   * #unscannedSegments} has met a live block of it. Later segments have lost nothing of that log.
   */
  private final Map<PartitionId, Extent> trimmedExtents = new HashMap<>();

  private final NavigableSet<Segment> unscannedSegments =
      new TreeSet<>(
          Comparator.comparingInt(Segment::segmentClass)
              .thenComparingInt(Segment::firstCheckpoint)
              .thenComparingInt(Segment::fileNumber));

  /** Their indexes have bad sectors, which may recover, so each checkpoint makes them stale. */
  private final Set<Segment> partlyMeasuredSegments = new LinkedHashSet<>();

  /** Reading their indexes has failed without damage, so each checkpoint makes them stale. */
  private final Set<Segment> failedSegments = new LinkedHashSet<>();

  /** The block at which the last rewrite of each segment failed, until its log is repaired. */
  private final Map<Segment, UnreadableBlock> unreadableBlocksBySegment = new LinkedHashMap<>();

  SegmentUsage(StoreState state, SegmentSet segmentSet) {
    this.state = state;
    this.segmentSet = segmentSet;
    staleSegments.addAll(segmentSet.getSegments());
    recordCheckpoint();
  }

  /**
   * Returns whether {@code log} needs a block of {@code segment} that ends at {@code endOffset}.
   */
  static boolean isBlockLive(@Nullable LogState log, Segment segment, long endOffset) {
    if (log == null || endOffset <= log.startOffset) {
      return false;
    }
    // Blocks from before a reset can have the same offsets, but lie in earlier checkpoints.
    for (Extent extent : log.extents) {
      if (segment.overlapsExtent(extent) && endOffset > extent.startOffset()) {
        return true;
      }
    }
    return false;
  }

  /** Marks the segments in which logs have discarded batches since the previous call. */
  void recordCheckpoint() {
    List<Segment> segments = segmentSet.getSegments();
    BitSet staleIndexes = new BitSet();
    BitSet trimmedIndexes = new BitSet();
    snapshots.forEach(
        (partitionId, snapshot) -> {
          LogState log = state.logs.get(partitionId);
          long startOffset =
              log == null || log.tail != snapshot.tail() ? Long.MAX_VALUE : log.startOffset;
          for (Extent extent : snapshot.extents()) {
            if (startOffset > Math.max(snapshot.startOffset(), extent.startOffset())) {
              boolean isTrimmed = startOffset < extent.endOffset();
              if (isTrimmed) {
                trimmedExtents.put(partitionId, extent);
              }
              (isTrimmed ? trimmedIndexes : staleIndexes)
                  .set(
                      Segment.findFirstIndex(segments, extent),
                      Segment.findEndIndex(segments, extent));
            }
          }
        });
    staleIndexes.stream().mapToObj(segments::get).forEach(staleSegments::add);
    trimmedIndexes.stream().mapToObj(segments::get).forEach(unscannedSegments::add);
    staleSegments.addAll(partlyMeasuredSegments);
    partlyMeasuredSegments.clear();
    failedSegments.removeIf(segment -> !segmentSet.containsSegment(segment));
    staleSegments.addAll(failedSegments);
    // An idle log keeps its snapshot, so that a checkpoint creates few long-lived objects.
    snapshots.keySet().retainAll(state.logs.keySet());
    state.logs.forEach(
        (partitionId, log) -> {
          var snapshot = new LogSnapshot(log.tail, log.startOffset, log.extents);
          if (!snapshot.equals(snapshots.get(partitionId))) {
            snapshots.put(partitionId, snapshot);
          }
        });
    deadBytesBySegment.keySet().removeIf(segment -> !segmentSet.containsSegment(segment));
    unreadableSegments.removeIf(segment -> !segmentSet.containsSegment(segment));
    releaseRepairedSegments();
  }

  /**
   * Marks the log of {@code block}, and keeps {@code segment} from being rewritten until that log
   * is readable: the device may recover, and no other replica may have the batches.
   *
   * @return false if a patch has replaced the block, or its log has discarded it
   */
  boolean retainUnreadableBlock(
      SegmentReader reader, Segment segment, SegmentBlock block, DamagedDataException cause)
      throws IOException {
    var unreadableBlock =
        new UnreadableBlock(block.partitionId(), findUsedEndOffset(reader, segment, block));
    LogState log = findReadingLog(segment, unreadableBlock);
    if (log == null) {
      return false;
    }
    log.markUnreadable(block.partitionId(), unreadableBlock.endOffset() - 1, cause);
    unreadableBlocksBySegment.put(segment, unreadableBlock);
    unreadableSegments.add(segment);
    deadBytesBySegment.remove(segment);
    return true;
  }

  /** Returns the end of the last live extent that ends inside {@code block}, or else its own. */
  private long findUsedEndOffset(SegmentReader reader, Segment segment, SegmentBlock block)
      throws IOException {
    LogState log = state.logs.get(block.partitionId());
    if (log != null) {
      for (Extent extent : log.extents.reversed()) {
        if (segment.overlapsExtent(extent)
            && extent.endOffset() > log.startOffset
            && extent.endOffset() < block.endOffset()
            && mayEndInBlock(reader, extent, block)) {
          return extent.endOffset();
        }
      }
    }
    return block.endOffset();
  }

  /** An index entry has no start offset, so this looks up the last offset as a read does. */
  private boolean mayEndInBlock(SegmentReader reader, Extent extent, SegmentBlock block)
      throws IOException {
    List<SegmentBlock> foundBlocks = new ArrayList<>();
    try {
      reader.visitBlocks(
          Segment.selectSegments(segmentSet.getSegments(), extent),
          block.partitionId(),
          extent.endOffset() - 1,
          (_, foundBlock) -> {
            foundBlocks.add(foundBlock);
            return false;
          });
    } catch (DamagedDataException _) {
      return true;
    }
    return foundBlocks.contains(block);
  }

  private void releaseRepairedSegments() {
    for (var entries = unreadableBlocksBySegment.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<Segment, UnreadableBlock> entry = entries.next();
      LogState log = findReadingLog(entry.getKey(), entry.getValue());
      if (log == null || !log.hasUnreadableRange()) {
        staleSegments.add(entry.getKey());
        entries.remove();
      }
    }
  }

  /** Returns the log of {@code block} if one of its extents contains the block's last batch. */
  private @Nullable LogState findReadingLog(Segment segment, UnreadableBlock block) {
    LogState log = state.logs.get(block.partitionId());
    return log != null
            && block.endOffset() > log.startOffset
            && log.extents.stream()
                .filter(segment::overlapsExtent)
                .anyMatch(
                    extent ->
                        block.endOffset() > extent.startOffset()
                            && block.endOffset() <= extent.endOffset())
        ? log
        : null;
  }

  void markStale(List<Segment> segments) {
    staleSegments.addAll(segments);
  }

  boolean hasFailedSegments() {
    return !failedSegments.isEmpty();
  }

  boolean hasStaleSegments() {
    return !staleSegments.isEmpty() || !unscannedSegments.isEmpty();
  }

  /**
   * Reads the indexes of stale segments until {@code maxBytes} are read, and returns their size. It
   * removes the segments that no log needs.
   */
  long measureStaleSegments(SegmentReader reader, long maxBytes) throws IOException {
    long readBytes = 0;
    while (readBytes < maxBytes && hasStaleSegments()) {
      boolean isScanning = !unscannedSegments.isEmpty();
      Segment segment =
          isScanning ? unscannedSegments.removeFirst() : staleSegments.iterator().next();
      if (!segmentSet.containsSegment(segment)) {
        staleSegments.remove(segment);
        continue;
      }
      if (isScanning && trimmedExtents.values().stream().noneMatch(segment::overlapsExtent)) {
        continue;
      }
      BitSet liveEntries =
          findLiveEntries(
              reader,
              segment,
              block -> {
                Extent trimmed = trimmedExtents.get(block.partitionId());
                if (isScanning && trimmed != null && segment.overlapsExtent(trimmed)) {
                  trimmedExtents.remove(block.partitionId());
                }
              });
      if (liveEntries.isEmpty() && isRewritable(segment)) {
        segmentSet.removeSegments(List.of(segment));
      }
      readBytes +=
          Math.max(
              Disk.UNCACHED_ALIGNMENT_BYTES, segment.getFileBytes() - segment.indexFileOffset());
    }
    if (unscannedSegments.isEmpty()) {
      trimmedExtents.clear();
    }
    return readBytes;
  }

  /** Returns an upper bound of the bytes that a rewrite of {@code segment} copies. */
  long getLiveBytes(Segment segment) {
    return segment.indexFileOffset() - getDeadBytes(segment);
  }

  long getDeadBytes(Segment segment) {
    return deadBytesBySegment.getOrDefault(segment, 0L);
  }

  /** Returns false while a log may need a block whose bytes or index entry are unreadable. */
  boolean isRewritable(Segment segment) {
    return !unreadableSegments.contains(segment);
  }

  /**
   * Measures {@code segment} and returns the indexes of its live entries, which are complete if it
   * is rewritable. Only the first of consecutive failures for {@code segment} throws, because that
   * aborts all jobs.
   */
  BitSet findLiveEntries(SegmentReader reader, Segment segment) throws IOException {
    return findLiveEntries(reader, segment, _ -> {});
  }

  private BitSet findLiveEntries(
      SegmentReader reader, Segment segment, Consumer<SegmentBlock> onLiveBlock)
      throws IOException {
    long badSectorReadCount = reader.getBadSectorReadCount();
    List<@Nullable SegmentBlock> index;
    try {
      index = reader.readIndex(segment);
    } catch (IOException e) {
      staleSegments.remove(segment);
      unreadableSegments.add(segment);
      deadBytesBySegment.remove(segment);
      if (failedSegments.add(segment)) {
        throw e;
      }
      return new BitSet();
    }
    failedSegments.remove(segment);
    if (reader.getBadSectorReadCount() > badSectorReadCount) {
      partlyMeasuredSegments.add(segment);
    }
    staleSegments.remove(segment);
    if (!unreadableBlocksBySegment.containsKey(segment)) {
      unreadableSegments.remove(segment);
    }
    BitSet liveEntries = new BitSet();
    SegmentBlock previous = null;
    boolean followsDamage = false;
    long liveBytes = 0;
    for (int entryIndex = 0; entryIndex < index.size(); entryIndex++) {
      SegmentBlock block = index.get(entryIndex);
      if (block == null) {
        followsDamage = true;
        continue;
      }
      if (followsDamage) {
        checkDamagedEntries(segment, previous, block);
        followsDamage = false;
      }
      previous = block;
      if (isBlockLive(state.logs.get(block.partitionId()), segment, block.endOffset())) {
        liveEntries.set(entryIndex);
        onLiveBlock.accept(block);
        liveBytes += block.sizeBytes();
      }
    }
    if (followsDamage) {
      checkDamagedEntries(segment, previous, null);
    }
    if (isRewritable(segment) && liveBytes < segment.indexFileOffset()) {
      deadBytesBySegment.put(segment, segment.indexFileOffset() - liveBytes);
    } else {
      deadBytesBySegment.remove(segment);
    }
    return liveEntries;
  }

  /**
   * Damaged entries lie between the entries {@code previous} and {@code next}, where null is
   * unbounded. Dropping them would turn a failed read into a silent offset gap.
   */
  private void checkDamagedEntries(
      Segment segment, @Nullable SegmentBlock previous, @Nullable SegmentBlock next) {
    state.logs.forEach(
        (partitionId, log) -> {
          if ((previous == null || previous.mayPrecedeBlockOf(partitionId))
              && (next == null || next.mayFollowBlockOf(partitionId))
              && isBlockLive(log, segment, log.endOffset)) {
            unreadableSegments.add(segment);
          }
        });
  }
}
