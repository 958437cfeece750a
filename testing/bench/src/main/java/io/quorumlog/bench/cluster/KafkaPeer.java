package io.quorumlog.bench.cluster;

import io.quorumlog.common.StartupException;
import io.quorumlog.launcher.ClusterDirectory;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.launcher.ClusterProcesses;
import io.quorumlog.launcher.Directories;
import io.quorumlog.launcher.NodePlan;
import io.quorumlog.launcher.NodeProbe;
import io.quorumlog.launcher.Programs;
import io.quorumlog.launcher.PropertiesFiles;
import io.quorumlog.node.NodeRole;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;

/**
 * Configures and starts Apache Kafka in KRaft mode, in the directory layout of a Quorumlog cluster.
 */
final class KafkaPeer {
  private static final String VERSION = "4.4.0";
  private static final String VERSION_FILE_NAME = "kafka-version";

  /** The machines of one cluster format their nodes independently, so the id is a constant. */
  private static final String CLUSTER_ID = new Uuid(7, 7).toString();

  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final String JAVA =
      Path.of(System.getProperty("java.home"), "bin", "java").toString();

  private final ClusterDirectory directory;
  private final String classPath;

  KafkaPeer(ClusterDirectory directory) throws IOException, InterruptedException {
    this.directory = directory;
    classPath = resolveLibraries().resolve("*").toString();
  }

  /** Writes the configuration files and formats the data directories. */
  void createCluster(
      ClusterKind kind,
      List<NodePlan> nodes,
      Predicate<NodePlan> isLocal,
      Map<String, String> overrides)
      throws IOException, InterruptedException {

    List<Callable<Void>> formatTasks = new ArrayList<>();
    for (NodePlan node : nodes.stream().filter(isLocal).toList()) {
      Map<String, String> values = createSettings(kind, node, nodes);
      values.putAll(overrides);
      Files.createDirectories(directory.getDataDirectory(node.id()));
      PropertiesFiles.writeValues(directory.getConfigFile(node.id()), values);
      formatTasks.add(
          () -> {
            Programs.runProgram(
                "",
                JAVA,
                "-XX:TieredStopAtLevel=1",
                "-cp",
                classPath,
                "kafka.tools.StorageTool",
                "format",
                "--cluster-id",
                CLUSTER_ID,
                "--config",
                directory.getConfigFile(node.id()).toString());
            return null;
          });
    }
    try (ExecutorService executor =
        Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
      for (Future<Void> result : executor.invokeAll(formatTasks)) {
        result.get();
      }
    } catch (ExecutionException e) {
      throw new IOException("cannot format Kafka's storage: " + e.getCause(), e);
    }
    Files.writeString(directory.path().resolve(VERSION_FILE_NAME), VERSION);
    directory.writeManifest(directory.planManifest(nodes, isLocal));
  }

  static boolean isKafkaDirectory(ClusterDirectory directory) {
    return Files.exists(directory.path().resolve(VERSION_FILE_NAME));
  }

  void startNodes(ClusterProcesses processes) throws IOException, InterruptedException {
    List<NodeEntry> nodes = processes.spawnNodes(directory.readManifest().nodes());
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    for (NodeEntry node : nodes) {
      while (!NodeProbe.isAnswering(node)) {
        if (!processes.isRunning(node) || System.nanoTime() - deadlineNanos > 0) {
          throw new StartupException(
              "Kafka node %d did not start; see %s"
                  .formatted(node.id(), directory.getLogFile(node.id())));
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  /** Uses the collector options of Kafka's own start script. */
  List<String> getNodeCommand(NodeEntry node) {
    String heapSize = node.role() == NodeRole.BROKER ? "2g" : "1g";
    return List.of(
        JAVA,
        "-Xms" + heapSize,
        "-Xmx" + heapSize,
        "-XX:+UseG1GC",
        "-XX:MaxGCPauseMillis=20",
        "-XX:InitiatingHeapOccupancyPercent=35",
        "-XX:+ExplicitGCInvokesConcurrent",
        "-XX:+UseTransparentHugePages",
        "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
        "-cp",
        classPath,
        "kafka.Kafka");
  }

  private Map<String, String> createSettings(ClusterKind kind, NodePlan node, List<NodePlan> nodes)
      throws IOException {
    Map<String, String> values = readSettings("kafka");
    if (kind != ClusterKind.KAFKA) {
      values.putAll(readSettings("kafka-tuned"));
    }
    if (kind == ClusterKind.KAFKA_SYNC) {
      values.put("log.flush.interval.messages", "1");
    }
    values.put("node.id", Integer.toString(node.id()));
    values.put("process.roles", node.role().toString());
    values.put("log.dirs", directory.getDataDirectory(node.id()).toString());
    values.put(
        "controller.quorum.voters",
        nodes.stream()
            .filter(voter -> voter.role() == NodeRole.CONTROLLER)
            .map(voter -> voter.id() + "@" + voter.getEndpoint())
            .collect(Collectors.joining(",")));
    values.put(
        "listeners",
        (node.role() == NodeRole.BROKER ? "PLAINTEXT://" : "CONTROLLER://") + node.getEndpoint());
    if (node.rack() != null) {
      values.put("broker.rack", node.rack());
    }
    return values;
  }

  private static Map<String, String> readSettings(String resourceName) throws IOException {
    Properties properties = new Properties();
    try (InputStream input = openResource(resourceName + ".properties")) {
      properties.load(input);
    }
    return properties.stringPropertyNames().stream()
        .collect(
            Collectors.toMap(
                key -> key, properties::getProperty, (first, _) -> first, TreeMap::new));
  }

  /** Downloads Kafka with Maven into the user's cache directory, unless it is there. */
  private static Path resolveLibraries() throws IOException, InterruptedException {
    Path cacheDirectory = Path.of(System.getProperty("user.home"), ".cache", "quorumlog");
    Path libraryDirectory = cacheDirectory.resolve("kafka-" + VERSION);
    if (!Files.isDirectory(libraryDirectory)) {
      Path workDirectory =
          Files.createTempDirectory(Files.createDirectories(cacheDirectory), "download-");
      try (InputStream pom = openResource("kafka-pom.xml")) {
        Files.copy(pom, workDirectory.resolve("pom.xml"));
        Programs.runProgram(
            "",
            Path.of(ClusterProcesses.getLauncherPath()).resolveSibling("maven").toString(),
            "--quiet",
            "--file",
            workDirectory.resolve("pom.xml").toString(),
            "-Dkafka.version=" + VERSION,
            "-DoutputDirectory=" + workDirectory.resolve("lib"),
            "org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy-dependencies");
        Files.move(workDirectory.resolve("lib"), libraryDirectory, StandardCopyOption.ATOMIC_MOVE);
      } finally {
        Directories.deleteRecursively(workDirectory);
      }
    }
    return libraryDirectory;
  }

  private static InputStream openResource(String name) {
    return Objects.requireNonNull(KafkaPeer.class.getResourceAsStream(name), name);
  }
}
