package io.quorumlog.cli;

import io.quorumlog.common.StartupException;
import io.quorumlog.harness.load.GroupReader;
import io.quorumlog.harness.load.RecordStream;
import io.quorumlog.launcher.BrokerConnection;
import io.quorumlog.launcher.ClusterConfigurator;
import io.quorumlog.launcher.ClusterDirectory;
import io.quorumlog.launcher.ClusterManifest;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.launcher.ClusterProcesses;
import io.quorumlog.launcher.FreePorts;
import io.quorumlog.launcher.NodeProbe;
import io.quorumlog.launcher.Topology;
import io.quorumlog.node.NodeRole;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/**
 * The training run for the JVM's ahead-of-time cache (JEP 483 and JEP 515). The cache is recorded
 * from a process that runs a whole cluster, and this command takes that cluster through the events
 * that must be fast in a cold JVM: start-up, failover, recovery, catch-up and failback. It is the
 * only JIT warm-up: a node that starts with the cache has those classes linked, and compiles their
 * hot methods before it needs them.
 */
@Command(
    name = "train",
    hidden = true,
    description = "Writes the file 'cache' for bin/aot-cache create.")
final class TrainCommand implements Callable<Integer> {
  private static final int NODES_PER_ROLE = 3;

  /** Enough that the JVM records the per-partition code of a failover as hot. */
  private static final int PARTITION_COUNT = 1000;

  private static final int RECORDS_PER_SECOND = 5000;
  private static final String TOPIC = "training";
  private static final String SHORT_LIVED_TOPIC = "short-lived";
  private static final Duration PHASE_DURATION = Duration.ofMillis(500);
  private static final Duration START_TIMEOUT = Duration.ofSeconds(45);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** Small sizes make checkpoints, metadata snapshots and disk reads happen in a short run. */
  private static final Map<String, String> OVERRIDES =
      Map.of(
          "log.checkpoint.interval.ms", "700",
          "log.cache.retention.ms", "100",
          "log.wal.file.bytes", "1048576",
          "metadata.log.max.entries.between.snapshots", "20",
          "leader.failback.delay.ms", "0",
          "offsets.topic.num.partitions", "6");

  @Mixin private DirectoryOption directoryOption = new DirectoryOption();

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    ClusterDirectory directory = directoryOption.getDirectory();
    if (directory.containsCluster()) {
      throw new StartupException("%s already holds a cluster".formatted(directory.path()));
    }
    new ClusterConfigurator(directory)
        .createCluster(
            Topology.createLocal(NODES_PER_ROLE, NODES_PER_ROLE)
                .planNodes(FreePorts.findBasePort(3 * NODES_PER_ROLE), NODES_PER_ROLE),
            _ -> true,
            OVERRIDES);
    ClusterManifest manifest = directory.readManifest();
    // For the tools' own cache: the code of 'cluster start-node', with a program that exits at
    // once.
    new ClusterProcesses(directory, _ -> List.of("true"))
        .spawnNodes(manifest.nodes().subList(0, 1));
    var builder =
        new ProcessBuilder(ClusterProcesses.getLauncherPath(), "training-host")
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    builder
        .environment()
        .merge(
            "QUORUMLOG_JAVA_OPTS",
            "-XX:AOTCacheOutput=cache -Dquorumlog.preload=true",
            (old, added) -> old + " " + added);
    Process host = builder.start();
    try {
      for (NodeEntry node : manifest.nodes()) {
        runAction(host, node.role().toString(), node);
      }
      for (NodeEntry broker : manifest.listNodes(NodeRole.BROKER)) {
        waitUntilAnswering(host, broker);
      }
      runWorkload(manifest, host);
    } finally {
      host.outputWriter().close();
    }
    host.inputReader().lines().forEach(System.out::println);
    return host.waitFor();
  }

  private void runWorkload(ClusterManifest manifest, Process host)
      throws IOException, InterruptedException, ExecutionException {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", manifest.bootstrapServers()))) {
      admin
          .createTopics(List.of(new NewTopic(TOPIC, PARTITION_COUNT, (short) NODES_PER_ROLE)))
          .all()
          .get();
      GroupReader reader = new GroupReader(manifest.bootstrapServers(), TOPIC, TOPIC);
      RecordStream stream =
          new RecordStream(manifest.bootstrapServers(), TOPIC, RECORDS_PER_SECOND);
      runPhase(stream);

      for (NodeEntry broker : manifest.listNodes(NodeRole.BROKER)) {
        joinAndLeaveGroup(broker);
        runAction(host, "crash", broker);
        runPhase(stream);
        runAction(host, "broker", broker);
        waitUntilAnswering(host, broker);
        waitUntilLeading(admin, broker);
      }
      runPhase(stream);

      NodeEntry controller =
          manifest.getNode(admin.describeMetadataQuorum().quorumInfo().get().leaderId());
      runAction(host, "crash", controller);
      changeTopics(admin);
      runAction(host, "controller", controller);
      runPhase(stream);

      runAction(host, "stop", manifest.listNodes(NodeRole.BROKER).getFirst());
      reader.finishReading(stream.finishStream());
    }
  }

  /** Uses the consumer protocol. The broker refuses the groups that it does not coordinate. */
  private static void joinAndLeaveGroup(NodeEntry broker) throws IOException {
    var request =
        new ConsumerGroupHeartbeatRequestData()
            .setMemberId("member")
            .setRebalanceTimeoutMs((int) START_TIMEOUT.toMillis())
            .setSubscribedTopicNames(List.of("__consumer_offsets"))
            .setTopicPartitions(List.of());
    try (var connection = new BrokerConnection(broker.getEndpoint(), START_TIMEOUT)) {
      // Consecutive ids belong to different partitions of the offsets topic.
      for (int index = 0; index < 2 * NODES_PER_ROLE; index++) {
        for (int memberEpoch : new int[] {0, 1, -1}) {
          connection.sendRequest(
              request.setGroupId("group-" + index).setMemberEpoch(memberEpoch),
              1,
              ConsumerGroupHeartbeatResponseData.class);
        }
      }
    }
  }

  private static void changeTopics(Admin admin) throws InterruptedException, ExecutionException {
    var retention =
        new AlterConfigOp(new ConfigEntry("retention.ms", "86400000"), AlterConfigOp.OpType.SET);
    admin
        .incrementalAlterConfigs(
            Map.of(new ConfigResource(ConfigResource.Type.TOPIC, TOPIC), List.of(retention)))
        .all()
        .get();
    admin
        .createTopics(List.of(new NewTopic(SHORT_LIVED_TOPIC, 1, (short) NODES_PER_ROLE)))
        .all()
        .get();
    admin.createPartitions(Map.of(SHORT_LIVED_TOPIC, NewPartitions.increaseTo(2))).all().get();
    admin.deleteTopics(List.of(SHORT_LIVED_TOPIC)).all().get();
  }

  /** Sends one line to the process of the nodes, and waits for its echo. */
  private void runAction(Process host, String action, NodeEntry node) throws IOException {
    String line =
        action + " " + directoryOption.getDirectory().getConfigFile(node.id()).toAbsolutePath();
    host.outputWriter().append(line).append('\n').flush();
    if (host.inputReader().lines().noneMatch(line::equals)) {
      throw new StartupException("the nodes' process has ended during '%s'".formatted(line));
    }
  }

  private static void runPhase(RecordStream stream) throws InterruptedException {
    Thread.sleep(PHASE_DURATION);
    stream.flush();
  }

  /** Waits for the first step of the failback, which follows the return to all ISRs. */
  private static void waitUntilLeading(Admin admin, NodeEntry broker)
      throws InterruptedException, ExecutionException {
    while (admin.describeTopics(List.of(TOPIC)).allTopicNames().get().values().stream()
        .flatMap(topic -> topic.partitions().stream())
        .noneMatch(
            partition -> partition.leader() != null && partition.leader().id() == broker.id())) {
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private static void waitUntilAnswering(Process host, NodeEntry broker)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    while (!NodeProbe.isAnswering(broker)) {
      if (!host.isAlive()) {
        throw new StartupException(
            "the nodes' process has exited with status %d before broker %d answered"
                .formatted(host.exitValue(), broker.id()));
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new StartupException(
            "broker %d has not answered on %s after %d s"
                .formatted(broker.id(), broker.getEndpoint(), START_TIMEOUT.toSeconds()));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
