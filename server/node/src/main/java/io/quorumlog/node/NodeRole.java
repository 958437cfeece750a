package io.quorumlog.node;

import com.fasterxml.jackson.annotation.JsonValue;
import io.quorumlog.broker.BrokerNode;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Setting;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controller.ControllerNode;
import io.quorumlog.monitoring.MonitoringSettings;
import io.quorumlog.node.logging.LogbackLevels;
import io.quorumlog.node.oauth.JwksTokenVerifier;
import io.quorumlog.node.s3.S3Credentials;
import io.quorumlog.node.s3.S3ObjectStore;
import io.quorumlog.node.s3.S3Settings;
import io.quorumlog.node.warmup.JitWarmup;
import io.quorumlog.runtime.Node;
import io.quorumlog.runtime.NodeRuntime;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The two kinds of node, and the configuration that each accepts. */
public enum NodeRole {
  CONTROLLER,
  BROKER;

  public List<Setting<?>> getSettings() {
    return Stream.<List<Setting<?>>>of(
            this == BROKER ? BrokerNode.SETTINGS : ControllerNode.SETTINGS,
            this == BROKER ? S3Settings.ALL : List.of(),
            MonitoringSettings.ALL,
            List.of(LogbackLevels.LEVELS, JitWarmup.ENABLED))
        .flatMap(List::stream)
        .toList();
  }

  /** Returns the setting of {@code key}, which may have a listener's prefix, or null. */
  public @Nullable Setting<?> findSetting(String key) {
    String baseKey = Settings.removeListenerPrefix(key);
    return getSettings().stream()
        .filter(setting -> setting.key().equals(baseKey))
        .findFirst()
        .orElse(null);
  }

  public boolean acceptsKey(String key) {
    return findSetting(key) != null;
  }

  public String getInternalListenerName() {
    return this == BROKER ? NodeSettings.INTERNAL_LISTENER : NodeSettings.CONTROLLER_LISTENER;
  }

  Node startNode(NodeRuntime runtime, Settings settings, @Nullable S3Credentials store) {
    if (this == BROKER) {
      return BrokerNode.startWithTokenVerifier(
          runtime,
          settings,
          store == null ? null : loop -> S3ObjectStore.open(loop, store),
          // A constructor reference would load the class at every start.
          config -> new JwksTokenVerifier(config));
    }
    MetaPropertiesFile.writeFile(runtime.getDisk(), settings.get(NodeSettings.NODE_ID));
    return ControllerNode.start(runtime, settings);
  }

  /** Returns the role as commands and files spell it. */
  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
