package io.quorumlog.verify.soak;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * The medians of one resource of one node in the middle and the last third of a run. The first
 * third is warm-up, in which caches fill and the first data expires.
 */
record Trend(int nodeId, Resource resource, long middleMedian, long lastMedian, boolean flat) {
  /**
   * Returns the trends of {@code samples}, which are in time order. Of {@code restartedIds}, only
   * what survives a restart is checked.
   */
  static List<Trend> computeTrends(List<Sample> samples, Collection<Integer> restartedIds) {
    List<Trend> trends = new ArrayList<>();
    for (int nodeId : samples.stream().map(Sample::nodeId).distinct().sorted().toList()) {
      List<Sample> series = samples.stream().filter(sample -> sample.nodeId() == nodeId).toList();
      for (Resource resource : Resource.values()) {
        if (resource.survivesRestart() || !restartedIds.contains(nodeId)) {
          long middleMedian = computeMedian(series, resource, 1);
          long lastMedian = computeMedian(series, resource, 2);
          trends.add(
              new Trend(
                  nodeId,
                  resource,
                  middleMedian,
                  lastMedian,
                  resource.isWithinTolerance(middleMedian, lastMedian)));
        }
      }
    }
    return trends;
  }

  private static long computeMedian(List<Sample> series, Resource resource, int thirdIndex) {
    long[] values =
        series
            .subList(
                series.size() * thirdIndex / 3, Math.ceilDiv(series.size() * (thirdIndex + 1), 3))
            .stream()
            .mapToLong(sample -> sample.getValue(resource))
            .sorted()
            .toArray();
    return values[values.length / 2];
  }
}
