package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.quorumlog.launcher.ClusterProcesses;
import io.quorumlog.launcher.NodeProbe;
import io.quorumlog.launcher.PropertiesFiles;
import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.launcher.Topology;
import io.quorumlog.node.config.PropertiesReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes run under the conditions that container platforms and hardened machines impose. */
class DeploymentTest {
  private static final String TOPIC = "orders";
  private static final Map<String, String> ONE_REPLICA =
      Map.of("default.replication.factor", "1", "offsets.topic.replication.factor", "1");
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  @TempDir Path directory;

  @Test
  void runsAsOtherUserOnVolumeAndSecretOfItsGroup() throws Exception {
    assumeRoot();
    try (TemporaryCluster cluster = TemporaryCluster.start(1, 1, ONE_REPLICA)) {
      cluster.getProcesses().stopCluster();
      runShell(
          "cd \"$0\" && rm -r node-*/data/* node-*/data/.lock && mkdir node-1/data/lost+found && chgrp -R 4242 . "
              + "&& chmod 750 . node-* && chmod 2775 node-*/data && chmod 440 cluster.secret node-*/node.properties",
          cluster.getDirectory().path());

      startNodes(cluster, "setpriv", "--reuid=4243", "--regid=4242", "--clear-groups");

      writeAndRead(cluster, "none");
      assertThat(runShell("find \"$0\" -user 4243 -perm /o=rwx", cluster.getNode(1).dataDir()))
          .isEmpty();
    }
  }

  /** The JDK finds no file store for a path that no visible mount point contains. */
  @Test
  void servesInChrootWhoseRootIsNoMountPoint() throws Exception {
    assumeRoot();
    assumeTrue(Commands.runProgram("", List.of("unshare", "--mount", "true")).exitStatus() == 0);
    try (TemporaryCluster cluster = TemporaryCluster.start(1, 1, ONE_REPLICA)) {
      cluster.getProcesses().stopNodes(List.of(cluster.getNode(1)));
      Files.move(cluster.getDirectory().getDataDirectory(1), directory.resolve("broker-data"));
      Files.writeString(
          cluster.getDirectory().getConfigFile(1),
          "log.dirs=/broker-data\n",
          StandardOpenOption.APPEND);

      startNodes(
          cluster,
          "unshare",
          "--mount",
          "sh",
          "-c",
          """
          for path in /*/; do mkdir -p "$0$path" && mount --rbind "$path" "$0$path"; done
          exec chroot "$0" "$@"
          """,
          directory.toString());

      writeAndRead(cluster, "none");
    }
  }

  @Test
  void acceptsCompressedRecordsWithNoexecTemporaryDirectory() throws Exception {
    assumeRoot();
    assumeTrue(Commands.runProgram("", List.of("unshare", "--mount", "true")).exitStatus() == 0);
    try (TemporaryCluster cluster = TemporaryCluster.start(1, 1, ONE_REPLICA)) {
      cluster.killNode(1);

      startNodes(
          cluster,
          "env",
          "QUORUMLOG_JAVA_OPTS=-Djava.io.tmpdir=" + directory,
          "unshare",
          "--mount",
          "sh",
          "-c",
          "mount -t tmpfs -o noexec tmpfs \"$0\" && exec \"$@\"",
          directory.toString());

      for (String codec : List.of("zstd", "snappy", "lz4")) {
        writeAndRead(cluster, codec);
      }
    }
  }

  @Test
  void startsClusterInWhichOneBrokerHasNoFreeDiskSpace() throws Exception {
    assumeRoot();
    assumeTrue(Commands.runProgram("", List.of("unshare", "--mount", "true")).exitStatus() == 0);
    String script =
        """
        trap '"$0" cluster stop --dir "$1"' EXIT
        cd "$1/node-3"
        mv data original
        mkdir data
        mount -t tmpfs -o size=256m,mode=700 tmpfs data
        cp -a --sparse=always original/. data
        cat /dev/zero > data/filler || true
        "$0" cluster start --dir "$1"
        echo "available blocks: $(stat --file-system --format=%a data)."
        """;
    Map<String, String> settings =
        Map.of(
            "authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer",
            "super.users", "User:ANONYMOUS");
    try (TemporaryCluster cluster = TemporaryCluster.start(1, 3, settings)) {
      writeAndRead(cluster, "none");
      cluster.killNode(3);
      try (var producer = Clients.createProducer(cluster, Map.of())) {
        producer.send(new ProducerRecord<>("none", "x".repeat(500_000))).get();
      }
      cluster.getProcesses().stopCluster();

      Commands.Result result =
          Commands.runProgram(
              "",
              List.of("unshare", "--mount", "sh", "-ec", script),
              System.getProperty("quorumlog.launcher"),
              cluster.getDirectory().path());

      assertThat(result.getSuccessfulOutput()).contains("available blocks: 0.");
    }
  }

  /** The JVM derives its limits from {@code MaxRAM} as it does from a container's memory limit. */
  @Test
  void staysWithinMemoryLimit() throws Exception {
    long limitKibibytes = 512 * 1024;
    try (TemporaryCluster cluster = TemporaryCluster.start(1, 1, ONE_REPLICA)) {
      cluster.killNode(1);
      startNodes(cluster, "env", "QUORUMLOG_JAVA_OPTS=-XX:MaxRAM=%dk".formatted(limitKibibytes));
      int partitionCount = 1500;
      Clients.createTopic(cluster, TOPIC, partitionCount);
      String value = "x".repeat(100_000);
      int recordCount = 6000;
      try (var producer = Clients.createProducer(cluster, Map.of());
          var consumer = Clients.createConsumer(cluster, Map.of("auto.offset.reset", "earliest"))) {
        List<Future<RecordMetadata>> results =
            IntStream.range(0, recordCount)
                .mapToObj(
                    index ->
                        producer.send(
                            new ProducerRecord<>(TOPIC, index % partitionCount, null, value)))
                .toList();
        for (Future<RecordMetadata> result : results) {
          result.get();
        }
        consumer.assign(
            IntStream.range(0, partitionCount)
                .mapToObj(index -> new TopicPartition(TOPIC, index))
                .toList());
        int[] readCount = {0};
        Clients.waitUntil(
            "all records are read",
            () -> (readCount[0] += consumer.poll(Duration.ofSeconds(1)).count()) == recordCount);
      }

      String peakKibibytes =
          runShell("awk '/VmHWM/ {print $2}' /proc/$0/status", cluster.getNode(1).pid());
      System.out.println("Peak resident memory in KiB: " + peakKibibytes);
      assertThat(Long.parseLong(peakKibibytes.strip())).isLessThan(limitKibibytes);
    }
  }

  @Test
  void isReadyOnNewIpAddressOnlyOnceInEveryIsr() throws Exception {
    Path hostsFile = directory.resolve("hosts");
    String[] prefix = {"env", "QUORUMLOG_JAVA_OPTS=-Djdk.net.hosts.file=" + hostsFile};
    Map<Integer, String> addressesById = new TreeMap<>();
    try (TemporaryCluster cluster = TemporaryCluster.start(1, 3, Map.of());
        Admin admin = Clients.createAdmin(cluster)) {
      Clients.createTopic(cluster, TOPIC, 30);
      for (int brokerId = 1; brokerId <= 3; brokerId++) {
        cluster.killNode(brokerId);
        addressesById.put(brokerId, "127.0.1." + brokerId);
        Path file = cluster.getDirectory().getConfigFile(brokerId);
        Map<String, String> values = PropertiesReader.readValues(file);
        values.put(
            "listeners",
            values
                .get("listeners")
                .replace("INTERNAL://127.0.0.1", "INTERNAL://broker-" + brokerId));
        PropertiesFiles.writeValues(file, values);
      }
      cluster.killNode(Topology.FIRST_CONTROLLER_ID);
      writeHostsFile(hostsFile, addressesById);
      startNodes(cluster, prefix);

      for (int brokerId : List.of(3, 2, 1)) {
        cluster.getProcesses().stopNodes(List.of(cluster.getNode(brokerId)));
        addressesById.put(brokerId, "127.0.2." + brokerId);
        writeHostsFile(hostsFile, addressesById);
        new ClusterProcesses(cluster.getDirectory(), _ -> List.of(prefix))
            .spawnNodes(List.of(cluster.getNode(brokerId)));
        Clients.waitUntil("it serves", () -> NodeProbe.isAnswering(cluster.getNode(brokerId)));
        long startNanos = System.nanoTime();
        Clients.waitUntil(
            "it is ready", () -> NodeHttp.fetchReadinessStatus(cluster, brokerId) == 200);

        assertThat(
                admin.describeTopics(List.of(TOPIC)).allTopicNames().get().get(TOPIC).partitions())
            .allSatisfy(partition -> assertThat(partition.isr()).map(Node::id).contains(brokerId));
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
            .as("half of the JVM's default DNS cache period")
            .isLessThan(Duration.ofSeconds(15));
      }
    }
  }

  private static void writeHostsFile(Path file, Map<Integer, String> addressesById)
      throws Exception {
    String text =
        addressesById.entrySet().stream()
            .map(entry -> "%s broker-%d\n".formatted(entry.getValue(), entry.getKey()))
            .collect(Collectors.joining());
    Files.move(
        Files.writeString(file.resolveSibling("hosts.tmp"), text),
        file,
        StandardCopyOption.ATOMIC_MOVE);
  }

  private static void assumeRoot() {
    assumeTrue(System.getProperty("user.name").equals("root"), "only root can set this up");
  }

  private static void startNodes(TemporaryCluster cluster, String... commandPrefix)
      throws Exception {
    new ClusterProcesses(cluster.getDirectory(), _ -> List.of(commandPrefix))
        .startCluster(START_TIMEOUT);
  }

  private static void writeAndRead(TemporaryCluster cluster, String codec) throws Exception {
    try (var producer = Clients.createProducer(cluster, Map.of("compression.type", codec))) {
      producer.send(new ProducerRecord<>(codec, "value")).get();
    }
    assertThat(Clients.readValues(cluster, codec)).containsExactly("value");
  }

  private static String runShell(String script, Object argument) throws Exception {
    return Commands.runProgram("", List.of("sh", "-c", script), argument).getSuccessfulOutput();
  }
}
