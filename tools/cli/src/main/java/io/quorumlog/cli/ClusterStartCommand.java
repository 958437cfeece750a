package io.quorumlog.cli;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.StartupException;
import io.quorumlog.launcher.ClusterConfigurator;
import io.quorumlog.launcher.ClusterDirectory;
import io.quorumlog.launcher.ClusterManifest;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.launcher.ClusterProcesses;
import io.quorumlog.launcher.ClusterSecrets;
import io.quorumlog.launcher.JsonFiles;
import io.quorumlog.launcher.NodePlan;
import io.quorumlog.launcher.Topology;
import io.quorumlog.node.NodeRole;
import io.quorumlog.node.config.NodeConfigFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Creates or resumes a cluster directory and starts its nodes. */
@Command(
    name = "start",
    description =
        "Creates a cluster in DIR, or resumes the one that is there, and returns when every node serves.")
final class ClusterStartCommand implements Callable<Integer> {
  private static final int DEFAULT_NODE_COUNT = 3;
  private static final int DEFAULT_BASE_PORT = 9092;

  @Mixin private DirectoryOption directoryOption = new DirectoryOption();

  @Option(
      names = "--controllers",
      paramLabel = "N",
      description = "The number of controllers (default: 3).")
  private @Nullable Integer controllerCount;

  @Option(
      names = "--brokers",
      paramLabel = "M",
      description = "The number of brokers (default: 3).")
  private @Nullable Integer brokerCount;

  @Option(
      names = "--racks",
      paramLabel = "R",
      description = "The number of racks over which brokers are spread (default: 3).")
  private @Nullable Integer rackCount;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "The first of 2M+N consecutive ports (default: 9092).")
  private @Nullable Integer basePort;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description =
          "Sets a configuration key on every node that has it. The value is kept for later starts.")
  private Map<String, String> overrides = new LinkedHashMap<>();

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description =
          "A properties file whose keys are set as with --set. Passwords must be given this way.")
  private @Nullable Path configFile;

  @Option(
      names = "--secret-file",
      paramLabel = "FILE",
      description =
          "The cluster secret, from 'quorumlog create-secret'. It is copied to DIR. A cluster on one machine generates its own.")
  private @Nullable Path secretFile;

  @Option(
      names = "--topology",
      paramLabel = "FILE",
      description =
          "A JSON file that lists the machines of a cluster. Run the command on all of them at once.")
  private @Nullable Path topologyFile;

  @Option(
      names = "--host",
      paramLabel = "NAME",
      description = "This machine's name in the topology.")
  private @Nullable String hostName;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait until every node serves (default: ${DEFAULT-VALUE}).")
  private int timeoutSeconds = 180;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterDirectory directory = directoryOption.getDirectory();
    Map<String, String> values = NodeConfigFiles.mergeValues(configFile, overrides);
    // Running nodes reload the secret, so an existing one is replaced only after every check.
    boolean hasSecret = Files.exists(ClusterSecrets.getSecretFile(directory));
    if (secretFile != null && !hasSecret) {
      ClusterSecrets.importSecretFile(directory, secretFile);
    }
    ClusterProcesses processes = new ClusterProcesses(directory);
    if (directory.containsCluster()) {
      checkSameShape(directory);
      processes.checkPortsUnused();
      if (!values.isEmpty()) {
        new ClusterConfigurator(directory).reconfigureCluster(values);
      }
      ClusterSecrets.addMissingSecret(directory, directory.readManifest().nodes().getFirst().id());
    } else {
      Topology topology = createTopology(DEFAULT_NODE_COUNT, DEFAULT_NODE_COUNT);
      new ClusterConfigurator(directory)
          .createCluster(
              topology.planNodes(
                  Objects.requireNonNullElse(basePort, DEFAULT_BASE_PORT),
                  Objects.requireNonNullElse(rackCount, DEFAULT_NODE_COUNT)),
              this::isLocal,
              values);
    }
    if (secretFile != null && hasSecret) {
      ClusterSecrets.importSecretFile(directory, secretFile);
    }
    Thread abortHook = new Thread(processes::abortSpawnedNodes, "abort-start");
    Runtime.getRuntime().addShutdownHook(abortHook);
    List<Integer> skippedIds;
    try {
      skippedIds = processes.startCluster(Duration.ofSeconds(timeoutSeconds));
    } catch (StartupException e) {
      // It has stopped the nodes that must not keep running.
      Runtime.getRuntime().removeShutdownHook(abortHook);
      throw e;
    }
    Runtime.getRuntime().removeShutdownHook(abortHook);
    ClusterManifest manifest = directory.readManifest();
    System.out.printf(
        "%d controllers and %d brokers serve from %s.%nbootstrap.servers=%s%n",
        manifest.listNodes(NodeRole.CONTROLLER).size(),
        manifest.listNodes(NodeRole.BROKER).size() - skippedIds.size(),
        directory.path(),
        manifest.bootstrapServers());
    for (int nodeId : skippedIds) {
      System.err.printf(
          "Node %1$d is decommissioned and stays stopped. 'cluster remove-node %1$d' deletes it, and 'cluster start-node %1$d' registers it again.%n",
          nodeId);
    }
    for (NodeEntry node : manifest.listNodes(NodeRole.BROKER)) {
      directory.listMembers(node).stream()
          .filter(broker -> !Files.isDirectory(Path.of(broker.dataDir())))
          .forEach(
              broker ->
                  System.err.printf(
                      "Broker %d does not serve, because %s is missing.%n",
                      broker.id(), broker.dataDir()));
    }
    for (NodeEntry controller : manifest.listNodes(NodeRole.CONTROLLER)) {
      String url = directory.readHttpUrl(controller.id());
      if (url != null) {
        System.out.println("Dashboard: " + url);
        break;
      }
    }
    return 0;
  }

  private Topology createTopology(int defaultControllerCount, int defaultBrokerCount) {
    if ((topologyFile == null) != (hostName == null)) {
      throw new StartupException("--topology and --host must be given together");
    }
    if (topologyFile == null) {
      return Topology.createLocal(
          Objects.requireNonNullElse(controllerCount, defaultControllerCount),
          Objects.requireNonNullElse(brokerCount, defaultBrokerCount));
    }
    if (controllerCount != null || brokerCount != null) {
      throw new StartupException(
          "--controllers and --brokers cannot be combined with --topology, which gives the counts");
    }
    return JsonFiles.readValue(topologyFile, Topology.class);
  }

  private boolean isLocal(NodePlan node) {
    return hostName == null || node.host().equals(hostName);
  }

  /**
   * Refuses options that describe another cluster than the one in {@code directory}. Omitted
   * options take its values.
   */
  private void checkSameShape(ClusterDirectory directory) {
    if (Stream.of(controllerCount, brokerCount, rackCount, basePort, topologyFile, hostName)
        .allMatch(Objects::isNull)) {
      return;
    }
    ClusterManifest existing = directory.readManifest();
    List<NodeEntry> brokers = existing.listNodes(NodeRole.BROKER);
    int existingControllerCount = existing.listNodes(NodeRole.CONTROLLER).size();
    int existingBasePort = existing.nodes().stream().mapToInt(NodeEntry::port).min().orElseThrow();
    int existingRackCount =
        Math.max(1, (int) brokers.stream().map(NodeEntry::rack).distinct().count());
    Topology topology = createTopology(existingControllerCount, brokers.size());
    List<NodePlan> plans =
        topology.planNodes(
            Objects.requireNonNullElse(basePort, existingBasePort),
            Objects.requireNonNullElse(
                rackCount, topologyFile == null ? existingRackCount : DEFAULT_NODE_COUNT));
    ClusterManifest requested = directory.planManifest(plans, this::isLocal);
    if (!requested
        .nodes()
        .equals(
            existing.nodes().stream()
                .map(node -> node.withProcess(0, directory.getFirstDataDirectory(node.id())))
                .toList())) {
      throw new StartupException(
          "%s holds a different cluster (%d controllers, %d brokers, %d racks, base port %d): omit those options to resume it, or choose another --dir"
              .formatted(
                  directory.path(),
                  existingControllerCount,
                  brokers.size(),
                  existingRackCount,
                  existingBasePort));
    }
    Set<Endpoint> voters = directory.readVoterEndpoints();
    if (topologyFile != null
        && !voters.equals(
            plans.stream()
                .filter(plan -> plan.role() == NodeRole.CONTROLLER)
                .map(NodePlan::getEndpoint)
                .collect(Collectors.toSet()))) {
      throw new StartupException(
          "%s holds a different cluster, whose controllers are %s. Editing the topology makes no controller a voter: see docs/controllers.md"
              .formatted(directory.path(), voters));
    }
  }
}
