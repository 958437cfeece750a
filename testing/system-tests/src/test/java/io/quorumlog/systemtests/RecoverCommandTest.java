package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.launcher.Directories;
import io.quorumlog.launcher.Signal;
import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.launcher.Topology;
import io.quorumlog.operations.ConnectionOptions;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Real processes after all replicas have stopped: the proofs, the wait, and the way out of it. */
class RecoverCommandTest {
  private static final String TOPIC = "orders";
  private static final String REFUSED_ADDRESS = "127.0.0.9";
  private static final int CONTROLLER_ID = Topology.FIRST_CONTROLLER_ID;

  @TempDir Path imageDirectory = Path.of("");
  private TemporaryCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    cluster =
        TemporaryCluster.start(
            1, 3, Map.of("max.connections.per.ip.overrides", REFUSED_ADDRESS + ":0"));
    try (Admin admin = Clients.createAdmin(cluster)) {
      admin.createTopics(List.of(new NewTopic(TOPIC, Map.of(0, List.of(1, 2, 3))))).all().get();
    }
    produceValue("first");
  }

  @AfterEach
  void destroyCluster() throws Exception {
    cluster.close();
    assertThat(listSharedMemoryFiles()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void servesWithoutLastBrokerToStop(boolean stopsCleanly) throws Exception {
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      if (stopsCleanly) {
        runClusterCommand("stop-node", brokerId).getSuccessfulOutput();
      } else {
        cluster.killNode(brokerId);
        Thread.sleep(1000);
      }
    }
    assertThat(listSharedMemoryFiles()).hasSize(stopsCleanly ? 0 : 3);

    startNodes(1, 2);

    produceValue("second");
    assertThat(Clients.readValues(cluster, TOPIC)).containsExactly("first", "second");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void losesNothingIfIntactBrokerReturnsLate(boolean isInPlace) throws Exception {
    rollBackTwoBrokersInPowerLoss(isInPlace);

    startNodes(3);

    produceValue("third");
    assertThat(Clients.readValues(cluster, TOPIC)).containsExactly("first", "second", "third");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void goesOnWithoutMissingBrokerWhichThenSavesItsRecords(boolean isInPlace) throws Exception {
    rollBackTwoBrokersInPowerLoss(isInPlace);
    assertThat(runRecover("--dry-run").output()).contains("Brokers [3] are down");
    // The originals of copied disks may still run too.
    String brokerIds = isInPlace ? "3" : "1 2 3";
    assertThat(runRecover().output())
        .contains("confirm-stopped --bootstrap-server HOST:PORT " + brokerIds);
    String command =
        "confirm-stopped --bootstrap-server %s %s"
            .formatted(cluster.getBootstrapServers(), brokerIds);
    Commands.runQuorumlog((Object[]) command.split(" ", -1)).getSuccessfulOutput();

    assertThat(runRecover().getSuccessfulOutput()).contains("Every partition has a leader");

    produceValue("third");
    startNodes(3);
    Path dataDirectory = cluster.getDirectory().getDataDirectory(3);
    Clients.waitUntil(
        "broker 3 reports the saved records",
        () -> readLog(3).contains("Saved the records of orders-0 at offsets 1 to 1"));
    assertThat(Commands.runQuorumlog("dump", "diverged", dataDirectory).getSuccessfulOutput())
        .contains("topic=\"orders\"", "value=\"second\"")
        .doesNotContain("first");
    cluster.killNode(1);
    produceValue("fourth");
    assertThat(Clients.readValues(cluster, TOPIC)).containsExactly("first", "third", "fourth");
  }

  @Test
  void abortsTransactionWhoseMarkerAnElectionHasLost() throws Exception {
    var partition = new TopicPartition("blocked", 0);
    try (Admin admin = Clients.createAdmin(cluster);
        var producer = Clients.createProducer(cluster, Map.of("transactional.id", "stuck"))) {
      var topic =
          new NewTopic(partition.topic(), Map.of(0, List.of(1, 2)))
              .configs(Map.of("min.insync.replicas", "1"));
      admin.createTopics(List.of(topic)).all().get();
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>(partition.topic(), "aborted")).get();
      cluster.killNode(2);
      producer.abortTransaction();
      Clients.waitUntil(
          "the transaction is complete",
          () ->
              admin.describeTransactions(List.of("stuck")).description("stuck").get().state()
                  == TransactionState.COMPLETE_ABORT);
    }
    cluster.killNode(1);
    Directories.deleteRecursively(cluster.getDirectory().getDataDirectory(1));
    startNodes(1, 2);
    String server = cluster.getNode(3).getEndpoint().toString();
    Clients.waitUntil(
        "broker 2 is elected",
        () -> {
          Commands.runQuorumlog("confirm-stopped", "--bootstrap-server", server, 1);
          return runRecover().output().contains("Every partition has a leader");
        });
    try (Admin admin = ConnectionOptions.connectTo(server)) {
      assertThat(readStableOffset(admin, partition)).isZero();

      Commands.runKafkaTool(
              "",
              "TransactionsCommand",
              (Object[])
                  "--bootstrap-server %s abort --topic blocked --partition 0 --start-offset 0"
                      .formatted(server)
                      .split(" ", -1))
          .getSuccessfulOutput();

      assertThat(readStableOffset(admin, partition)).isEqualTo(2);
    }
  }

  @Test
  void electsCopiesOfAllDisksOnlyAfterConfirmation() throws Exception {
    rollBackInPowerLoss(List.of(1, 2, 3), /* isInPlace= */ false);
    startNodes(CONTROLLER_ID, 1, 2, 3);

    Clients.waitUntil(
        "recover names the copies",
        () -> runRecover().output().contains("confirm-stopped --bootstrap-server HOST:PORT 1 2 3"));
    assertThat(readLog(1)).contains("is a copy of one whose broker had not stopped cleanly");
    Commands.runQuorumlog(
            "confirm-stopped", "--bootstrap-server", cluster.getBootstrapServers(), 1, 2, 3)
        .getSuccessfulOutput();

    produceValue("third");
    assertThat(Clients.readValues(cluster, TOPIC)).containsExactly("first", "third");
  }

  @Test
  void refusesConfirmationOfSuspendedProcessButNotOfProxyWithoutTarget() throws Exception {
    cluster.getProcesses().signalNodes(List.of(cluster.getNode(3)), Signal.STOP);
    String server = cluster.getNode(1).getEndpoint().toString();
    try (Admin admin = ConnectionOptions.connectTo(server)) {
      Clients.waitUntil(
          "broker 3 is fenced", () -> admin.describeCluster().nodes().get().size() == 2);
    }
    Object[] command = {"confirm-stopped", "--bootstrap-server", server, 3};
    Commands.runQuorumlog(command).assertFailsWith("broker 3 is not stopped: a process listens");

    cluster.killNode(3);
    try (var listener =
        new ServerSocket(cluster.getNode(3).port(), 0, InetAddress.getLoopbackAddress())) {
      // Like a suspended broker without a watchdog, it accepts no connection.
      Commands.runQuorumlog(command).assertFailsWith("broker 3 is not stopped: a process listens");

      Thread.startVirtualThread(() -> closeConnections(listener));
      Commands.runQuorumlog(command).getSuccessfulOutput();
    }
  }

  @Test
  void reusesNameOfDeadReplicaAfterConfirmation() throws Exception {
    try (Admin admin = Clients.createAdmin(cluster)) {
      admin.createTopics(List.of(new NewTopic("single", Map.of(0, List.of(3))))).all().get();
      cluster.killNode(3);
      Clients.waitUntil(
          "broker 3 is fenced", () -> admin.describeCluster().nodes().get().size() == 2);
      admin.deleteTopics(List.of("single")).all().get();
      List<NewTopic> topics = List.of(new NewTopic("single", Map.of(0, List.of(1))));
      assertThatThrownBy(() -> admin.createTopics(topics).all().get())
          .hasMessageEndingWith("quorumlog confirm-stopped --bootstrap-server HOST:PORT 3");

      Commands.runQuorumlog(
              "confirm-stopped", "--bootstrap-server", cluster.getBootstrapServers(), 3)
          .getSuccessfulOutput();

      assertThat(admin.createTopics(topics).numPartitions("single").get()).isOne();
    }
  }

  /**
   * A relay to broker 1 stands for a broker 3 that only clients reach. If that is isolated, it
   * answers ApiVersions, and closes the connection instead of describing the cluster.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesConfirmationOfBrokerThatAnswersClients(boolean isIsolated) throws Exception {
    assertRefusesConfirmationOfRelay(
        InetAddress.getLoopbackAddress(),
        isIsolated,
        "broker 3 is not stopped: it answers clients");
  }

  @Test
  @ExpectedToFail(
      value = "a broker at its connection limit closes connections like a proxy without a target",
      withExceptions = AssertionError.class)
  void refusesConfirmationOfBrokerAtItsConnectionLimit() throws Exception {
    assertRefusesConfirmationOfRelay(
        InetAddress.getByName(REFUSED_ADDRESS), /* isIsolated= */ false, "broker 3 is not stopped");
  }

  private void assertRefusesConfirmationOfRelay(
      InetAddress sourceAddress, boolean isIsolated, String expectedMessage) throws Exception {
    cluster.killNode(3);
    String server = cluster.getNode(1).getEndpoint().toString();
    try (Admin admin = ConnectionOptions.connectTo(server)) {
      Clients.waitUntil(
          "broker 3 is fenced", () -> admin.describeCluster().nodes().get().size() == 2);
    }
    try (var listener =
        new ServerSocket(cluster.getNode(3).port(), 0, InetAddress.getLoopbackAddress())) {
      Thread.startVirtualThread(
          () -> relayConnections(listener, sourceAddress, cluster.getNode(1).port(), isIsolated));

      Commands.runQuorumlog("confirm-stopped", "--bootstrap-server", server, 3)
          .assertFailsWith(expectedMessage);
    }
  }

  private static void closeConnections(ServerSocket listener) {
    try {
      while (true) {
        listener.accept().close();
      }
    } catch (IOException _) {
      // The test has closed the listener.
    }
  }

  private static void relayConnections(
      ServerSocket listener,
      InetAddress sourceAddress,
      int targetPort,
      boolean closesAtSecondRequest) {
    try {
      while (true) {
        Socket client = listener.accept();
        var target = new Socket(InetAddress.getLoopbackAddress(), targetPort, sourceAddress, 0);
        Thread.startVirtualThread(
            closesAtSecondRequest
                ? () -> copyFirstRequest(client, target)
                : () -> copyBytes(client, target));
        Thread.startVirtualThread(() -> copyBytes(target, client));
      }
    } catch (IOException _) {
      // The test has closed the listener.
    }
  }

  private static void copyFirstRequest(Socket source, Socket target) {
    try (source;
        target) {
      var input = new DataInputStream(source.getInputStream());
      var output = new DataOutputStream(target.getOutputStream());
      int requestBytes = input.readInt();
      output.writeInt(requestBytes);
      output.write(input.readNBytes(requestBytes));
      var _ = input.readInt();
    } catch (IOException _) {
      // The client has closed the connection.
    }
  }

  private static void copyBytes(Socket source, Socket target) {
    try (source;
        target) {
      source.getInputStream().transferTo(target.getOutputStream());
    } catch (IOException _) {
      // The other direction has closed both sockets.
    }
  }

  @Test
  void leavesNodesRunningIfClusterStartFindsOnlyCopies() throws Exception {
    rollBackInPowerLoss(List.of(1, 2, 3), /* isInPlace= */ false);
    Path directory = cluster.getDirectory().path();

    Commands.runQuorumlog("cluster", "start", "--dir", directory, "--timeout", 30)
        .assertFailsWith("the nodes keep running", "confirm-stopped");

    Commands.runQuorumlog("confirm-stopped", "--dir", directory, 1, 2, 3).getSuccessfulOutput();
    Commands.runQuorumlog("cluster", "start", "--dir", directory).getSuccessfulOutput();
  }

  @Test
  void failsClusterStartOfSecuredCopies() throws Exception {
    rollBackInPowerLoss(List.of(1, 2, 3), /* isInPlace= */ false);
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      Files.writeString(
          cluster.getDirectory().getConfigFile(brokerId),
          "\nauthorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer\n",
          StandardOpenOption.APPEND);
    }

    Commands.runQuorumlog(
            "cluster", "start", "--dir", cluster.getDirectory().path(), "--timeout", 30)
        .assertFailsWith("the nodes keep running", "confirm-stopped");
  }

  /** Leaves brokers 1 and 2 running without the value "second", and waits for the diagnosis. */
  private void rollBackTwoBrokersInPowerLoss(boolean isInPlace) throws Exception {
    rollBackInPowerLoss(List.of(1, 2), isInPlace);
    startNodes(CONTROLLER_ID, 1, 2);
    Clients.waitUntil(
        "the controller names the missing broker",
        () -> readLog(CONTROLLER_ID).contains("wait for brokers [3]"));
    assertThat(runClusterCommand("status").output()).contains("wait for brokers [3]");
  }

  /**
   * Leaves all nodes stopped, and the disks of {@code brokerIds} without the value "second".
   *
   * @param isInPlace whether they keep their fingerprints, as after a rollback by their devices
   */
  private void rollBackInPowerLoss(List<Integer> brokerIds, boolean isInPlace) throws Exception {
    // No WAL position is recorded without a controller, so the rollbacks go unnoticed.
    cluster.killNode(CONTROLLER_ID);
    for (int brokerId : brokerIds) {
      Commands.runProgram(
              "",
              List.of("cp", "-a"),
              cluster.getDirectory().getDataDirectory(brokerId),
              imageDirectory.resolve("broker-" + brokerId))
          .getSuccessfulOutput();
    }
    produceValue("second");
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      cluster.killNode(brokerId);
    }
    for (Path file : listSharedMemoryFiles()) {
      Files.delete(file);
    }
    for (int brokerId : brokerIds) {
      Path dataDirectory = cluster.getDirectory().getDataDirectory(brokerId);
      Path image = imageDirectory.resolve("broker-" + brokerId);
      if (isInPlace) {
        Files.move(
            dataDirectory.resolve("identity"),
            image.resolve("identity"),
            StandardCopyOption.ATOMIC_MOVE);
      }
      Directories.deleteRecursively(dataDirectory);
      Files.move(image, dataDirectory);
    }
  }

  /** Returns the files of this cluster's brokers, each of which names its data directory. */
  private List<Path> listSharedMemoryFiles() throws Exception {
    List<Path> files = new ArrayList<>();
    try (DirectoryStream<Path> paths =
        Files.newDirectoryStream(Path.of("/dev/shm"), "quorumlog-*")) {
      for (Path path : paths) {
        try {
          if (Files.readString(path, StandardCharsets.ISO_8859_1)
              .contains(cluster.getDirectory().path() + "/")) {
            files.add(path);
          }
        } catch (IOException _) {
          // The file belongs to another user, or another cluster has just deleted it.
        }
      }
    }
    return files;
  }

  private static long readStableOffset(Admin admin, TopicPartition partition) throws Exception {
    return admin
        .listOffsets(
            Map.of(partition, OffsetSpec.latest()),
            new ListOffsetsOptions(IsolationLevel.READ_COMMITTED))
        .partitionResult(partition)
        .get()
        .offset();
  }

  private void produceValue(String value) throws Exception {
    try (var producer = Clients.createProducer(cluster, Map.of())) {
      producer.send(new ProducerRecord<>(TOPIC, value)).get();
    }
  }

  private void startNodes(int... nodeIds) throws Exception {
    for (int nodeId : nodeIds) {
      runClusterCommand("start-node", nodeId).getSuccessfulOutput();
    }
  }

  private Commands.Result runClusterCommand(String name, Object... arguments) throws Exception {
    List<Object> all =
        new ArrayList<>(List.of("cluster", name, "--dir", cluster.getDirectory().path()));
    all.addAll(List.of(arguments));
    return Commands.runQuorumlog(all.toArray());
  }

  private Commands.Result runRecover(String... options) throws Exception {
    List<Object> all =
        new ArrayList<>(List.of("recover", "--bootstrap-server", cluster.getBootstrapServers()));
    all.addAll(List.of(options));
    return Commands.runQuorumlog(all.toArray());
  }

  private String readLog(int nodeId) throws Exception {
    return Files.readString(cluster.getDirectory().getLogFile(nodeId));
  }
}
