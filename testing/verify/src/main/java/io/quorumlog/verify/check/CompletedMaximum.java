package io.quorumlog.verify.check;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** For each key, the largest value among the operations that had completed by a given time. */
final class CompletedMaximum<K> {
  private final Map<K, TreeMap<Long, Long>> maximaByKey = new HashMap<>();

  void addValue(K key, long endMicros, long value) {
    TreeMap<Long, Long> maxima = maximaByKey.computeIfAbsent(key, _ -> new TreeMap<>());
    if (value <= getMaximumBefore(key, endMicros + 1)) {
      return;
    }
    maxima.put(endMicros, value);
    // Values increase with time, so the entries that this one supersedes directly follow it.
    for (var later = maxima.higherEntry(endMicros);
        later != null && later.getValue() <= value;
        later = maxima.higherEntry(endMicros)) {
      maxima.remove(later.getKey());
    }
  }

  /** Returns -1 if no operation completed before {@code micros}. */
  long getMaximumBefore(K key, long micros) {
    TreeMap<Long, Long> maxima = maximaByKey.get(key);
    Map.Entry<Long, Long> entry = maxima == null ? null : maxima.lowerEntry(micros);
    return entry == null ? -1 : entry.getValue();
  }
}
