package io.quorumlog.controller.admin;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.config.Setting;
import io.quorumlog.common.config.Settings;
import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.TopicDefaults;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.ProtocolSettings;
import io.quorumlog.protocol.admin.AdminRequest;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.protocol.Errors;

/** Validates changes to the dynamic configuration of a broker and turns them into records. */
final class BrokerConfigChanges {
  private BrokerConfigChanges() {}

  /** Returns no records if the overrides stay the same. */
  static List<MetadataRecord> planChanges(
      ClusterImage image, AdminRequest.BrokerConfiguration request) {
    int brokerId = request.brokerId();
    Map<String, String> previous = image.getBrokerConfigs().getOverrides(brokerId);
    Map<String, String> overrides = new TreeMap<>(request.replacesAll() ? Map.of() : previous);
    for (AdminRequest.ConfigChange change : request.changes()) {
      if (change.operationId() == OpType.DELETE.id()) {
        overrides.remove(change.key());
      } else {
        overrides.put(change.key(), validateValue(brokerId, change));
      }
    }
    if (overrides.containsKey(ProtocolSettings.MAX_CONNECTION_RATE.key())
        && image.getFeatures().level() < FeatureLevels.RATE_QUOTAS) {
      throw Errors.INVALID_CONFIG.exception(
          "A dynamic max.connection.creation.rate needs feature level %d."
              .formatted(FeatureLevels.RATE_QUOTAS));
    }
    // No client could connect to undo this.
    if ("0".equals(overrides.get(ProtocolSettings.MAX_CONNECTIONS_PER_IP.key()))
        && overrides
            .getOrDefault(ProtocolSettings.MAX_CONNECTIONS_PER_IP_OVERRIDES.key(), "")
            .isEmpty()) {
      throw Errors.INVALID_CONFIG.exception(
          "max.connections.per.ip can be 0 only together with max.connections.per.ip.overrides.");
    }
    if (overrides.equals(previous)) {
      return List.of();
    }
    if (!overrides.isEmpty()
        && brokerId != BrokerConfigs.CLUSTER_DEFAULT
        && image.getBroker(brokerId) == null) {
      throw Errors.BROKER_ID_NOT_REGISTERED.exception(
          "Broker %d is not registered.".formatted(brokerId));
    }
    var change = new MetadataRecord.SetBrokerConfig(brokerId, overrides);
    List<TopicImage> tieredTopics =
        RemoteStorageRules.listTopicsInheritingCompaction(image, change);
    if (!tieredTopics.isEmpty()) {
      throw Errors.INVALID_CONFIG.exception(
          "log.cleanup.policy cannot include compact while %d topics with remote.storage.enable inherit it, such as %s. Set their cleanup.policy first."
              .formatted(tieredTopics.size(), tieredTopics.getFirst().getName()));
    }
    return List.of(change);
  }

  /** Returns no records if the location stays the same, or its broker is not registered. */
  static List<MetadataRecord> planStoreLocation(
      ClusterImage image, AdminRequest.SetStoreLocation request) {
    int configId = request.configId();
    Map<String, String> overrides = new TreeMap<>(image.getBrokerConfigs().getOverrides(configId));
    String previous = overrides.put(BrokerConfigs.STORE_LOCATION_KEY, request.location());
    return request.location().equals(previous)
            || (configId != BrokerConfigs.STORE_LOCATION && image.getBroker(configId) == null)
        ? List.of()
        : List.of(new MetadataRecord.SetBrokerConfig(configId, overrides));
  }

  private static Setting<?> findSetting(String key) {
    return Stream.of(BrokerConfigs.ALL, TopicDefaults.SETTINGS, ProtocolSettings.CONNECTION_LIMITS)
        .flatMap(List::stream)
        .filter(setting -> setting.key().equals(key))
        .findFirst()
        .orElseThrow(
            () ->
                Errors.INVALID_REQUEST.exception(
                    "Cannot update %s dynamically: %s.".formatted(key, describeAlternative(key))));
  }

  private static String describeAlternative(String key) {
    String brokerKey =
        key.startsWith("log.retention.") ? "log.retention.ms" : TopicDefaults.findBrokerKey(key);
    if (brokerKey != null) {
      return "use " + brokerKey;
    }
    return Settings.removeListenerPrefix(key).startsWith("ssl.")
        ? "each node reloads its key store, its trust store and the ssl.* keys when their files change"
        : "docs/configuration.md says which keys are dynamic, and which file takes each of the others";
  }

  private static String validateValue(int brokerId, AdminRequest.ConfigChange change) {
    Setting<?> setting = findSetting(change.key());
    String value = change.value();
    if (TopicDefaults.SETTINGS.contains(setting) && brokerId != BrokerConfigs.CLUSTER_DEFAULT) {
      throw Errors.INVALID_REQUEST.exception(
          "%s is a default of all topics, so it cannot be set for one broker: use --entity-default."
              .formatted(change.key()));
    }
    if (List.of(BrokerConfigs.BALANCER_ENABLED, BrokerConfigs.BALANCER_COPY_RATE).contains(setting)
        && brokerId != BrokerConfigs.CLUSTER_DEFAULT) {
      throw Errors.INVALID_REQUEST.exception(
          "%s applies to the whole cluster: use --entity-default.".formatted(change.key()));
    }
    if (setting.equals(BrokerConfigs.CELL) && brokerId == BrokerConfigs.CLUSTER_DEFAULT) {
      throw Errors.INVALID_REQUEST.exception(
          "%s applies to one broker: use --entity-name.".formatted(change.key()));
    }
    if (value == null || change.operationId() != OpType.SET.id()) {
      throw Errors.INVALID_CONFIG.exception(
          "%s can only be set to a value or deleted.".formatted(change.key()));
    }
    try {
      // DescribeConfigs could not encode a longer value.
      if (value.getBytes(StandardCharsets.UTF_8).length > Short.MAX_VALUE) {
        throw new IllegalArgumentException("expected at most %d bytes".formatted(Short.MAX_VALUE));
      }
      Object parsed = setting.parser().apply(value);
      // The canonical form of a number bounds the stored length.
      return parsed instanceof Number ? parsed.toString() : value;
    } catch (IllegalArgumentException e) {
      throw Errors.INVALID_CONFIG.exception(
          "Invalid value for %s: %s".formatted(change.key(), e.getMessage()));
    }
  }
}
