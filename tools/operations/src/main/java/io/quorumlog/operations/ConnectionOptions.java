package io.quorumlog.operations;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.StartupException;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.launcher.ClusterDirectory;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.launcher.ClusterProcesses;
import io.quorumlog.node.NodeRole;
import io.quorumlog.node.config.PropertiesReader;
import io.quorumlog.protocol.admin.AdminRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options with which a command finds a running cluster and authenticates to it. */
public final class ConnectionOptions {
  private static final String DEFAULT_DIRECTORY = "cluster-data";

  @Option(
      names = "--bootstrap-server",
      paramLabel = "HOST:PORT",
      description = "Brokers of the cluster, separated by commas.")
  private @Nullable String bootstrapServers;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description =
          "A directory of 'cluster start', in place of --bootstrap-server (default: "
              + DEFAULT_DIRECTORY
              + ").")
  private @Nullable Path path;

  @Option(
      names = "--command-config",
      paramLabel = "FILE",
      description = "Properties for Kafka's admin client, such as those of TLS and SASL.")
  private @Nullable Path commandConfigFile;

  public ClusterDirectory getDirectory() {
    return new ClusterDirectory(path == null ? Path.of(DEFAULT_DIRECTORY) : path);
  }

  /** Returns the brokers of {@link #getDirectory}, if it was given or names the cluster. */
  List<NodeEntry> listLocalBrokers() {
    if (path == null && readProperties().containsKey(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG)) {
      return List.of();
    }
    ClusterDirectory directory = getDirectory();
    return directory.readManifest().listNodes(NodeRole.BROKER).stream()
        .flatMap(node -> directory.listMembers(node).stream())
        .toList();
  }

  /** Returns a client for brokers that may be down at present. */
  public static Admin connectTo(String bootstrapServers) {
    return createClient(forServers(bootstrapServers).readProperties());
  }

  public static ConnectionOptions forServers(String bootstrapServers) {
    var options = new ConnectionOptions();
    options.bootstrapServers = bootstrapServers;
    return options;
  }

  /** Returns a client to which a broker has responded. */
  public Admin createAdmin() throws InterruptedException {
    Map<String, Object> properties = readProperties();
    if (!properties.containsKey(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG)) {
      new ClusterProcesses(getDirectory()).checkPortsOwned();
      properties.put(
          AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG,
          getDirectory().readManifest().bootstrapServers());
    }
    Admin admin = createClient(properties);
    try {
      BootstrapCheck.checkServers(
          admin, String.valueOf(properties.get(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG)));
      return admin;
    } catch (StartupException e) {
      admin.close(Duration.ZERO);
      throw e;
    }
  }

  /**
   * Like {@link #createAdmin}, for a command that asks the cluster and then stops or deletes nodes
   * of {@link #getDirectory}. It refuses if those belong to another cluster.
   */
  public Admin createAdminOfDirectory() throws InterruptedException {
    ClusterDirectory directory = getDirectory();
    Set<Endpoint> configuredVoters = directory.readVoterEndpoints();
    new ClusterProcesses(directory).checkPortsOwned();
    Admin admin = createAdmin();
    try {
      checkClusterId(directory, admin);
      if (StopCheck.readQuorum(admin).nodes().values().stream()
          .flatMap(node -> node.endpoints().stream())
          .filter(endpoint -> endpoint.listener().equals(NodeSettings.CONTROLLER_LISTENER))
          .noneMatch(
              voter -> configuredVoters.contains(new Endpoint(voter.host(), voter.port())))) {
        throw new StartupException(
            "the nodes of %s belong to another cluster than the bootstrap servers, which have none of the controllers %s: check --dir and controller.quorum.voters"
                .formatted(directory.path(), configuredVoters));
      }
      return admin;
    } catch (StartupException e) {
      admin.close(Duration.ZERO);
      throw e;
    }
  }

  /** Returns a client with the same credentials for {@code server}, which may be down. */
  Admin createAdminAt(Endpoint server) {
    ConnectionOptions options = forServers(server.toString());
    options.commandConfigFile = commandConfigFile;
    return createClient(options.readProperties());
  }

  /** Another cluster may have taken over the addresses of the nodes on other machines. */
  private static void checkClusterId(ClusterDirectory directory, Admin admin)
      throws InterruptedException {
    String storedId = directory.findClusterId();
    String clusterId =
        AdminCalls.getResult("describe the cluster", admin.describeCluster().clusterId());
    if (storedId != null && !storedId.equals(clusterId)) {
      throw new StartupException(
          "the nodes of %s belong to another cluster than the bootstrap servers: their cluster ids are %s and %s"
              .formatted(directory.path(), storedId, clusterId));
    }
  }

  private Map<String, Object> readProperties() {
    Map<String, Object> properties = new HashMap<>();
    // A broker that hangs must not use up the client's whole timeout of 60 s.
    properties.put(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG, 10_000);
    // The client checks that timeout only when its thread wakes, as it does to refresh metadata.
    properties.put(AdminClientConfig.METADATA_MAX_AGE_CONFIG, 2_000);
    if (commandConfigFile != null) {
      properties.putAll(PropertiesReader.readValues(commandConfigFile));
    }
    properties.put(
        AdminClientConfig.CLIENT_ID_CONFIG, AdminRequest.ReassignPartitions.PLANNER_CLIENT_ID);
    if (bootstrapServers != null) {
      properties.put(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG, bootstrapServers);
    }
    return properties;
  }

  private static Admin createClient(Map<String, Object> properties) {
    try {
      return Admin.create(properties);
    } catch (KafkaException e) {
      throw new StartupException(
          "cannot create the admin client: "
              + Objects.requireNonNullElse(e.getCause(), e).getMessage(),
          e);
    }
  }
}
