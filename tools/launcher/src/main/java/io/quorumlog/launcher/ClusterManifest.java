package io.quorumlog.launcher;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.StartupException;
import io.quorumlog.common.config.Setting;
import io.quorumlog.node.NodeRole;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The contents of {@code cluster.json}.
 *
 * @param bootstrapServers brokers of the whole cluster
 * @param nodes the nodes on this machine
 */
public record ClusterManifest(int formatVersion, String bootstrapServers, List<NodeEntry> nodes) {
  static final int FORMAT_VERSION = 1;

  public ClusterManifest {
    if (formatVersion != FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "formatVersion is %d, but this release reads version %d"
              .formatted(formatVersion, FORMAT_VERSION));
    }
  }

  /**
   * One node.
   *
   * @param pid the process that was started last, or 0
   */
  public record NodeEntry(
      int id,
      NodeRole role,
      long pid,
      String host,
      int port,
      @Nullable String rack,
      String dataDir) {
    @JsonIgnore
    public Endpoint getEndpoint() {
      return new Endpoint(host, port);
    }

    public NodeEntry withProcess(long newPid, Path dataDirectory) {
      return new NodeEntry(id, role, newPid, host, port, rack, dataDirectory.toString());
    }
  }

  public NodeEntry getNode(int nodeId) {
    return nodes.stream()
        .filter(node -> node.id() == nodeId)
        .findFirst()
        .orElseThrow(
            () ->
                new StartupException(
                    "no node %d in this cluster; its nodes are %s"
                        .formatted(nodeId, nodes.stream().map(NodeEntry::id).toList())));
  }

  public List<NodeEntry> listNodes(NodeRole role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  ClusterManifest withAddedNode(NodeEntry added) {
    boolean isServer =
        added.role() == NodeRole.BROKER
            && Setting.parseList(bootstrapServers).size()
                < ClusterDirectory.MAX_BOOTSTRAP_SERVER_COUNT;
    return new ClusterManifest(
        formatVersion,
        isServer ? bootstrapServers + "," + added.getEndpoint() : bootstrapServers,
        Stream.concat(nodes.stream(), Stream.of(added)).toList());
  }

  ClusterManifest withoutNode(int nodeId) {
    String address = getNode(nodeId).getEndpoint().toString();
    return new ClusterManifest(
        formatVersion,
        Setting.parseList(bootstrapServers).stream()
            .filter(server -> !server.equals(address))
            .collect(Collectors.joining(",")),
        nodes.stream().filter(node -> node.id() != nodeId).toList());
  }

  ClusterManifest withNode(NodeEntry replacement) {
    return new ClusterManifest(
        formatVersion,
        bootstrapServers,
        nodes.stream().map(node -> node.id() == replacement.id() ? replacement : node).toList());
  }
}
