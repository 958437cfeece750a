package io.quorumlog.controller.admin;

import io.quorumlog.common.config.Setting;
import io.quorumlog.common.config.Settings;
import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.TopicDefaults;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the topic defaults in the active controller's file into the metadata log. A key that the
 * file lacks keeps its stored value: otherwise a failover to a controller with an incomplete file
 * would shorten the retention of every topic.
 */
final class ConfiguredTopicDefaults {
  private static final Logger LOG = LoggerFactory.getLogger(ConfiguredTopicDefaults.class);
  private static final String RETENTION_KEY = "log.retention.ms";

  /** Bounds one batch. The defaults change in the round after the last such topic. */
  private static final int MAX_PINNED_TOPIC_COUNT = 100;

  private static final Setting<Integer> RETENTION_HOURS =
      Setting.ofInt(
          "log.retention.hours",
          168,
          -1,
          Integer.MAX_VALUE,
          "log.retention.ms in hours, unless that or log.retention.minutes is set.");
  private static final Setting<Integer> RETENTION_MINUTES =
      Setting.ofInt(
          "log.retention.minutes",
          10_080,
          -1,
          Integer.MAX_VALUE,
          "log.retention.ms in minutes, unless that is set.");

  static final List<Setting<?>> SETTINGS =
      Stream.concat(TopicDefaults.SETTINGS.stream(), Stream.of(RETENTION_HOURS, RETENTION_MINUTES))
          .toList();

  private final Map<String, String> initialValues;

  /** Those of {@link #initialValues} that the file still has. */
  private Map<String, String> values;

  ConfiguredTopicDefaults(Settings settings) {
    initialValues = parseValues(settings);
    values = initialValues;
  }

  /**
   * Withdraws the values that {@code settings} no longer has. Another controller may have stored
   * the new ones since its restart, and a failover must not undo that.
   */
  void handleConfigReload(Settings settings) {
    values = parseValues(settings);
    values.entrySet().retainAll(initialValues.entrySet());
  }

  /** Returns no records if {@code image} has the configured values. */
  List<MetadataRecord> planUpdate(ClusterImage image) {
    Map<String, String> stored =
        image.getBrokerConfigs().getOverrides(BrokerConfigs.CONTROLLER_FILE);
    if (stored.entrySet().containsAll(values.entrySet())) {
      return List.of();
    }
    Map<String, String> updated = new TreeMap<>(stored);
    updated.putAll(values);
    var change = new MetadataRecord.SetBrokerConfig(BrokerConfigs.CONTROLLER_FILE, updated);
    List<MetadataRecord> pins =
        RemoteStorageRules.listTopicsInheritingCompaction(image, change).stream()
            .limit(MAX_PINNED_TOPIC_COUNT)
            .<MetadataRecord>map(RemoteStorageRules::pinCleanupPolicy)
            .toList();
    if (!pins.isEmpty()) {
      LOG.info(
          "{} tiered topics keep their cleanup.policy instead of the new default", pins.size());
      return pins;
    }
    LOG.info("Changing the configured topic defaults from {} to {}", stored, updated);
    return List.of(change);
  }

  private static Map<String, String> parseValues(Settings settings) {
    Map<String, String> values = new TreeMap<>();
    putRetention(values, settings, RETENTION_HOURS, TimeUnit.HOURS);
    putRetention(values, settings, RETENTION_MINUTES, TimeUnit.MINUTES);
    for (Setting<?> setting : TopicDefaults.SETTINGS) {
      String value = settings.values().get(setting.key());
      if (value != null) {
        values.put(setting.key(), value.strip());
      }
    }
    return values;
  }

  private static void putRetention(
      Map<String, String> values, Settings settings, Setting<Integer> setting, TimeUnit unit) {
    if (settings.values().containsKey(setting.key())) {
      values.put(RETENTION_KEY, Long.toString(Math.max(-1, unit.toMillis(settings.get(setting)))));
    }
  }
}
