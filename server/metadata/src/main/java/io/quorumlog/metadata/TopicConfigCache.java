package io.quorumlog.metadata;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/** Many topics have equal overrides, whose configuration is then parsed once. */
final class TopicConfigCache {
  /** While a snapshot is decoded, most entries duplicate objects of the previous image. */
  private static final int MAX_ENTRY_COUNT = 100;

  private record Inputs(TopicDefaults defaults, Map<String, String> overrides) {}

  private final TopicDefaults defaults;
  private final Map<Inputs, TopicConfig> configsByInputs = new HashMap<>();

  TopicConfigCache(BrokerConfigs brokerConfigs) {
    defaults = TopicDefaults.extractFrom(brokerConfigs);
  }

  TopicDefaults getDefaults() {
    return defaults;
  }

  TopicConfig getConfig(String topicName, Map<String, String> overrides) {
    return findOrCreateConfig(
        topicName,
        overrides,
        inputs -> TopicConfigCatalog.createConfig(inputs.defaults, overrides));
  }

  /** Returns the overrides of {@code previous} on top of this cache's defaults. */
  TopicConfig replaceDefaults(String topicName, TopicConfig previous) {
    return findOrCreateConfig(
        topicName,
        previous.overrides(),
        inputs -> TopicConfigCatalog.replaceDefaults(inputs.defaults, previous));
  }

  private TopicConfig findOrCreateConfig(
      String topicName, Map<String, String> overrides, Function<Inputs, TopicConfig> factory) {
    if (configsByInputs.size() == MAX_ENTRY_COUNT) {
      configsByInputs.clear();
    }
    return configsByInputs.computeIfAbsent(
        new Inputs(defaults.selectForTopic(topicName), overrides), factory);
  }
}
