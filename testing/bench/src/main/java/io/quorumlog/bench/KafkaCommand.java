package io.quorumlog.bench;

import io.quorumlog.bench.cluster.ClusterKind;
import io.quorumlog.bench.cluster.LocalCluster;
import io.quorumlog.common.StartupException;
import io.quorumlog.launcher.ClusterDirectory;
import io.quorumlog.launcher.JsonFiles;
import io.quorumlog.launcher.NodePlan;
import io.quorumlog.launcher.SettingOverrides;
import io.quorumlog.launcher.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * The counterpart of {@code cluster start --topology} for the system that benchmarks compare with.
 */
@Command(
    name = "kafka",
    description = "Starts this machine's nodes of a new Apache Kafka cluster on several machines.")
final class KafkaCommand implements Callable<Integer> {
  private static final int BASE_PORT = 9092;
  private static final int RACK_COUNT = 3;

  @Option(
      names = "--cluster",
      paramLabel = "KIND",
      description = "kafka, kafka-tuned or kafka-sync (default: ${DEFAULT-VALUE}).")
  private ClusterKind kind = ClusterKind.KAFKA_TUNED;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      required = true,
      description = "The directory for this machine's nodes.")
  private Path directory = Path.of("");

  @Option(
      names = "--topology",
      paramLabel = "FILE",
      required = true,
      description = "The machines, as for 'cluster start'.")
  private Path topologyFile = Path.of("");

  @Option(
      names = "--host",
      paramLabel = "NAME",
      required = true,
      description = "This machine's name in the topology.")
  private String hostName = "";

  @Mixin private SettingOverrides overrides = new SettingOverrides();

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<NodePlan> nodes =
        JsonFiles.readValue(topologyFile, Topology.class).planNodes(BASE_PORT, RACK_COUNT);
    var clusterDirectory = new ClusterDirectory(directory);
    if (kind == ClusterKind.QUORUMLOG) {
      throw new StartupException(
          "--cluster must be a kind of Kafka; 'cluster start' starts Quorumlog");
    } else if (clusterDirectory.containsCluster()) {
      throw new StartupException("--dir %s already holds a cluster".formatted(directory));
    } else if (nodes.stream().noneMatch(node -> node.host().equals(hostName))) {
      throw new StartupException("--host %s has no node in %s".formatted(hostName, topologyFile));
    }
    LocalCluster.startKafkaHost(clusterDirectory, kind, nodes, hostName, overrides.getValues());
    return 0;
  }
}
