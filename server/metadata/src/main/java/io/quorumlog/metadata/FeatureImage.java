package io.quorumlog.metadata;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.FeatureRange;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's feature level, and the levels that each registered broker supports.
 *
 * @param level one of {@link FeatureLevels}; it never decreases
 */
public record FeatureImage(int level, Map<Integer, FeatureRange> rangesByBrokerId) {
  static final FeatureImage EMPTY = new FeatureImage(FeatureLevels.UNSET, Map.of());

  public FeatureImage {
    if (level < FeatureLevels.UNSET) {
      throw new IllegalArgumentException("negative feature level=" + level);
    }
    rangesByBrokerId = Collections.unmodifiableMap(new TreeMap<>(rangesByBrokerId));
  }

  /** A broker that registered before feature levels existed supports only the first. */
  public FeatureRange getBrokerRange(int brokerId) {
    return rangesByBrokerId.getOrDefault(
        brokerId, new FeatureRange(FeatureLevels.INITIAL, FeatureLevels.INITIAL));
  }

  /** Replaces the range of {@code brokerId}; null removes it. */
  FeatureImage replaceBrokerRange(int brokerId, @Nullable FeatureRange range) {
    Map<Integer, FeatureRange> ranges = new TreeMap<>(rangesByBrokerId);
    ranges.compute(brokerId, (_, _) -> range);
    return new FeatureImage(level, ranges);
  }
}
