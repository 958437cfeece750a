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
    return rangesByBrokerId.getOrDefault(brokerId, FeatureRange.createUpTo(FeatureLevels.INITIAL));
  }

  /** An unset level restricts nothing, because a controller sets it before any other decision. */
  public boolean permitsLevel(int requiredLevel) {
    return level == FeatureLevels.UNSET || level >= requiredLevel;
  }

  /** Returns why an operation of {@code requiredLevel} is refused, or null if it is permitted. */
  public @Nullable String findRefusal(int requiredLevel) {
    return permitsLevel(requiredLevel)
        ? null
        : "This operation needs %s=%d, but the cluster is at level %d. Upgrade every node, then raise the level with kafka-features.sh."
            .formatted(FeatureLevels.FEATURE_NAME, requiredLevel, level);
  }

  /** Replaces the range of {@code brokerId}; null removes it. */
  FeatureImage replaceBrokerRange(int brokerId, @Nullable FeatureRange range) {
    Map<Integer, FeatureRange> ranges = new TreeMap<>(rangesByBrokerId);
    ranges.compute(brokerId, (_, _) -> range);
    return new FeatureImage(level, ranges);
  }
}
