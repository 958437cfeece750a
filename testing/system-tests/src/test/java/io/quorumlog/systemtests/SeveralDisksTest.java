package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.common.BrokerIds;
import io.quorumlog.launcher.FreePorts;
import io.quorumlog.launcher.Signal;
import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.runtime.system.LockedDirectory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** Three real broker nodes that each get a second data directory. */
class SeveralDisksTest {
  private static final int SECOND_OF_NODE_1 = BrokerIds.deriveBrokerId(1, 1);

  @Test
  void replacesFailedDiskWhileOtherDirectoriesServe() throws Exception {
    try (var cluster = TemporaryCluster.start(3, 3, Map.of());
        Admin admin = Clients.createAdmin(cluster)) {
      addSecondDirectories(cluster);
      waitForBrokerCount(admin, 6);
      assertThatThrownBy(
              () -> admin.createTopics(List.of(new NewTopic("wide", 1, (short) 4))).all().get())
          .hasMessageContaining("only 3 node(s)");
      admin
          .createTopics(
              List.of(
                  new NewTopic("first", Map.of(0, List.of(1, 2, 3))),
                  new NewTopic("second", Map.of(0, List.of(SECOND_OF_NODE_1, 2, 3)))))
          .all()
          .get();
      List<String> values = IntStream.range(0, 2000).mapToObj(index -> "value-" + index).toList();
      produceValues(cluster, values.subList(0, 1000));
      ProcessHandle survivor = findBrokerProcess(cluster, 0);
      Path disk = cluster.getDirectory().getNodeDirectory(1).resolve("disk");

      Files.move(disk, disk.resolveSibling("unmounted"));
      findBrokerProcess(cluster, 1).destroyForcibly();
      waitForLogLine(cluster, "does not exist: mount its disk");
      produceValues(cluster, values.subList(1000, 2000));
      assertThat(disk).doesNotExist();
      Files.createDirectory(disk);
      Clients.waitUntil(
          "the replaced disk leads",
          () -> Clients.fetchLeaderId(admin, "second") == SECOND_OF_NODE_1);

      assertThat(Clients.readValues(cluster, "second")).isEqualTo(values);
      assertThat(survivor.isAlive()).isTrue();
      assertThat(Clients.fetchLeaderId(admin, "first")).isEqualTo(1);

      replaceDirectories(cluster, 1, "log.dirs=new,data,disk");
      waitForLogLine(cluster, "Ignoring the new log.dirs, which moves [data, disk]");
      replaceDirectories(cluster, 1, "log.dirs=data,");
      waitForBrokerCount(admin, 5);
      replaceDirectories(cluster, 1, "log.dirs=data,disk");
      waitForBrokerCount(admin, 6);
      assertThat(survivor.isAlive()).isTrue();

      String output =
          Commands.runQuorumlog("rolling-restart", "--dir", cluster.getDirectory().path(), 1, 2)
              .getSuccessfulOutput();
      assertThat(output.lines().filter(line -> line.contains("Restarting")))
          .satisfiesExactly(
              line -> assertThat(line).endsWith("[1, 2000000101]"),
              line -> assertThat(line).endsWith("[2, 2000000201]"));
      assertThat(Clients.readValues(cluster, "first")).isEqualTo(values);

      List<ProcessHandle> brokers =
          List.of(findBrokerProcess(cluster, 0), findBrokerProcess(cluster, 1));
      Signal.KILL.sendTo(cluster.getNode(1).pid());
      Clients.waitUntil(
          "the brokers exit with their supervisor",
          () -> brokers.stream().allMatch(broker -> broker.info().arguments().isEmpty()));
    }
  }

  @Test
  void stopsAndRemovesAllBrokersOfNode() throws Exception {
    try (var cluster =
            TemporaryCluster.start(3, 3, Map.of("offsets.topic.replication.factor", "1"));
        Admin admin = Clients.createAdmin(cluster)) {
      Path directory = cluster.getDirectory().path();
      addSecondDirectories(cluster);
      admin
          .createTopics(List.of(new NewTopic("single", Map.of(0, List.of(SECOND_OF_NODE_1)))))
          .all()
          .get();
      try (var producer = Clients.createProducer(cluster, Map.of())) {
        producer.send(new ProducerRecord<>("single", "value")).get();
      }

      List<ProcessHandle> brokers =
          List.of(findBrokerProcess(cluster, 0), findBrokerProcess(cluster, 1));
      cluster.getProcesses().signalNodes(List.of(cluster.getNode(1)), Signal.STOP);
      waitForBrokerCount(admin, 4);
      cluster.killNode(1);
      assertThat(brokers).allMatch(broker -> broker.info().arguments().isEmpty());
      cluster.startStoppedNodes();

      Commands.runQuorumlog("decommission", "--dir", directory, 1).getSuccessfulOutput();
      replaceDirectories(cluster, 1, "log.dirs=,disk");
      Commands.runQuorumlog("cluster", "remove-node", "--dir", directory, 1)
          .assertFailsWith("broker 2000000101 still has");
      Commands.runQuorumlog("cluster", "stop", "--dir", directory).getSuccessfulOutput();
      Commands.runQuorumlog("cluster", "start", "--dir", directory).getSuccessfulOutput();
      Commands.runQuorumlog("cluster", "status", "--dir", directory).getSuccessfulOutput();
      assertThat(Clients.readValues(cluster, "single")).containsExactly("value");

      Path disk = cluster.getDirectory().getDataDirectory(BrokerIds.deriveBrokerId(2, 1));
      Commands.runQuorumlog("cluster", "stop-node", "--dir", directory, 2).getSuccessfulOutput();
      try (LockedDirectory _ = LockedDirectory.lockDirectory(disk)) {
        Commands.runQuorumlog("cluster", "stop-node", "--dir", directory, 2)
            .assertFailsWith("node 2 is not stopped");
      }
      cluster.startStoppedNodes();
      Commands.runQuorumlog("decommission", "--dir", directory, 2, BrokerIds.deriveBrokerId(2, 1))
          .getSuccessfulOutput();
      Commands.runQuorumlog("cluster", "remove-node", "--dir", directory, 2).getSuccessfulOutput();
      assertThat(disk).isEmptyDirectory();
      assertThat(admin.describeMetadataQuorum().quorumInfo().get().observers())
          .noneMatch(broker -> BrokerIds.getNodeId(broker.replicaId()) == 2);
      assertThat(
              Commands.runQuorumlog(
                      "cluster",
                      "add-node",
                      "--dir",
                      directory,
                      "--role",
                      "controller",
                      "--port",
                      FreePorts.findBasePort(1))
                  .getSuccessfulOutput())
          .contains("Added controller 9004");
    }
  }

  @Test
  void restartsBrokerBesideFailedDiskAndRefusedList() throws Exception {
    try (var cluster = TemporaryCluster.start(3, 3, Map.of());
        Admin admin = Clients.createAdmin(cluster)) {
      Path directory = cluster.getDirectory().path();
      addSecondDirectories(cluster);
      admin
          .createTopics(List.of(new NewTopic("single", Map.of(0, List.of(SECOND_OF_NODE_1)))))
          .all()
          .get();
      try (var producer = Clients.createProducer(cluster, Map.of())) {
        producer.send(new ProducerRecord<>("single", "value")).get();
      }
      Path firstDisk = cluster.getDirectory().getDataDirectory(1);
      Files.move(firstDisk, firstDisk.resolveSibling("unmounted"));
      findBrokerProcess(cluster, 0).destroyForcibly();
      waitForLogLine(cluster, "does not exist: mount its disk");
      Files.createDirectory(firstDisk.resolveSibling("new"));
      replaceDirectories(cluster, 1, "log.dirs=data,new,disk");
      waitForLogLine(cluster, "Ignoring the new log.dirs");

      ProcessHandle crashed = findBrokerProcess(cluster, 1);
      crashed.destroyForcibly();
      crashed.onExit().get();

      assertThat(Clients.readValues(cluster, "single")).containsExactly("value");
      assertThat(firstDisk.resolveSibling("new")).isEmptyDirectory();
      replaceDirectories(cluster, 1, "log.dirs=data,disk");
      Commands.runQuorumlog("cluster", "status", "--dir", directory).assertFailsWith("Broker 1 of");
      Commands.runQuorumlog(
              "rolling-restart", "--dir", directory, "--ignore-unreplicated", SECOND_OF_NODE_1)
          .getSuccessfulOutput();
    }
  }

  private static void addSecondDirectories(TemporaryCluster cluster) throws Exception {
    // The cluster has nine consecutive ports.
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      Files.createDirectory(cluster.getDirectory().getNodeDirectory(nodeId).resolve("disk"));
      replaceDirectories(cluster, nodeId, "log.dirs=data,disk\nlog.dirs.port.step=9");
      cluster.killNode(nodeId);
    }
    cluster.startStoppedNodes();
  }

  private static void replaceDirectories(TemporaryCluster cluster, int nodeId, String lines)
      throws Exception {
    Path file = cluster.getDirectory().getConfigFile(nodeId);
    Path edited = Files.copy(file, file.resolveSibling("edited"));
    Files.writeString(edited, Files.readString(file).replaceFirst("(?m)^log.dirs=.*$", lines));
    Files.move(edited, file, StandardCopyOption.ATOMIC_MOVE);
  }

  private static void produceValues(TemporaryCluster cluster, List<String> values)
      throws Exception {
    try (var producer = Clients.createProducer(cluster, Map.of())) {
      List<Future<?>> results = new ArrayList<>();
      for (String value : values) {
        results.add(producer.send(new ProducerRecord<>("first", value)));
        results.add(producer.send(new ProducerRecord<>("second", value)));
      }
      for (Future<?> result : results) {
        result.get();
      }
    }
  }

  private static ProcessHandle findBrokerProcess(TemporaryCluster cluster, int directoryIndex) {
    return ProcessHandle.of(cluster.getNode(1).pid())
        .orElseThrow()
        .children()
        .filter(
            child ->
                child
                    .info()
                    .commandLine()
                    .orElse("")
                    .contains("--directory-index=" + directoryIndex))
        .findAny()
        .orElseThrow();
  }

  private static void waitForBrokerCount(Admin admin, int brokerCount) throws Exception {
    Clients.waitUntil(
        brokerCount + " brokers are active",
        () -> admin.describeCluster().nodes().get().size() == brokerCount);
  }

  private static void waitForLogLine(TemporaryCluster cluster, String fragment) throws Exception {
    Clients.waitUntil(
        "node 1 logs " + fragment,
        () -> Files.readString(cluster.getDirectory().getLogFile(1)).contains(fragment));
  }
}
