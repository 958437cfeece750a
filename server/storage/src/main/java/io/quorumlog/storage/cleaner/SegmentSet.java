package io.quorumlog.storage.cleaner;

import io.quorumlog.storage.segment.Segment;
import io.quorumlog.storage.state.Extent;
import io.quorumlog.storage.state.LogState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;

/**
 * The segments that the next checkpoint lists, and the files that it makes obsolete. It belongs to
 * the checkpoint worker.
 */
public final class SegmentSet {
  private final List<Segment> segments;
  private final List<Segment> removedSegments = new ArrayList<>();

  /** Checkpoints and rewritten files draw from one sequence, so their names never collide. */
  private int lastNumber;

  private long growthBytes;

  public SegmentSet(List<Segment> segments, int lastNumber) {
    this.segments = new ArrayList<>(segments);
    this.lastNumber = lastNumber;
  }

  public int allocateNumber() {
    return ++lastNumber;
  }

  /** Returns the first of {@code count} consecutive numbers. */
  public int allocateNumbers(int count) {
    lastNumber += count;
    return lastNumber - count + 1;
  }

  boolean containsSegment(Segment segment) {
    int index = Segment.findFirstIndex(segments, segment.segmentClass(), segment.firstCheckpoint());
    return index < segments.size() && segments.get(index).equals(segment);
  }

  /** Returns a view, sorted by class and checkpoint range. */
  public List<Segment> getSegments() {
    return Collections.unmodifiableList(segments);
  }

  /** Returns the size of all segments that were added, less that of all that were removed. */
  long getGrowthBytes() {
    return growthBytes;
  }

  public void addSegment(Segment segment) {
    growthBytes += segment.getFileBytes();
    segments.add(
        Segment.findFirstIndex(segments, segment.segmentClass(), segment.firstCheckpoint()),
        segment);
  }

  void removeSegments(List<Segment> obsoleteSegments) {
    if (!obsoleteSegments.isEmpty()) {
      segments.removeAll(new HashSet<>(obsoleteSegments));
    }
    removedSegments.addAll(obsoleteSegments);
    growthBytes -= obsoleteSegments.stream().mapToLong(Segment::getFileBytes).sum();
  }

  /** Removes the segments that no extent of {@code logs} covers. */
  public void removeUncoveredSegments(Collection<LogState> logs) {
    BitSet uncoveredIndexes = new BitSet();
    uncoveredIndexes.set(0, segments.size());
    for (LogState log : logs) {
      if (uncoveredIndexes.isEmpty()) {
        return;
      }
      for (Extent extent : log.extents) {
        uncoveredIndexes.clear(
            Segment.findFirstIndex(segments, extent), Segment.findEndIndex(segments, extent));
      }
    }
    removeSegments(uncoveredIndexes.stream().mapToObj(segments::get).toList());
  }

  /** Returns the disk space that the next checkpoint frees. */
  long getRemovedBytes() {
    return removedSegments.stream().mapToLong(Segment::getFileBytes).sum();
  }

  /** Returns and forgets the names of the files that were removed since the previous call. */
  public List<String> drainRemovedFileNames() {
    List<String> names = removedSegments.stream().map(Segment::getFileName).toList();
    removedSegments.clear();
    return names;
  }
}
