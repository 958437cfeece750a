package io.quorumlog.metadata;

import io.quorumlog.common.config.Setting;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The cluster-wide defaults of topics. They have Kafka's broker keys, but no value per broker: all
 * replicas of a partition must apply the same configuration.
 *
 * @param valuesByTopicKey the defaults that differ from the built-in ones or restate them
 */
public record TopicDefaults(Map<String, String> valuesByTopicKey) {
  public static final TopicDefaults NONE = new TopicDefaults(Map.of());

  private static final Map<String, String> BROKER_KEYS_BY_TOPIC_KEY =
      new TreeMap<>(
          Map.ofEntries(
              Map.entry("cleanup.policy", "log.cleanup.policy"),
              Map.entry("compression.gzip.level", "compression.gzip.level"),
              Map.entry("compression.lz4.level", "compression.lz4.level"),
              Map.entry("compression.type", "compression.type"),
              Map.entry("compression.zstd.level", "compression.zstd.level"),
              Map.entry("delete.retention.ms", "log.cleaner.delete.retention.ms"),
              Map.entry("max.compaction.lag.ms", "log.cleaner.max.compaction.lag.ms"),
              Map.entry("max.message.bytes", "message.max.bytes"),
              Map.entry("message.timestamp.after.max.ms", "log.message.timestamp.after.max.ms"),
              Map.entry("message.timestamp.before.max.ms", "log.message.timestamp.before.max.ms"),
              Map.entry("message.timestamp.type", "log.message.timestamp.type"),
              Map.entry("min.cleanable.dirty.ratio", "log.cleaner.min.cleanable.ratio"),
              Map.entry("min.compaction.lag.ms", "log.cleaner.min.compaction.lag.ms"),
              Map.entry("min.insync.replicas", "min.insync.replicas"),
              Map.entry("retention.bytes", "log.retention.bytes"),
              Map.entry("retention.ms", "log.retention.ms")));

  /** The broker keys, each with the default and the parser of its topic key. */
  public static final List<Setting<?>> SETTINGS =
      BROKER_KEYS_BY_TOPIC_KEY.entrySet().stream()
          .<Setting<?>>map(entry -> defineSetting(entry.getKey(), entry.getValue()))
          .toList();

  /** Returns the broker key that sets the default of {@code topicKey}, or null. */
  public static @Nullable String findBrokerKey(String topicKey) {
    return BROKER_KEYS_BY_TOPIC_KEY.get(topicKey);
  }

  /** Returns the topic key whose default {@code brokerKey} sets, or null. */
  public static @Nullable TopicConfigKey<?> findTopicKey(String brokerKey) {
    return BROKER_KEYS_BY_TOPIC_KEY.entrySet().stream()
        .filter(entry -> entry.getValue().equals(brokerKey))
        .findFirst()
        .map(entry -> TopicConfigCatalog.findKey(entry.getKey()))
        .orElse(null);
  }

  /** A value that was set with kafka-configs takes precedence over the controllers' files. */
  public static TopicDefaults extractFrom(BrokerConfigs configs) {
    Map<String, String> values = new TreeMap<>(configs.getOverrides(BrokerConfigs.CONTROLLER_FILE));
    values.putAll(configs.getOverrides(BrokerConfigs.CLUSTER_DEFAULT));
    Map<String, String> valuesByTopicKey = new TreeMap<>();
    BROKER_KEYS_BY_TOPIC_KEY.forEach(
        (topicKey, brokerKey) ->
            valuesByTopicKey.compute(topicKey, (_, _) -> values.get(brokerKey)));
    return new TopicDefaults(valuesByTopicKey);
  }

  /**
   * Returns the defaults that apply to {@code topicName}. The offsets topic inherits only the
   * minimum ISR, because retention, compaction or a size limit could lose committed offsets.
   */
  public TopicDefaults selectForTopic(String topicName) {
    if (!topicName.equals(TopicImage.OFFSETS_TOPIC_NAME)) {
      return this;
    }
    String key = TopicConfigCatalog.MIN_IN_SYNC_REPLICAS.getName();
    String value = valuesByTopicKey.get(key);
    return value == null ? NONE : new TopicDefaults(Map.of(key, value));
  }

  private static Setting<?> defineSetting(String topicKey, String brokerKey) {
    Setting<?> setting = Objects.requireNonNull(TopicConfigCatalog.findKey(topicKey)).setting();
    return new Setting<>(
        brokerKey,
        setting.defaultValue(),
        setting.parser(),
        "The default of the topic key %s. %s".formatted(topicKey, setting.description()));
  }
}
