package io.quorumlog.controller.admin;

import io.quorumlog.common.config.Setting;
import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.protocol.admin.AdminRequest;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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
        overrides.put(change.key(), validateValue(change));
      }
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
    return List.of(new MetadataRecord.SetBrokerConfig(brokerId, overrides));
  }

  private static String validateValue(AdminRequest.ConfigChange change) {
    Setting<?> setting = BrokerConfigs.findSetting(change.key());
    String value = change.value();
    if (setting == null) {
      throw Errors.INVALID_REQUEST.exception(
          "Cannot update %s dynamically: a broker reads its configuration file at start-up."
              .formatted(change.key()));
    }
    if (value == null || change.operationId() != OpType.SET.id()) {
      throw Errors.INVALID_CONFIG.exception(
          "%s can only be set to a value or deleted.".formatted(change.key()));
    }
    try {
      Object parsed = setting.parser().apply(value);
      // The canonical form of a number bounds the stored length.
      return parsed instanceof Long ? parsed.toString() : value;
    } catch (IllegalArgumentException e) {
      throw Errors.INVALID_CONFIG.exception(
          "Invalid value for %s: %s".formatted(change.key(), e.getMessage()));
    }
  }
}
