package io.quorumlog.harness.check;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** For each key, the largest value among the operations that had completed by a given time. */
public final class CompletedMaximum<K> {
  private final Map<K, TreeMap<Long, Long>> maximaByKey = new HashMap<>();

  public void addValue(K key, long endTime, long value) {
    TreeMap<Long, Long> maxima = maximaByKey.computeIfAbsent(key, _ -> new TreeMap<>());
    if (value <= getMaximumBefore(key, endTime + 1)) {
      return;
    }
    maxima.put(endTime, value);
    // Values increase with time, so the entries that this one supersedes directly follow it.
    for (var later = maxima.higherEntry(endTime);
        later != null && later.getValue() <= value;
        later = maxima.higherEntry(endTime)) {
      maxima.remove(later.getKey());
    }
  }

  /** Returns -1 if no operation completed before {@code time}. */
  public long getMaximumBefore(K key, long time) {
    TreeMap<Long, Long> maxima = maximaByKey.get(key);
    Map.Entry<Long, Long> entry = maxima == null ? null : maxima.lowerEntry(time);
    return entry == null ? -1 : entry.getValue();
  }
}
