package io.quorumlog.broker.admin;

import io.quorumlog.common.config.Setting;
import io.quorumlog.common.config.Settings;
import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.metadata.TopicConfigCatalog;
import io.quorumlog.metadata.TopicConfigKey;
import io.quorumlog.metadata.TopicDefaults;
import io.quorumlog.protocol.ProtocolSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigType;
import org.jspecify.annotations.Nullable;

/**
 * One key of a topic's or a broker's configuration, as responses describe it.
 *
 * @param synonyms the values that the key has, in the order of their precedence
 */
record ConfigEntry(
    Setting<?> setting, ConfigType type, boolean isReadOnly, List<Synonym> synonyms) {
  /** The value that one source has for a key, which that source may call by another name. */
  record Synonym(String name, String value, ConfigSource source) {}

  private static final List<Setting<?>> DYNAMIC_SETTINGS =
      Stream.of(BrokerConfigs.ALL, TopicDefaults.SETTINGS, ProtocolSettings.CONNECTION_LIMITS)
          .flatMap(List::stream)
          .toList();

  static List<ConfigEntry> listTopicEntries(
      String topicName, Map<String, String> overrides, BrokerConfigs configs) {
    Map<String, String> inherited =
        TopicDefaults.extractFrom(configs).selectForTopic(topicName).valuesByTopicKey();
    List<ConfigEntry> entries = new ArrayList<>();
    for (TopicConfigKey<?> key : TopicConfigCatalog.getKeys()) {
      List<Synonym> synonyms = new ArrayList<>();
      addSynonym(synonyms, key.getName(), overrides, ConfigSource.TOPIC_CONFIG);
      String brokerKey = TopicDefaults.findBrokerKey(key.getName());
      if (brokerKey != null && inherited.containsKey(key.getName())) {
        addClusterSynonyms(synonyms, brokerKey, configs);
      }
      synonyms.replaceAll(
          synonym -> new Synonym(synonym.name, key.normalizeValue(synonym.value), synonym.source));
      entries.add(createEntry(key.setting(), convertType(key), false, synonyms));
    }
    return entries;
  }

  /** Lists all keys of the broker {@code brokerId}, whose file holds {@code settings}. */
  static List<ConfigEntry> listBrokerEntries(
      int brokerId, Settings settings, List<Setting<?>> fileSettings, BrokerConfigs configs) {
    Map<String, ConfigEntry> entriesByName = new TreeMap<>();
    for (Setting<?> setting :
        Stream.concat(fileSettings.stream(), DYNAMIC_SETTINGS.stream()).toList()) {
      List<Synonym> synonyms = new ArrayList<>();
      addSynonym(
          synonyms,
          setting.key(),
          configs.getOverrides(brokerId),
          ConfigSource.DYNAMIC_BROKER_CONFIG);
      addClusterSynonyms(synonyms, setting.key(), configs);
      addSynonym(synonyms, setting.key(), settings.values(), ConfigSource.STATIC_BROKER_CONFIG);
      entriesByName.put(
          setting.key(),
          createEntry(setting, inferType(setting), !DYNAMIC_SETTINGS.contains(setting), synonyms));
    }
    return List.copyOf(entriesByName.values());
  }

  /** Lists the cluster-wide defaults that were set with kafka-configs. */
  static List<ConfigEntry> listClusterEntries(BrokerConfigs configs) {
    List<ConfigEntry> entries = new ArrayList<>();
    for (Setting<?> setting : DYNAMIC_SETTINGS) {
      if (configs.getOverrides(BrokerConfigs.CLUSTER_DEFAULT).containsKey(setting.key())) {
        List<Synonym> synonyms = new ArrayList<>();
        addClusterSynonyms(synonyms, setting.key(), configs);
        entries.add(createEntry(setting, inferType(setting), false, synonyms));
      }
    }
    return entries;
  }

  static ConfigEntry createLoggerEntry(String loggerName, String levelName) {
    return new ConfigEntry(
        Setting.ofString(loggerName, null, "The level of this logger."),
        ConfigType.STRING,
        false,
        List.of(new Synonym(loggerName, levelName, ConfigSource.DYNAMIC_BROKER_LOGGER_CONFIG)));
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
    return isSensitive() || synonyms.isEmpty() ? null : synonyms.getFirst().value;
  }

  ConfigSource getSource() {
    return synonyms.isEmpty() ? ConfigSource.DEFAULT_CONFIG : synonyms.getFirst().source;
  }

  private static ConfigEntry createEntry(
      Setting<?> setting, ConfigType type, boolean isReadOnly, List<Synonym> synonyms) {
    String defaultValue = setting.defaultValue();
    if (defaultValue != null) {
      synonyms.add(new Synonym(setting.key(), defaultValue, ConfigSource.DEFAULT_CONFIG));
    }
    return new ConfigEntry(setting, type, isReadOnly, synonyms);
  }

  private static void addClusterSynonyms(
      List<Synonym> synonyms, String key, BrokerConfigs configs) {
    addSynonym(
        synonyms,
        key,
        configs.getOverrides(BrokerConfigs.CLUSTER_DEFAULT),
        ConfigSource.DYNAMIC_DEFAULT_BROKER_CONFIG);
    addSynonym(
        synonyms,
        key,
        configs.getOverrides(BrokerConfigs.CONTROLLER_FILE),
        ConfigSource.STATIC_BROKER_CONFIG);
  }

  private static void addSynonym(
      List<Synonym> synonyms, String key, Map<String, String> values, ConfigSource source) {
    String value = values.get(key);
    if (value != null) {
      synonyms.add(new Synonym(key, value, source));
    }
  }

  private static ConfigType convertType(TopicConfigKey<?> key) {
    return ConfigType.valueOf(key.type().name());
  }

  private static ConfigType inferType(Setting<?> setting) {
    if (setting.isSecret()) {
      return ConfigType.PASSWORD;
    }
    if (setting.equals(BrokerConfigs.CORDONED)) {
      return ConfigType.LIST;
    }
    TopicConfigKey<?> topicKey = TopicDefaults.findTopicKey(setting.key());
    if (topicKey != null) {
      return convertType(topicKey);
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
