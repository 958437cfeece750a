package io.quorumlog.launcher;

import io.quorumlog.common.BrokerIds;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.StartupException;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.monitoring.NodeMonitor;
import io.quorumlog.node.NodeRole;
import io.quorumlog.node.config.DirectorySettings;
import io.quorumlog.node.config.PropertiesReader;
import io.quorumlog.raft.log.StoredMetadataLog;
import io.quorumlog.raft.observer.ClusterIdPin;
import io.quorumlog.runtime.system.ReadOnlyDisk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * The files of a launched cluster: {@code cluster.json}, and for each node its configuration, log
 * and data directory.
 */
public record ClusterDirectory(Path path) {
  /** Bootstrap lists stay short, because a client needs only one live broker. */
  static final int MAX_BOOTSTRAP_SERVER_COUNT = 24;

  public ClusterDirectory {
    path = path.toAbsolutePath().normalize();
  }

  public boolean containsCluster() {
    return Files.exists(getManifestFile());
  }

  public ClusterManifest readManifest() {
    if (!containsCluster()) {
      throw new StartupException("no cluster in %s: cluster.json is missing".formatted(path));
    }
    return JsonFiles.readValue(getManifestFile(), ClusterManifest.class);
  }

  public void writeManifest(ClusterManifest manifest) throws IOException {
    JsonFiles.writeValue(getManifestFile(), manifest);
  }

  public Path getConfigFile(int nodeId) {
    return getNodeDirectory(nodeId).resolve("node.properties");
  }

  Settings readSettings(int nodeId) {
    return new Settings(PropertiesReader.readValues(getConfigFile(nodeId)));
  }

  /** Returns the controllers' addresses in the configurations of this directory's nodes. */
  public Set<Endpoint> readVoterEndpoints() {
    return readManifest().nodes().stream()
        .flatMap(node -> readSettings(node.id()).get(NodeSettings.VOTERS).values().stream())
        .collect(Collectors.toSet());
  }

  public Path getLogFile(int nodeId) {
    return getNodeDirectory(nodeId).resolve("node.log");
  }

  /**
   * Returns the node's {@code log.dirs}, which an operator may have edited, by the id of the broker
   * or controller that uses each.
   */
  public SequencedMap<Integer, Path> listDataDirectories(int nodeId) {
    SequencedMap<Integer, Path> pathsById = new LinkedHashMap<>();
    for (DirectorySettings.Entry entry : listEntries(nodeId)) {
      pathsById.put(entry.brokerId(), getNodeDirectory(nodeId).resolve(entry.path()));
    }
    return pathsById;
  }

  /**
   * Returns the directory of one broker or controller. A node can have {@linkplain
   * #listDataDirectories several brokers}, and need not have one with its own id.
   */
  public Path getDataDirectory(int memberId) {
    Path dataDirectory = listDataDirectories(BrokerIds.getNodeId(memberId)).get(memberId);
    if (dataDirectory == null) {
      throw new StartupException(
          "log.dirs in %s has no directory for broker %d"
              .formatted(getConfigFile(BrokerIds.getNodeId(memberId)), memberId));
    }
    return dataDirectory;
  }

  /** Returns each broker of {@code node} with its own id, port and directory, or the controller. */
  public List<NodeEntry> listMembers(NodeEntry node) {
    return listEntries(node.id()).stream()
        .map(
            entry ->
                new NodeEntry(
                    entry.brokerId(),
                    node.role(),
                    node.pid(),
                    node.host(),
                    node.port() + entry.portOffset(),
                    node.rack(),
                    getNodeDirectory(node.id()).resolve(entry.path()).toString()))
        .toList();
  }

  /** Returns the directory that the manifest shows for the node. */
  public Path getFirstDataDirectory(int nodeId) {
    return listDataDirectories(nodeId).firstEntry().getValue();
  }

  List<DirectorySettings.Entry> listEntries(int nodeId) {
    Map<String, String> values =
        Files.exists(getConfigFile(nodeId))
            ? PropertiesReader.readValues(getConfigFile(nodeId))
            : Map.of(NodeSettings.LOG_DIRS.key(), NodePlan.DATA_DIRECTORY);
    return DirectorySettings.listEntries(
        new Settings(values).withValue(NodeSettings.NODE_ID.key(), Integer.toString(nodeId)));
  }

  /**
   * Returns the base URL of the HTTP endpoints of the latest process of a broker or controller, or
   * null if it has never served them.
   */
  public @Nullable String readHttpUrl(int memberId) throws IOException {
    Path file = getDataDirectory(memberId).resolve(NodeMonitor.URL_FILE_NAME);
    // The file is empty while a starting node writes it.
    String url = Files.exists(file) ? Files.readString(file) : "";
    return url.isEmpty() ? null : url;
  }

  /**
   * Returns the cluster id, as clients see it, of the first broker that has stored one, or null.
   */
  public @Nullable String findClusterId() {
    for (NodeEntry node : readManifest().listNodes(NodeRole.BROKER)) {
      for (Path dataDirectory : listDataDirectories(node.id()).values()) {
        try {
          UUID id = ClusterIdPin.readClusterId(new ReadOnlyDisk(dataDirectory));
          if (id != null) {
            return new Uuid(id.getMostSignificantBits(), id.getLeastSignificantBits()).toString();
          }
        } catch (IOException _) {
          // The disk has failed, and another one has the same id.
        }
      }
    }
    return null;
  }

  /** Returns the metadata log of each member of {@code nodes}, unless it is empty or damaged. */
  Map<Integer, StoredMetadataLog> readMetadataLogs(List<NodeEntry> nodes) {
    Map<Integer, StoredMetadataLog> logsById = new TreeMap<>();
    for (NodeEntry member : nodes.stream().flatMap(node -> listMembers(node).stream()).toList()) {
      try {
        StoredMetadataLog log =
            StoredMetadataLog.readLog(new ReadOnlyDisk(Path.of(member.dataDir())));
        if (log.damage() == null && log.entries().getEndOffset() > 0) {
          logsById.put(member.id(), log);
        }
      } catch (IOException | StartupException _) {
        // The node reports this when it starts.
      }
    }
    return logsById;
  }

  /** Excludes other launcher processes from this directory until the result is closed. */
  Closeable lockDirectory() throws IOException {
    FileChannel channel =
        FileChannel.open(
            path.resolve("launcher.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    channel.lock();
    return channel;
  }

  /** Returns the manifest of the nodes of {@code cluster} that {@code isLocal} selects. */
  public ClusterManifest planManifest(List<NodePlan> cluster, Predicate<NodePlan> isLocal) {
    List<NodeEntry> entries = cluster.stream().filter(isLocal).map(this::createEntry).toList();
    if (entries.isEmpty()) {
      throw new StartupException("the topology has no node on the host that --host names");
    }
    List<NodePlan> brokers =
        cluster.stream().filter(node -> node.role() == NodeRole.BROKER).toList();
    int serverCount = Math.min(brokers.size(), MAX_BOOTSTRAP_SERVER_COUNT);
    String bootstrapServers =
        IntStream.range(0, serverCount)
            .mapToObj(
                index -> brokers.get(index * brokers.size() / serverCount).getEndpoint().toString())
            .collect(Collectors.joining(","));
    return new ClusterManifest(ClusterManifest.FORMAT_VERSION, bootstrapServers, entries);
  }

  NodeEntry createEntry(NodePlan node) {
    return new NodeEntry(
        node.id(),
        node.role(),
        0,
        node.host(),
        node.port(),
        node.rack(),
        getFirstDataDirectory(node.id()).toString());
  }

  public Path getNodeDirectory(int nodeId) {
    return path.resolve("node-" + nodeId);
  }

  private Path getManifestFile() {
    return path.resolve("cluster.json");
  }
}
