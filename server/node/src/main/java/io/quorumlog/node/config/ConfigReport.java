package io.quorumlog.node.config;

import io.quorumlog.common.BrokerIds;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.StartupException;
import io.quorumlog.common.config.ClientListener;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Setting;
import io.quorumlog.common.config.Settings;
import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.metadata.TopicDefaults;
import io.quorumlog.node.NodeRole;
import io.quorumlog.node.config.KeyFinding.Outcome;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a node does with each key of its configuration, so that one attempt shows all mistakes. */
public final class ConfigReport {
  private static final Logger LOG = LoggerFactory.getLogger(ConfigReport.class);

  /** Kafka's key for the role. The command already names it, so the key is only checked. */
  private static final String PROCESS_ROLES_KEY = "process.roles";

  private static final Pattern QUOTES_OR_COMMENT = Pattern.compile("^\".*\"$|^'.*'$|\\s#");

  private final NodeRole role;
  private final Settings values;
  private final SortedMap<String, KeyFinding> findingsByKey = new TreeMap<>();

  private ConfigReport(NodeRole role, Map<String, String> values) {
    this.role = role;
    this.values = new Settings(values);
    values.forEach((key, value) -> findingsByKey.put(key, classifyKey(key, value)));
    for (Setting<?> setting : role.getSettings()) {
      if (setting.defaultValue() == null && !values.containsKey(setting.key())) {
        refuseKey(setting.key(), "missing required configuration key. " + setting.description());
      }
    }
    if (values.getOrDefault(NodeSettings.SECRET_FILE.key(), "").isBlank()) {
      refuseKey(
          NodeSettings.SECRET_FILE.key(),
          "missing required configuration key: run 'quorumlog create-secret FILE' once, and copy FILE to every node of the cluster");
    }
    checkListeners();
    checkDirectoryCount();
  }

  /** Checks every key and value, and reads no file. */
  public static ConfigReport checkValues(NodeRole role, Map<String, String> values) {
    return new ConfigReport(role, values);
  }

  /** Checks the configuration with which a node would start in this working directory. */
  public static ConfigReport checkStart(
      NodeRole role, @Nullable Path configFile, Map<String, String> overrides) {
    var report = new ConfigReport(role, NodeConfigFiles.mergeValues(configFile, overrides));
    if (report.isValid(NodeSettings.LOG_DIRS)) {
      String value = report.values.get(NodeSettings.LOG_DIRS);
      // One failed or hanging disk must not keep the brokers of the others from starting.
      String mistake =
          DirectorySettings.hasSeveralEntries(report.values)
              ? DataDirectoryCheck.findSyntaxMistake(value)
              : DataDirectoryCheck.findMistake(value, configFile);
      if (mistake != null) {
        report.refuseKey(NodeSettings.LOG_DIRS.key(), mistake);
      }
    }
    return report;
  }

  public boolean hasRefusedKeys() {
    return countKeys(Outcome.REFUSED) > 0;
  }

  /**
   * Returns the applied keys.
   *
   * @throws StartupException with this report if a key is refused
   */
  public Settings getSettings() {
    if (hasRefusedKeys()) {
      throw new StartupException(
          "the %s cannot start with this configuration%n%s".formatted(role, formatReport()));
    }
    Map<String, String> applied = new TreeMap<>(values.values());
    applied.keySet().removeIf(key -> !role.acceptsKey(key));
    return new Settings(applied);
  }

  /** Logs the keys that are ignored, or that may not do what their operator expects. */
  public void logRemarks() {
    for (KeyFinding finding : findingsByKey.values()) {
      if (!finding.remark().isEmpty()) {
        LOG.warn(
            "Configuration key {} is {}. Note: {}",
            finding.key(),
            formatOutcome(finding),
            finding.remark());
      }
    }
  }

  /** Returns one line per key and then the totals. The refused keys come last. */
  public String formatReport() {
    return findingsByKey.values().stream()
            .sorted(Comparator.comparing(KeyFinding::outcome))
            .map(
                finding ->
                    "  %s  %s%s%n"
                        .formatted(
                            formatOutcome(finding),
                            formatKey(finding),
                            finding.remark().isEmpty() ? "" : ": " + finding.remark()))
            .collect(Collectors.joining())
        + "%d applied, %d ignored, %d refused"
            .formatted(
                countKeys(Outcome.APPLIED), countKeys(Outcome.IGNORED), countKeys(Outcome.REFUSED));
  }

  private KeyFinding classifyKey(String key, String value) {
    if (key.equals(PROCESS_ROLES_KEY)) {
      return value.strip().equals(role.toString())
          ? new KeyFinding(Outcome.APPLIED, key, "")
          : new KeyFinding(
              Outcome.REFUSED,
              key,
              "%s=%s does not match the command '%s'; a process has one role, so run brokers and controllers with separate files"
                  .formatted(key, value, role));
    }
    Setting<?> setting = role.findSetting(key);
    if (setting != null) {
      String error = findValueError(setting, value);
      return error == null
          ? new KeyFinding(Outcome.APPLIED, key, KafkaScaleValues.describeRisk(key, value.strip()))
          : new KeyFinding(Outcome.REFUSED, key, error);
    }
    KeyFinding kafkaFinding = KafkaKeys.classifyKey(key, value);
    if (kafkaFinding != null) {
      return kafkaFinding;
    }
    NodeRole otherRole = role == NodeRole.BROKER ? NodeRole.CONTROLLER : NodeRole.BROKER;
    Setting<?> otherSetting = otherRole.findSetting(key);
    if (otherSetting != null) {
      // A controller has no clients and no partitions, so nothing is expected of a broker's key.
      return role == NodeRole.CONTROLLER || value.strip().equals(otherSetting.defaultValue())
          ? new KeyFinding(
              Outcome.IGNORED, key, "it applies to a %s, not to a %s".formatted(otherRole, role))
          : new KeyFinding(
              Outcome.REFUSED,
              key,
              "it applies to a controller, not to a broker: move it to the file of every controller"
                  + (TopicDefaults.findTopicKey(key) == null
                      ? ""
                      : ", or set it with kafka-configs.sh --entity-type brokers --entity-default"));
    }
    if (BrokerConfigs.findSetting(key) != null) {
      return new KeyFinding(
          Outcome.REFUSED, key, "set it with kafka-configs.sh --entity-type brokers");
    }
    List<String> similarKeys =
        Spelling.findSimilarNames(
            key,
            Stream.of(role, otherRole)
                .flatMap(any -> any.getSettings().stream())
                .map(Setting::key));
    return new KeyFinding(
        Outcome.REFUSED,
        key,
        "unknown configuration key '%s'; %s"
            .formatted(
                key,
                similarKeys.isEmpty()
                    ? "docs/configuration.md lists all keys"
                    : "the closest is " + similarKeys.getFirst()));
  }

  private static @Nullable String findValueError(Setting<?> setting, String value) {
    // An existing data directory may have any name, so DataDirectoryCheck examines that key.
    if (!setting.isSecret()
        && !setting.equals(NodeSettings.LOG_DIRS)
        && QUOTES_OR_COMMENT.matcher(value.strip()).find()) {
      return "the value %s would be taken literally, because a properties file has no quotes or inline comments"
          .formatted(value);
    }
    try {
      var _ = setting.parser().apply(value.strip());
      return null;
    } catch (IllegalArgumentException e) {
      return "invalid value '%s': %s"
          .formatted(setting.isSecret() ? "[hidden]" : value, e.getMessage());
    }
  }

  private void checkListeners() {
    List<Setting<Map<String, Endpoint>>> listenerSettings =
        List.of(NodeSettings.LISTENERS, NodeSettings.ADVERTISED_LISTENERS);
    for (Setting<Map<String, Endpoint>> setting : listenerSettings) {
      if (isValid(setting)) {
        values.get(setting).keySet().stream()
            .filter(
                name ->
                    name.equals(NodeSettings.CONTROLLER_LISTENER) != (role == NodeRole.CONTROLLER))
            .forEach(
                name ->
                    refuseKey(
                        setting.key(),
                        "it names the listener %s, which a %s does not have"
                            .formatted(name, role)));
      }
    }
    if (role == NodeRole.BROKER
        && listenerSettings.stream().allMatch(this::isValid)
        && isValid(NodeSettings.SECURITY_PROTOCOLS)) {
      checkBrokerListeners();
    }
  }

  private void checkDirectoryCount() {
    if (isValid(NodeSettings.NODE_ID) && BrokerIds.isDerived(values.get(NodeSettings.NODE_ID))) {
      refuseKey(
          NodeSettings.NODE_ID.key(),
          "the ids from %d to %d are reserved for the further directories in log.dirs"
              .formatted(BrokerIds.MIN_DERIVED_ID, BrokerIds.MAX_DERIVED_ID));
    }
    if (!hasRefusedKeys() && DirectorySettings.hasSeveralEntries(values)) {
      String conflict =
          role == NodeRole.BROKER
              ? DirectorySettings.findConflict(values)
              : "a controller has exactly one directory";
      if (conflict != null) {
        refuseKey(NodeSettings.LOG_DIRS.key(), conflict);
      }
    }
  }

  private void checkBrokerListeners() {
    String key =
        values.values().containsKey(NodeSettings.LISTENERS.key())
            ? NodeSettings.LISTENERS.key()
            : NodeSettings.ADVERTISED_LISTENERS.key();
    try {
      Endpoint internal =
          NodeSettings.getAdvertisedEndpoint(values, NodeSettings.INTERNAL_LISTENER);
      List<Endpoint> clientEndpoints =
          ClientListener.listAll(values).stream()
              .map(listener -> NodeSettings.getAdvertisedEndpoint(values, listener.name()))
              .toList();
      if (!clientEndpoints.stream().allMatch(ConfigReport::isLoopback)
          && !values.get(NodeSettings.LISTENERS).containsKey(NodeSettings.INTERNAL_LISTENER)) {
        findingsByKey.put(
            key,
            new KeyFinding(
                Outcome.APPLIED,
                key,
                "other machines cannot reach this broker's default INTERNAL://%s; add INTERNAL://HOST:9192"
                    .formatted(internal)));
      }
    } catch (StartupException e) {
      refuseKey(key, String.valueOf(e.getMessage()));
    }
  }

  private static boolean isLoopback(Endpoint endpoint) {
    return endpoint.host().matches("localhost|127\\..*|::1");
  }

  private boolean isValid(Setting<?> setting) {
    KeyFinding finding = findingsByKey.get(setting.key());
    return finding == null || finding.outcome() != Outcome.REFUSED;
  }

  private void refuseKey(String key, String remark) {
    findingsByKey.put(key, new KeyFinding(Outcome.REFUSED, key, remark));
  }

  private long countKeys(Outcome outcome) {
    return findingsByKey.values().stream().filter(finding -> finding.outcome() == outcome).count();
  }

  /** Only a known key can be known not to hold a secret. */
  private String formatKey(KeyFinding finding) {
    Setting<?> setting = role.findSetting(finding.key());
    return finding.outcome() != Outcome.APPLIED || setting == null || setting.isSecret()
        ? finding.key()
        : finding.key() + "=" + Objects.requireNonNull(values.values().get(finding.key())).strip();
  }

  private static String formatOutcome(KeyFinding finding) {
    return finding.outcome().name().toLowerCase(Locale.ROOT);
  }
}
