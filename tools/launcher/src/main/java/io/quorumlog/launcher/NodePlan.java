package io.quorumlog.launcher;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.config.ClientListener;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.node.NodeRole;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The identity and addresses of one node of a {@link Topology}.
 *
 * @param port the client port of a broker, or the only port of a controller
 */
public record NodePlan(
    int id, NodeRole role, String host, int port, int internalPort, @Nullable String rack) {
  /** Relative to the node's directory, so that the cluster can be moved. */
  static final String DATA_DIRECTORY = "data";

  private static final int DEFAULT_REPLICATION_FACTOR = 3;

  public Endpoint getEndpoint() {
    return new Endpoint(host, port);
  }

  /** Returns this node's configuration in {@code cluster}. */
  SortedMap<String, String> createSettings(List<NodePlan> cluster) {
    SortedMap<Integer, Endpoint> voters = new TreeMap<>();
    cluster.stream()
        .filter(node -> node.role == NodeRole.CONTROLLER)
        .forEach(node -> voters.put(node.id, node.getEndpoint()));
    SortedMap<String, String> values = createOwnSettings(voters);
    if (role == NodeRole.CONTROLLER) {
      long brokerCount = cluster.stream().filter(node -> node.role == NodeRole.BROKER).count();
      String replicationFactor = Long.toString(Math.min(DEFAULT_REPLICATION_FACTOR, brokerCount));
      values.put("cluster.initial.broker.count", Long.toString(brokerCount));
      values.put("offsets.topic.replication.factor", replicationFactor);
      values.put("default.replication.factor", replicationFactor);
    }
    return values;
  }

  /** Returns the settings that identify and locate this node. */
  SortedMap<String, String> createOwnSettings(SortedMap<Integer, Endpoint> voters) {
    SortedMap<String, String> values = new TreeMap<>();
    values.put(NodeSettings.NODE_ID.key(), Integer.toString(id));
    values.put(NodeSettings.LOG_DIRS.key(), DATA_DIRECTORY);
    values.put(NodeSettings.VOTERS.key(), formatVoters(voters));
    if (role == NodeRole.BROKER) {
      values.put(NodeSettings.RACK.key(), Objects.requireNonNull(rack));
      values.put(
          NodeSettings.LISTENERS.key(),
          "%s://%s,%s://%s"
              .formatted(
                  NodeSettings.CLIENT_LISTENER,
                  getEndpoint(),
                  NodeSettings.INTERNAL_LISTENER,
                  new Endpoint(host, internalPort)));
    } else {
      values.put(
          NodeSettings.LISTENERS.key(), NodeSettings.CONTROLLER_LISTENER + "://" + getEndpoint());
    }
    return values;
  }

  /**
   * Returns this broker's {@code listeners} with the names, and so the security protocols, of
   * another broker's. Further client listeners get the ports after {@link #internalPort}.
   */
  String copyListeners(NodeEntry template, Settings templateSettings) {
    List<String> listeners = new ArrayList<>();
    List<ClientListener> clientListeners =
        new ArrayList<>(ClientListener.listAll(templateSettings));
    clientListeners.sort(
        Comparator.comparing(listener -> listener.bindEndpoint().port() != template.port()));
    for (ClientListener listener : clientListeners) {
      // A further listener may be kept from other machines by the address that it binds.
      String bindHost = listener.bindEndpoint().host();
      Endpoint endpoint =
          listeners.isEmpty()
              ? getEndpoint()
              : new Endpoint(
                  bindHost.equals(template.host()) ? host : bindHost,
                  internalPort + listeners.size());
      listeners.add(listener.name() + "://" + endpoint);
    }
    listeners.add(NodeSettings.INTERNAL_LISTENER + "://" + new Endpoint(host, internalPort));
    return String.join(",", listeners);
  }

  static String formatVoters(SortedMap<Integer, Endpoint> voters) {
    return voters.entrySet().stream()
        .map(voter -> voter.getKey() + "@" + voter.getValue())
        .collect(Collectors.joining(","));
  }
}
