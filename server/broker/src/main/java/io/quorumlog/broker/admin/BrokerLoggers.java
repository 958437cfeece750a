package io.quorumlog.broker.admin;

import io.quorumlog.protocol.admin.AdminRequest.ConfigChange;
import io.quorumlog.runtime.LogLevels;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The resource type {@code BROKER_LOGGER} (KIP-412). A level applies to this process only and needs
 * no controller, so it can be changed during an outage.
 */
record BrokerLoggers(int brokerId, @Nullable LogLevels levels) {
  List<ConfigEntry> listEntries(String resourceName) {
    return getLevels(resourceName).getLevels().entrySet().stream()
        .map(entry -> ConfigEntry.createLoggerEntry(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** Applies all of {@code changes}, or throws the Kafka exception that refuses one. */
  void changeLevels(String resourceName, List<ConfigChange> changes, boolean validateOnly) {
    LogLevels ownLevels = getLevels(resourceName);
    Set<String> loggerNames = ownLevels.getLevels().keySet();
    for (ConfigChange change : changes) {
      if (!loggerNames.contains(change.key())) {
        throw Errors.INVALID_CONFIG.exception("Logger %s does not exist.".formatted(change.key()));
      }
      if (!isDeletion(change)
          && (change.operationId() != OpType.SET.id()
              || !LogLevels.LEVEL_NAMES.contains(Objects.toString(change.value())))) {
        throw Errors.INVALID_CONFIG.exception(
            "The level of %s can only be set to one of %s, or deleted."
                .formatted(change.key(), LogLevels.LEVEL_NAMES));
      }
      if (change.key().equals(LogLevels.AUDIT_LOGGER)
          && !isDeletion(change)
          && LogLevels.LEVEL_NAMES.indexOf(change.value())
              > LogLevels.LEVEL_NAMES.indexOf("INFO")) {
        throw Errors.INVALID_CONFIG.exception(
            "A level above INFO would disable the audit log, which only logger.levels in the broker's configuration file can do.");
      }
    }
    if (!validateOnly) {
      changes.forEach(
          change -> ownLevels.setLevel(change.key(), isDeletion(change) ? null : change.value()));
    }
  }

  private static boolean isDeletion(ConfigChange change) {
    return change.operationId() == OpType.DELETE.id();
  }

  private LogLevels getLevels(String resourceName) {
    if (levels == null || !resourceName.equals(Integer.toString(brokerId))) {
      throw Errors.INVALID_REQUEST.exception(
          "Broker %d has no access to the loggers of '%s'.".formatted(brokerId, resourceName));
    }
    return levels;
  }
}
