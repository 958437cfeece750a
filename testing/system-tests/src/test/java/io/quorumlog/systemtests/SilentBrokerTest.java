package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.harness.load.GroupReader;
import io.quorumlog.harness.load.RecordStream;
import io.quorumlog.launcher.Signal;
import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.node.NodeRole;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Default clients leave a broker that stops without closing its connections. */
class SilentBrokerTest {
  private static final int VICTIM_ID = 1;

  /** Half of the Java client's request timeout, which would otherwise end the stall. */
  private static final Duration MAX_STALL = Duration.ofSeconds(15);

  private TemporaryCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = TemporaryCluster.start(1, 3, Map.of("silent.broker.rebootstrap.enable", "true"));
    try (Admin admin = Clients.createAdmin(cluster)) {
      admin
          .createTopics(
              List.of(
                  new NewTopic("single", Map.of(0, List.of(1, 2, 3))),
                  new NewTopic(
                      "spread",
                      Map.of(0, List.of(1, 2, 3), 1, List.of(2, 3, 1), 2, List.of(3, 1, 2)))))
          .all()
          .get();
    }
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void freesProducerAndConsumerOfFrozenBroker() throws Exception {
    var stream = new RecordStream(cluster.getBootstrapServers(), "single", 200);
    var reader = new GroupReader(cluster.getBootstrapServers(), "single", "billing");
    Clients.waitUntil("the stream runs", () -> stream.getAcknowledgedCount() > 800);

    long freezeNanos = signalVictim(Signal.STOP);
    Thread.sleep(100);
    long recordCount = stream.finishStream();

    assertThat(reader.finishReading(recordCount)).isEqualTo(recordCount);
    assertThat(Duration.ofNanos(System.nanoTime() - freezeNanos)).isLessThan(MAX_STALL);
  }

  @Test
  void freesProducerOfDeadMachineThroughOtherBrokers() throws Exception {
    String survivors = cluster.getNode(2).getEndpoint() + "," + cluster.getNode(3).getEndpoint();
    var stream = new RecordStream(survivors, "spread", 200);
    Clients.waitUntil("the stream runs", () -> stream.getAcknowledgedCount() > 800);

    // Without its watchdog, the broker's machine does nothing for the clients.
    List<ProcessHandle> helpers = listVictimChildren();
    helpers.forEach(ProcessHandle::destroyForcibly);
    signalVictim(Signal.STOP);
    Thread.sleep(4000);
    long recordCount = stream.finishStream();

    assertThat(stream.takeMaxLatency()).isLessThan(MAX_STALL);
    assertThat(new GroupReader(survivors, "spread", "billing").finishReading(recordCount))
        .isEqualTo(recordCount);
  }

  @Test
  void storesNoDuplicateOfProducerWithoutIdempotenceThatWaitsForFollower() throws Exception {
    List<Future<RecordMetadata>> results = new ArrayList<>();
    try (var producer = Clients.createProducer(cluster, Map.of("enable.idempotence", false))) {
      producer.send(new ProducerRecord<>("single", "first")).get();
      // With no controller, nobody is fenced, and the batch waits for the frozen follower.
      var bystanders =
          List.of(
              cluster.getDirectory().readManifest().listNodes(NodeRole.CONTROLLER).getFirst(),
              cluster.getNode(2));
      cluster.getProcesses().signalNodes(bystanders, Signal.STOP);
      results.add(producer.send(new ProducerRecord<>("single", "second")));
      Thread.sleep(300);
      signalVictim(Signal.STOP);
      Thread.sleep(1500);
      signalVictim(Signal.CONT);
      cluster.getProcesses().signalNodes(List.of(cluster.getNode(2)), Signal.CONT);
      results.getFirst().get();

      // This request is unread when the watchdog resets its connection.
      signalVictim(Signal.STOP);
      results.add(producer.send(new ProducerRecord<>("single", "third")));
      Thread.sleep(1500);
      signalVictim(Signal.CONT);
      results.getLast().get();
      cluster.getProcesses().signalNodes(bystanders, Signal.CONT);
    }

    assertThat(Clients.readValues(cluster, "single")).containsExactly("first", "second", "third");
  }

  /** The client's receive window is full, so the responses stay in the broker's kernel. */
  @Test
  void discardsNoUnacknowledgedResponseToProducerWithoutIdempotence() throws Exception {
    int requestCount = 150;
    var header = new RequestHeader(ApiKeys.PRODUCE, (short) 8, "test", 0);
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
    var records = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1]));
    request
        .topicData()
        .add(
            new TopicProduceData()
                .setName("single")
                .setPartitionData(List.of(new PartitionProduceData().setRecords(records))));
    byte[] frame =
        Utils.toArray(
            RequestUtils.serialize(
                header.data(), header.headerVersion(), request, header.apiVersion()));
    try (var producer = Clients.createProducer(cluster, Map.of())) {
      producer.send(new ProducerRecord<>("single", "first")).get();
    }
    try (var socket = new Socket()) {
      socket.setReceiveBufferSize(1024);
      socket.setSoTimeout(30_000);
      var endpoint = cluster.getNode(VICTIM_ID).getEndpoint();
      socket.connect(new InetSocketAddress(endpoint.host(), endpoint.port()));
      var output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
      for (int index = 0; index < requestCount; index++) {
        output.writeInt(frame.length);
        output.write(frame);
      }
      output.flush();
      Clients.waitUntil(
          "all batches are committed",
          () -> Clients.readValues(cluster, "single").size() > requestCount);

      signalVictim(Signal.STOP);
      Thread.sleep(1500);
      signalVictim(Signal.CONT);

      var input = new DataInputStream(socket.getInputStream());
      for (int index = 0; index < requestCount; index++) {
        ByteBuffer response = ByteBuffer.wrap(input.readNBytes(input.readInt()));
        assertThat(AbstractResponse.parseResponse(response, header).errorCounts())
            .containsOnlyKeys(Errors.NONE);
      }
    }
  }

  @Test
  void leavesNoProcessBehindKilledBroker() throws Exception {
    List<ProcessHandle> helpers = listVictimChildren();
    assertThat(helpers).as("the watchdog and the address space holder").hasSize(2);

    cluster.killNode(VICTIM_ID);

    // A process that nobody has reaped has no command.
    Clients.waitUntil(
        "the broker's children have exited",
        () -> helpers.stream().allMatch(helper -> helper.info().command().isEmpty()));
  }

  private List<ProcessHandle> listVictimChildren() {
    return ProcessHandle.of(cluster.getNode(VICTIM_ID).pid()).orElseThrow().children().toList();
  }

  private long signalVictim(Signal signal) {
    return cluster.getProcesses().signalNodes(List.of(cluster.getNode(VICTIM_ID)), signal);
  }
}
