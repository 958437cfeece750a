package io.quorumlog.storage.state;

import io.quorumlog.storage.OffsetRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Where a log is known to be damaged. A range may include readable batches, and stays until all of
 * it has been read.
 *
 * @param ranges sorted, neither empty nor adjacent, and at most {@link #MAX_RANGE_COUNT}
 * @param hasUnlocatedDamage whether any other offset may be damaged too, so that the whole log must
 *     be read. Formats below feature level 6 store only this
 */
public record UnreadableRanges(List<OffsetRange> ranges, boolean hasUnlocatedDamage) {
  public static final UnreadableRanges NONE = new UnreadableRanges(List.of(), false);

  private static final int MAX_RANGE_COUNT = 8;

  public boolean isEmpty() {
    return ranges.isEmpty() && !hasUnlocatedDamage;
  }

  /** Returns the range that contains {@code offset}, or null. */
  public @Nullable OffsetRange findRange(long offset) {
    return ranges.stream().filter(range -> range.containsOffset(offset)).findFirst().orElse(null);
  }

  /** Returns the end of the last range, or 0. */
  long getEndOffset() {
    return ranges.isEmpty() ? 0 : ranges.getLast().endOffset();
  }

  /** Returns this set with {@code added}. {@link OffsetRange#ALL} adds unlocated damage. */
  public UnreadableRanges addRange(OffsetRange added) {
    if (added.equals(OffsetRange.ALL)) {
      return new UnreadableRanges(ranges, true);
    }
    List<OffsetRange> result = new ArrayList<>(removeRange(added).ranges);
    result.add(added);
    result.sort(Comparator.comparingLong(OffsetRange::startOffset));
    return new UnreadableRanges(joinNearestRanges(result), hasUnlocatedDamage);
  }

  public UnreadableRanges addAll(UnreadableRanges other) {
    UnreadableRanges result = other.hasUnlocatedDamage ? addRange(OffsetRange.ALL) : this;
    for (OffsetRange range : other.ranges) {
      result = result.addRange(range);
    }
    return result;
  }

  /** Returns this set without {@code removed}. Only {@link OffsetRange#ALL} empties any set. */
  public UnreadableRanges removeRange(OffsetRange removed) {
    if (removed.equals(OffsetRange.ALL)) {
      return NONE;
    }
    List<OffsetRange> result = new ArrayList<>();
    for (OffsetRange range : ranges) {
      result.add(
          new OffsetRange(range.startOffset(), Math.min(range.endOffset(), removed.startOffset())));
      result.add(
          new OffsetRange(Math.max(range.startOffset(), removed.endOffset()), range.endOffset()));
    }
    result.removeIf(range -> range.startOffset() >= range.endOffset());
    return new UnreadableRanges(List.copyOf(result), hasUnlocatedDamage);
  }

  private static List<OffsetRange> joinNearestRanges(List<OffsetRange> ranges) {
    while (ranges.size() > 1) {
      int index =
          IntStream.range(1, ranges.size())
              .boxed()
              .min(Comparator.comparingLong(next -> measureGapBefore(ranges, next)))
              .orElseThrow();
      if (measureGapBefore(ranges, index) > 0 && ranges.size() <= MAX_RANGE_COUNT) {
        break;
      }
      long endOffset = ranges.remove(index).endOffset();
      ranges.set(index - 1, new OffsetRange(ranges.get(index - 1).startOffset(), endOffset));
    }
    return List.copyOf(ranges);
  }

  private static long measureGapBefore(List<OffsetRange> ranges, int index) {
    return ranges.get(index).startOffset() - ranges.get(index - 1).endOffset();
  }
}
