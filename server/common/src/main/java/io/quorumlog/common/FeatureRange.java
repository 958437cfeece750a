package io.quorumlog.common;

/** The {@link FeatureLevels} that a node supports, with both bounds included. */
public record FeatureRange(int minLevel, int maxLevel) {
  public FeatureRange {
    if (minLevel < FeatureLevels.INITIAL || maxLevel < minLevel || maxLevel > Short.MAX_VALUE) {
      throw new IllegalArgumentException(
          "invalid feature range: minLevel=%d, maxLevel=%d".formatted(minLevel, maxLevel));
    }
  }

  /** Returns the range from this release's lowest level to {@code maxLevel}. */
  public static FeatureRange createUpTo(int maxLevel) {
    return new FeatureRange(FeatureLevels.MIN_SUPPORTED, maxLevel);
  }

  public boolean containsLevel(int level) {
    return minLevel <= level && level <= maxLevel;
  }

  /** Returns why a node with this range cannot run in a cluster at {@code level}. */
  public String describeMismatch(int level) {
    return "the cluster is at %s=%d, but this node supports levels %s: %s"
        .formatted(
            FeatureLevels.FEATURE_NAME,
            level,
            this,
            level > maxLevel
                ? "install a newer release"
                : "raise the level with an earlier release first");
  }

  @Override
  public String toString() {
    return minLevel + " to " + maxLevel;
  }
}
