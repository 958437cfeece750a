package io.quorumlog.broker.admin;

import io.quorumlog.common.config.Setting;
import io.quorumlog.common.config.Settings;
import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.metadata.TopicConfigCatalog;
import io.quorumlog.metadata.TopicConfigKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigType;
import org.jspecify.annotations.Nullable;

/**
 * One key of a topic's or a broker's configuration, as responses describe it.
 *
 * @param explicitValue null if the default applies
 * @param explicitSource where an explicit value comes from
 */
record ConfigEntry(
    Setting<?> setting,
    ConfigType type,
    @Nullable String explicitValue,
    ConfigSource explicitSource) {
  /** The broker keys from which Kafka's tools read the defaults of topics. They cannot be set. */
  private static final Map<String, TopicConfigKey<?>> TOPIC_KEYS_BY_BROKER_KEY =
      Map.of(
          "min.insync.replicas", TopicConfigCatalog.MIN_IN_SYNC_REPLICAS,
          "message.max.bytes", TopicConfigCatalog.MAX_MESSAGE_BYTES,
          "log.message.timestamp.type", TopicConfigCatalog.TIMESTAMP_TYPE,
          "log.cleanup.policy", TopicConfigCatalog.CLEANUP_POLICY,
          "log.retention.ms", TopicConfigCatalog.RETENTION_MILLIS,
          "log.retention.bytes", TopicConfigCatalog.RETENTION_BYTES);

  static List<ConfigEntry> listTopicEntries(Map<String, String> overrides) {
    List<ConfigEntry> entries = new ArrayList<>();
    for (TopicConfigKey<?> key : TopicConfigCatalog.getKeys()) {
      String value = overrides.get(key.getName());
      entries.add(
          new ConfigEntry(
              key.setting(),
              convertType(key),
              value == null ? null : key.normalizeValue(value),
              ConfigSource.TOPIC_CONFIG));
    }
    return entries;
  }

  static List<ConfigEntry> listBrokerEntries(Settings settings, List<Setting<?>> brokerSettings) {
    Map<String, ConfigEntry> entriesByName = new TreeMap<>();
    for (Setting<?> setting : brokerSettings) {
      String explicitValue = settings.values().get(setting.key());
      entriesByName.put(
          setting.key(),
          new ConfigEntry(
              setting, inferType(setting), explicitValue, ConfigSource.STATIC_BROKER_CONFIG));
    }
    TOPIC_KEYS_BY_BROKER_KEY.forEach(
        (name, key) -> {
          var setting = Setting.ofString(name, key.getDefaultValue(), key.setting().description());
          entriesByName.put(
              name,
              new ConfigEntry(setting, convertType(key), null, ConfigSource.STATIC_BROKER_CONFIG));
        });
    return List.copyOf(entriesByName.values());
  }

  /** Lists the dynamic keys of a broker, or the cluster-wide defaults that are set. */
  static List<ConfigEntry> listDynamicEntries(BrokerConfigs configs, int brokerId) {
    List<ConfigEntry> entries = new ArrayList<>();
    for (Setting<?> setting : BrokerConfigs.ALL) {
      String defaultValue = configs.getOverrides(BrokerConfigs.CLUSTER_DEFAULT).get(setting.key());
      String value =
          brokerId == BrokerConfigs.CLUSTER_DEFAULT
              ? null
              : configs.getOverrides(brokerId).get(setting.key());
      ConfigType type =
          setting.equals(BrokerConfigs.CORDONED) ? ConfigType.LIST : inferType(setting);
      if (value != null) {
        entries.add(new ConfigEntry(setting, type, value, ConfigSource.DYNAMIC_BROKER_CONFIG));
      } else if (defaultValue != null || brokerId != BrokerConfigs.CLUSTER_DEFAULT) {
        entries.add(
            new ConfigEntry(
                setting, type, defaultValue, ConfigSource.DYNAMIC_DEFAULT_BROKER_CONFIG));
      }
    }
    return entries;
  }

  /**
   * Returns the id that a broker resource names. The empty name stands for the cluster-wide
   * defaults.
   */
  static int parseBrokerName(String name) {
    try {
      return name.isEmpty()
          ? BrokerConfigs.CLUSTER_DEFAULT
          : (int) Setting.parseBoundedLong(name, 0, Integer.MAX_VALUE);
    } catch (IllegalArgumentException e) {
      throw Errors.INVALID_REQUEST.exception(
          "Broker name '%s' is invalid: %s.".formatted(name, e.getMessage()));
    }
  }

  String getName() {
    return setting.key();
  }

  boolean isSensitive() {
    return type == ConfigType.PASSWORD;
  }

  /** Returns the effective value, or null if it is sensitive. */
  @Nullable String getValue() {
    if (isSensitive()) {
      return null;
    }
    return explicitValue != null ? explicitValue : setting.defaultValue();
  }

  ConfigSource getSource() {
    return explicitValue != null ? explicitSource : ConfigSource.DEFAULT_CONFIG;
  }

  private static ConfigType convertType(TopicConfigKey<?> key) {
    return ConfigType.valueOf(key.type().name());
  }

  private static ConfigType inferType(Setting<?> setting) {
    if (setting.isSecret()) {
      return ConfigType.PASSWORD;
    }
    String defaultValue = setting.defaultValue();
    return switch (defaultValue == null ? null : setting.parser().apply(defaultValue)) {
      case Boolean _ -> ConfigType.BOOLEAN;
      case Integer _ -> ConfigType.INT;
      case Long _, Duration _ -> ConfigType.LONG;
      case null, default -> ConfigType.STRING;
    };
  }
}
