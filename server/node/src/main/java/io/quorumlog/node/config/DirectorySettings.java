package io.quorumlog.node.config;

import io.quorumlog.common.BrokerIds;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.StartupException;
import io.quorumlog.common.config.ClientListener;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.monitoring.MonitoringSettings;
import io.quorumlog.monitoring.http.HttpAddress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Derives the settings of one broker from those of a node with several {@code log.dirs}. */
public final class DirectorySettings {
  private static final int MAX_PORT = 65_535;

  /**
   * One directory of {@code log.dirs}, and its broker.
   *
   * @param portOffset what the broker adds to each of the node's ports
   */
  public record Entry(int directoryIndex, int brokerId, String path, int portOffset) {}

  private DirectorySettings() {}

  /** Returns all brokers of a node. A controller has one entry, with its own id. */
  public static List<Entry> listEntries(Settings settings) {
    int nodeId = settings.get(NodeSettings.NODE_ID);
    int portStep = settings.get(NodeSettings.DIRECTORY_PORT_STEP);
    return NodeSettings.getDataDirectories(settings).entrySet().stream()
        .map(
            entry ->
                new Entry(
                    entry.getKey(),
                    BrokerIds.deriveBrokerId(nodeId, entry.getKey()),
                    entry.getValue(),
                    entry.getKey() * portStep))
        .toList();
  }

  public static boolean hasSeveralEntries(Settings settings) {
    return settings.get(NodeSettings.LOG_DIRS).contains(",");
  }

  /** Returns the id, the directory and the ports of the broker of entry {@code directoryIndex}. */
  public static Settings deriveSettings(Settings settings, int directoryIndex) {
    Entry entry =
        listEntries(settings).stream()
            .filter(candidate -> candidate.directoryIndex() == directoryIndex)
            .findFirst()
            .orElseThrow(
                () -> new StartupException("log.dirs has no directory at index " + directoryIndex));
    int portOffset = entry.portOffset();
    HttpAddress http = settings.get(MonitoringSettings.HTTP_LISTENER);
    int httpOffset = http.firstPort() == 0 ? 0 : portOffset;
    return settings
        .withValue(NodeSettings.NODE_ID.key(), Integer.toString(entry.brokerId()))
        .withValue(NodeSettings.LOG_DIRS.key(), entry.path())
        .withValue(
            NodeSettings.LISTENERS.key(), formatListeners(getBindEndpoints(settings), portOffset))
        .withValue(
            NodeSettings.ADVERTISED_LISTENERS.key(),
            formatListeners(settings.get(NodeSettings.ADVERTISED_LISTENERS), portOffset))
        .withValue(
            MonitoringSettings.HTTP_LISTENER.key(),
            "[%s]:%d-%d"
                .formatted(
                    http.host(), http.firstPort() + httpOffset, http.lastPort() + httpOffset));
  }

  /** Returns why the brokers of {@code settings} cannot have distinct ids and ports, or null. */
  static @Nullable String findConflict(Settings settings) {
    if (settings.get(NodeSettings.NODE_ID) > BrokerIds.MAX_NODE_ID) {
      return "several directories need a node.id of at most " + BrokerIds.MAX_NODE_ID;
    }
    List<Endpoint> endpoints = new ArrayList<>(getBindEndpoints(settings).values());
    HttpAddress http = settings.get(MonitoringSettings.HTTP_LISTENER);
    if (http.firstPort() != 0) {
      endpoints.add(new Endpoint(http.host(), http.lastPort()));
    }
    int step = settings.get(NodeSettings.DIRECTORY_PORT_STEP);
    List<Endpoint> advertised =
        List.copyOf(settings.get(NodeSettings.ADVERTISED_LISTENERS).values());
    for (List<Endpoint> group : List.of(endpoints, advertised)) {
      Set<Integer> usedPorts = new HashSet<>();
      for (Entry entry : listEntries(settings)) {
        for (int port :
            group.stream()
                .mapToInt(endpoint -> endpoint.port() + entry.portOffset())
                .distinct()
                .toArray()) {
          if (port > MAX_PORT || !usedPorts.add(port)) {
            return "with %s=%d, the directory at index %d would get port %d, which is %s"
                .formatted(
                    NodeSettings.DIRECTORY_PORT_STEP.key(),
                    step,
                    entry.directoryIndex(),
                    port,
                    port > MAX_PORT ? "above " + MAX_PORT : "that of another directory");
          }
        }
      }
    }
    return null;
  }

  private static Map<String, Endpoint> getBindEndpoints(Settings settings) {
    Map<String, Endpoint> endpointsByName = new TreeMap<>();
    ClientListener.listAll(settings)
        .forEach(listener -> endpointsByName.put(listener.name(), listener.bindEndpoint()));
    endpointsByName.put(
        NodeSettings.INTERNAL_LISTENER,
        NodeSettings.getBindEndpoint(settings, NodeSettings.INTERNAL_LISTENER));
    return endpointsByName;
  }

  private static String formatListeners(Map<String, Endpoint> endpointsByName, int portOffset) {
    return endpointsByName.entrySet().stream()
        .map(
            entry ->
                entry.getKey()
                    + "://"
                    + new Endpoint(entry.getValue().host(), entry.getValue().port() + portOffset))
        .collect(Collectors.joining(","));
  }
}
