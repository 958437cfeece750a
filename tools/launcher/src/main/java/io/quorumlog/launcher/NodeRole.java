package io.quorumlog.launcher;

import com.fasterxml.jackson.annotation.JsonValue;
import io.quorumlog.broker.BrokerNode;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.StartupException;
import io.quorumlog.common.config.ClientListener;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Setting;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controller.ControllerNode;
import io.quorumlog.monitoring.MonitoringSettings;
import io.quorumlog.runtime.Node;
import io.quorumlog.runtime.NodeRuntime;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The two kinds of node, and the configuration that each accepts. */
public enum NodeRole {
  CONTROLLER,
  BROKER;

  /** Kafka's key for the role. The command already names it, so the key is only checked. */
  private static final String PROCESS_ROLES_KEY = "process.roles";

  public List<Setting<?>> getSettings() {
    return Stream.concat(
            (this == BROKER ? BrokerNode.SETTINGS : ControllerNode.SETTINGS).stream(),
            MonitoringSettings.ALL.stream())
        .toList();
  }

  public boolean acceptsKey(String key) {
    String baseKey = Settings.removeListenerPrefix(key);
    return getSettings().stream().anyMatch(setting -> setting.key().equals(baseKey));
  }

  public String getInternalListenerName() {
    return this == BROKER ? NodeSettings.INTERNAL_LISTENER : NodeSettings.CONTROLLER_LISTENER;
  }

  public Node startNode(NodeRuntime runtime, Settings settings) {
    if (this == BROKER) {
      return BrokerNode.start(runtime, settings);
    }
    MetaPropertiesFile.writeFile(runtime.getDisk(), settings.get(NodeSettings.NODE_ID));
    return ControllerNode.start(runtime, settings);
  }

  /**
   * Checks every key and value before the node touches its disk or ports.
   *
   * @throws StartupException naming the first key that is unknown, missing or invalid
   */
  public Settings validateSettings(Map<String, String> values) {
    SortedMap<String, String> remaining = new TreeMap<>(values);
    String declaredRole = remaining.remove(PROCESS_ROLES_KEY);
    if (declaredRole != null && !declaredRole.strip().equals(toString())) {
      throw new StartupException(
          "%s=%s does not match the command '%s'; a process has one role"
              .formatted(PROCESS_ROLES_KEY, declaredRole, this));
    }
    remaining.keySet().forEach(this::checkKey);
    Settings settings = new Settings(remaining);
    getSettings().forEach(settings::get);
    checkListenerNames(settings, NodeSettings.LISTENERS);
    checkListenerNames(settings, NodeSettings.ADVERTISED_LISTENERS);
    if (this == BROKER) {
      ClientListener.listAll(settings);
    }
    return settings;
  }

  private void checkKey(String key) {
    if (acceptsKey(key)) {
      return;
    }
    NodeRole otherRole = this == BROKER ? CONTROLLER : BROKER;
    throw new StartupException(
        otherRole.acceptsKey(key)
            ? "configuration key %s applies to a %s, not to a %s".formatted(key, otherRole, this)
            : "unknown configuration key '%s'".formatted(key));
  }

  private void checkListenerNames(Settings settings, Setting<Map<String, Endpoint>> setting) {
    for (String name : settings.get(setting).keySet()) {
      if (name.equals(NodeSettings.CONTROLLER_LISTENER) != (this == CONTROLLER)) {
        throw new StartupException(
            "%s names the listener %s, which a %s does not have"
                .formatted(setting.key(), name, this));
      }
    }
  }

  /** Returns the role as commands and files spell it. */
  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
