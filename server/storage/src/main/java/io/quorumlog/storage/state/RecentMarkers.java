package io.quorumlog.storage.state;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.TransactionMarker;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A log's uncommitted markers, and the last committed one of each of its latest {@link
 * #PRODUCER_COUNT} producers. Some applications use a new producer id for each transaction, so the
 * markers of all producers would grow without a bound. Every replica can hold that many, so they
 * must fit in the heap that its admission reserves.
 */
public final class RecentMarkers {
  public static final int PRODUCER_COUNT = 4;

  /** How many are kept below {@link FeatureLevels#FEW_RECENT_MARKERS}, for earlier leaders. */
  private static final int LEGACY_PRODUCER_COUNT = 64;

  /** A marker and its offset. */
  public record Entry(long offset, TransactionMarker marker) {}

  /** In offset order. */
  private final ArrayList<Entry> entries;

  /** How many leading entries are known to be committed. Their producers are distinct. */
  private int committedCount;

  RecentMarkers(List<Entry> entries) {
    this.entries = new ArrayList<>(entries);
  }

  List<Entry> copyEntries() {
    return List.copyOf(entries);
  }

  void addMarker(long offset, TransactionMarker marker) {
    entries.add(new Entry(offset, marker));
  }

  /**
   * Searches only the last {@link #PRODUCER_COUNT} entries. Every replica still has a marker that
   * is found there, whatever its high watermark.
   */
  @Nullable TransactionMarker findSharedMarker(long producerId) {
    return findMarker(producerId, Math.max(0, entries.size() - PRODUCER_COUNT));
  }

  @Nullable TransactionMarker findLastMarker(long producerId) {
    return findMarker(producerId, 0);
  }

  boolean isFull() {
    return entries.size() >= PRODUCER_COUNT;
  }

  void truncateTo(long endOffset) {
    entries.removeIf(entry -> entry.offset() >= endOffset);
    committedCount = Math.min(committedCount, entries.size());
  }

  void removeObsoleteMarkers(long highWatermark) {
    while (committedCount < entries.size()
        && entries.get(committedCount).offset() < highWatermark) {
      long producerId = entries.get(committedCount).marker().producerId();
      int index = committedCount - 1;
      while (index >= 0 && entries.get(index).marker().producerId() != producerId) {
        index--;
      }
      if (index >= 0 || committedCount == LEGACY_PRODUCER_COUNT) {
        entries.remove(Math.max(0, index));
      } else {
        committedCount++;
      }
    }
  }

  /** Removes the committed markers that no leader at {@code featureLevel} relies on. */
  void removeExcessMarkers(int featureLevel) {
    int excessCount = committedCount - PRODUCER_COUNT;
    if (excessCount > 0 && featureLevel >= FeatureLevels.FEW_RECENT_MARKERS) {
      entries.subList(0, excessCount).clear();
      committedCount = PRODUCER_COUNT;
      if (excessCount > PRODUCER_COUNT) {
        entries.trimToSize();
      }
    }
  }

  private @Nullable TransactionMarker findMarker(long producerId, int firstIndex) {
    for (int index = entries.size() - 1; index >= firstIndex; index--) {
      if (entries.get(index).marker().producerId() == producerId) {
        return entries.get(index).marker();
      }
    }
    return null;
  }
}
