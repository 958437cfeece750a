package io.quorumlog.recovery;

import io.quorumlog.metadata.PendingDeletion;
import io.quorumlog.metadata.RemoteStorageConfig;
import io.quorumlog.metadata.TopicConfig;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * Combines the settings that several metadata histories have for one topic. No log position shows
 * which of them is newer, so the result removes a record only if all of them would.
 */
final class RetentionMerge {
  private static final long UNLIMITED = Long.MAX_VALUE;

  private final TopicConfig current;
  private final List<TopicConfig> configs;
  private final SortedMap<String, String> overrides;

  private RetentionMerge(TopicConfig current, List<TopicConfig> configs) {
    this.current = current;
    this.configs = configs;
    overrides = new TreeMap<>(current.overrides());
  }

  /**
   * Returns the overrides of {@code current}, changed where one of {@code configs} keeps more. The
   * effective values are compared, because the histories' cluster defaults can differ too.
   */
  static Map<String, String> mergeOverrides(TopicConfig current, List<TopicConfig> configs) {
    var merge = new RetentionMerge(current, configs);
    merge.mergeRetention();
    merge.mergeCompaction();
    merge.mergeTiering();
    return merge.overrides;
  }

  private void mergeRetention() {
    raiseValue("retention.ms", config -> getLimit(config, config.retentionMillis()));
    raiseValue("retention.bytes", config -> getLimit(config, config.retentionBytes()));
  }

  private void mergeCompaction() {
    if (!current.compactionEnabled()) {
      return;
    }
    if (configs.stream().allMatch(TopicConfig::compactionEnabled)) {
      raiseValue("delete.retention.ms", TopicConfig::tombstoneRetentionMillis);
      raiseValue("min.compaction.lag.ms", TopicConfig::minCompactionLagMillis);
      raiseValue("max.compaction.lag.ms", TopicConfig::maxCompactionLagMillis);
    } else {
      overrides.put("cleanup.policy", "delete");
      if (!current.deletionEnabled()) {
        overrides.put("retention.ms", "-1");
        overrides.put("retention.bytes", "-1");
      }
    }
  }

  /** Without the tier, the records that have left the brokers' disks would be unreadable. */
  private void mergeTiering() {
    // In the lost metadata, the partitions may have completed it and evicted other records.
    overrides.remove(PendingDeletion.KEY);
    if (!current.remote().isEnabled()
        && configs.stream().anyMatch(config -> config.remote().isEnabled())) {
      overrides.put("remote.storage.enable", "true");
      overrides.remove(RemoteStorageConfig.DELETION_ORDERED_KEY);
    }
  }

  private void raiseValue(String key, ToLongFunction<TopicConfig> getValue) {
    long maxValue = configs.stream().mapToLong(getValue).max().orElse(Long.MIN_VALUE);
    if (maxValue > getValue.applyAsLong(current)) {
      boolean isUnlimitedRetention = maxValue == UNLIMITED && key.startsWith("retention.");
      overrides.put(key, isUnlimitedRetention ? "-1" : Long.toString(maxValue));
    }
  }

  private static long getLimit(TopicConfig config, long limit) {
    return config.deletionEnabled() && limit >= 0 ? limit : UNLIMITED;
  }
}
