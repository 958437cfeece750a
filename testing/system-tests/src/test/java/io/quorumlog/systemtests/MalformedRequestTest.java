package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.harness.load.GroupReader;
import io.quorumlog.harness.load.RecordStream;
import io.quorumlog.launcher.BrokerConnection;
import io.quorumlog.launcher.Topology;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends invalid bytes to real listeners while a stock producer writes. */
class MalformedRequestTest extends SharedClusterTest {
  private static RecordStream backgroundStream;

  @BeforeAll
  static void startBackgroundStream() throws Exception {
    Clients.createTopic(cluster, "background", 6);
    backgroundStream = new RecordStream(cluster.getBootstrapServers(), "background", 200);
  }

  @AfterAll
  static void verifyBackgroundStream() throws Exception {
    long recordCount = backgroundStream.finishStream();
    assertThat(
            new GroupReader(cluster.getBootstrapServers(), "background", "background")
                .finishReading(recordCount))
        .isEqualTo(recordCount);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "7fffffff", // A frame of 2 GiB.
        "ffffffff", // A negative frame size.
        "00000002 0003", // A truncated header.
        "0000000a 7000 0000 00000001 ffff", // An unknown API key.
        "0000000e 0003 0063 00000001 ffff 00000000", // Metadata version 99.
        "0000000e 0003 0001 00000001 ffff 7fffffff", // Metadata with 2^31-1 topics.
        "474554202f20485454502f312e310d0a0d0a" // An HTTP request.
      })
  void closesConnectionOnMalformedFrame(String hexBytes) throws Exception {
    for (int nodeId : new int[] {1, Topology.FIRST_CONTROLLER_ID}) {
      try (Socket socket = connectTo(nodeId)) {
        socket.getOutputStream().write(HexFormat.of().parseHex(hexBytes.replace(" ", "")));
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
      }
    }
  }

  @Test
  void refusesBatchWithBadChecksum() throws Exception {
    try (Admin admin = Clients.createAdmin(cluster)) {
      admin
          .createTopics(List.of(new NewTopic("checksum", Map.of(0, List.of(1, 2, 3)))))
          .all()
          .get();
    }
    try (var producer = Clients.createProducer(cluster, Map.of())) {
      producer.send(new ProducerRecord<>("checksum", "first")).get();
    }
    MemoryRecords damaged = createRecords("damaged");
    damaged.buffer().put(damaged.sizeInBytes() - 2, (byte) 'X');

    try (BrokerConnection connection =
        new BrokerConnection(cluster.getNode(1).getEndpoint(), Duration.ofMinutes(1))) {
      assertThat(produceRecords(connection, damaged)).isEqualTo(Errors.CORRUPT_MESSAGE);
      assertThat(produceRecords(connection, createRecords("intact"))).isEqualTo(Errors.NONE);
    }
    assertThat(Clients.readValues(cluster, "checksum")).containsExactly("first", "intact");
  }

  private static MemoryRecords createRecords(String value) {
    return MemoryRecords.withRecords(
        Compression.NONE,
        new SimpleRecord(System.currentTimeMillis(), value.getBytes(StandardCharsets.UTF_8)));
  }

  private static Errors produceRecords(BrokerConnection connection, MemoryRecords records)
      throws IOException {
    ProduceRequestData data = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
    data.topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setName("checksum")
                .setPartitionData(
                    List.of(new ProduceRequestData.PartitionProduceData().setRecords(records))));
    var response = connection.sendRequest(data, 9, ProduceResponseData.class);
    return Errors.forCode(
        response.responses().iterator().next().partitionResponses().getFirst().errorCode());
  }

  private static Socket connectTo(int nodeId) throws IOException {
    var node = cluster.getNode(nodeId);
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), node.port());
    socket.setSoTimeout(60_000);
    return socket;
  }
}
