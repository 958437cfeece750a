package io.quorumlog.controller.admin;

import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.MetadataRecord.SetTopicConfig;
import io.quorumlog.metadata.TopicConfigCatalog;
import io.quorumlog.metadata.TopicConfigKey;
import io.quorumlog.metadata.TopicDefaults;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.admin.AdminRequest.ConfigChange;
import io.quorumlog.protocol.admin.AdminRequest.TopicConfiguration;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.protocol.Errors;

/** Validates changes to a topic's configuration and turns them into records. */
final class TopicConfigChanges {
  private TopicConfigChanges() {}

  /** Returns no records if the overrides stay the same. */
  static List<MetadataRecord> planChanges(
      ClusterImage image, TopicImage topic, TopicConfiguration request) {
    TopicDefaults defaults = TopicDefaults.extractFrom(image.getBrokerConfigs());
    Map<String, String> previous = topic.getConfig().overrides();
    Map<String, String> next =
        applyChanges(
            defaults.selectForTopic(topic.getName()),
            request.replacesAll() ? Map.of() : previous,
            request.changes());
    RemoteStorageRules.updateDeletionOrder(image, topic, next);
    if (next.equals(previous)) {
      return List.of();
    }
    if (!removeThrottles(next).equals(removeThrottles(previous))) {
      OffsetsTopic.checkUnprotected(topic, "another configuration could lose committed offsets");
    }
    RemoteStorageRules.checkOverrides(image, topic.getConfig().remote().isEnabled(), next);
    return List.of(new SetTopicConfig(topic.getId(), next));
  }

  /**
   * Returns the overrides after {@code changes}, by key. Applying them twice has the same result.
   */
  static Map<String, String> applyChanges(
      TopicDefaults defaults, Map<String, String> previousOverrides, List<ConfigChange> changes) {
    Map<String, String> overrides = new TreeMap<>(previousOverrides);
    Set<String> changedKeys = new HashSet<>();
    for (ConfigChange change : changes) {
      OpType operation = OpType.forId((byte) change.operationId());
      if (operation == null || !changedKeys.add(change.key())) {
        throw Errors.INVALID_REQUEST.exception(
            "Configuration %s is listed twice or has the unknown operation %d."
                .formatted(change.key(), change.operationId()));
      }
      if (operation == OpType.DELETE) {
        overrides.remove(change.key());
      } else {
        overrides.put(change.key(), computeValue(change, operation, overrides, defaults));
      }
    }
    return overrides;
  }

  private static Map<String, String> removeThrottles(Map<String, String> allOverrides) {
    Map<String, String> overrides = new TreeMap<>(allOverrides);
    overrides.remove(TopicConfigCatalog.THROTTLED_LEADERS.getName());
    overrides.remove(TopicConfigCatalog.THROTTLED_FOLLOWERS.getName());
    return overrides;
  }

  private static String computeValue(
      ConfigChange change,
      OpType operation,
      Map<String, String> overrides,
      TopicDefaults defaults) {
    TopicConfigKey<?> key = TopicConfigCatalog.findKey(change.key());
    if (key == null) {
      throw Errors.INVALID_CONFIG.exception("Unknown topic config name: " + change.key());
    }
    String value = change.value();
    if (value == null) {
      throw Errors.INVALID_CONFIG.exception(
          "Null value not supported for topic config " + change.key());
    }
    if (operation != OpType.SET) {
      if (key.type() != TopicConfigKey.ValueType.LIST) {
        throw Errors.INVALID_CONFIG.exception(
            "Cannot %s to key %s because its type is not LIST.".formatted(operation, change.key()));
      }
      String defaultValue =
          defaults.valuesByTopicKey().getOrDefault(change.key(), key.getDefaultValue());
      Set<String> elements =
          new LinkedHashSet<>(
              TopicConfigKey.splitList(overrides.getOrDefault(change.key(), defaultValue)));
      TopicConfigKey.splitList(value)
          .forEach(operation == OpType.APPEND ? elements::add : elements::remove);
      value = String.join(",", elements);
    }
    // DescribeConfigs could not encode a longer value.
    if (value.getBytes(StandardCharsets.UTF_8).length > Short.MAX_VALUE) {
      throw Errors.INVALID_CONFIG.exception(
          "The value of %s exceeds %d bytes.".formatted(change.key(), Short.MAX_VALUE));
    }
    String error = key.findValueError(value);
    if (error != null) {
      throw Errors.INVALID_CONFIG.exception(error);
    }
    return value;
  }
}
