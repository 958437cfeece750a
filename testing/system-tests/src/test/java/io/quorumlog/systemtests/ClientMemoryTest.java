package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.harness.load.GroupReader;
import io.quorumlog.harness.load.RecordStream;
import io.quorumlog.launcher.ClusterProcesses;
import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.protocol.ClientCodec;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Misbehaving clients offer a broker many times its memory and more connections than its file
 * descriptors. The broker keeps running, and stock clients keep working throughout.
 */
class ClientMemoryTest {
  private static final int DESCRIPTOR_LIMIT = 1024;
  private static final String LARGE_VALUE = "x".repeat(500_000);

  private static TemporaryCluster cluster;
  private static RecordStream backgroundStream;

  private final List<SocketChannel> sockets = new ArrayList<>();

  @BeforeAll
  static void startCappedBroker() throws Exception {
    cluster =
        TemporaryCluster.start(
            1,
            1,
            Map.of(
                "connections.max.memory.bytes",
                Integer.toString(32 << 20),
                "request.read.timeout.ms",
                "1000",
                "log.cache.bytes",
                Integer.toString(16 << 20)));
    Clients.createTopic(cluster, "background", 2);
    Clients.createTopic(cluster, "large", 1);
    cluster.getProcesses().stopNodes(List.of(cluster.getNode(1)));
    List<String> limits =
        List.of(
            "prlimit",
            "--nofile=" + DESCRIPTOR_LIMIT,
            "env",
            "QUORUMLOG_JAVA_OPTS=-Xmx160m -XX:MaxDirectMemorySize=128m");
    new ClusterProcesses(cluster.getDirectory(), _ -> limits).startCluster(Duration.ofMinutes(3));
    backgroundStream = new RecordStream(cluster.getBootstrapServers(), "background", 200);
    produceLargeRecords(16);
  }

  @AfterAll
  static void verifyBackgroundStream() throws Exception {
    try {
      long recordCount = backgroundStream.finishStream();
      assertThat(
              new GroupReader(cluster.getBootstrapServers(), "background", "background")
                  .finishReading(recordCount))
          .isEqualTo(recordCount);
    } finally {
      cluster.close();
    }
  }

  @AfterEach
  void closeSockets() throws IOException {
    for (SocketChannel socket : sockets) {
      socket.close();
    }
    assertThat(cluster.getProcesses().isRunning(cluster.getNode(1))).as(readBrokerLog()).isTrue();
  }

  @Test
  void survivesIncompleteRequests() throws Exception {
    ByteBuffer allButLastByte =
        ByteBuffer.allocate(4 << 20).putInt(0, (4 << 20) - Integer.BYTES + 1);
    sendUntilLogged(allButLastByte, 100, "request.read.timeout.ms");
    produceLargeRecords(2);
  }

  @Test
  void survivesUnreadResponses() throws Exception {
    // Twice the largest socket send buffer, so that the broker must hold a part of each response.
    var partition = new FetchRequestData.FetchPartition().setPartitionMaxBytes(8 << 20);
    var fetch =
        new FetchRequestData()
            .setTopics(
                List.of(
                    new FetchRequestData.FetchTopic()
                        .setTopic("large")
                        .setPartitions(List.of(partition))));
    sendUntilLogged(encodeRequests(fetch, 12, 8), 100, "connections.max.memory.bytes");
    produceLargeRecords(2);
    assertThat(Clients.readValues(cluster, "large"))
        .hasSizeGreaterThanOrEqualTo(18)
        .allMatch(LARGE_VALUE::equals);
  }

  @Test
  void survivesRequestWithTooManyFields() throws Exception {
    var topic = new MetadataRequestData.MetadataRequestTopic().setName("");
    var request = new MetadataRequestData().setTopics(Collections.nCopies(900_000, topic));
    sendUntilLogged(encodeRequests(request, 1, 1), 1, "request.max.fields");
  }

  @Test
  void survivesMoreConnectionsThanDescriptors() throws Exception {
    sendUntilLogged(ByteBuffer.allocate(0), DESCRIPTOR_LIMIT + 100, "file descriptor limit");
  }

  /**
   * Offers {@code bytes} on each of many new connections, and reads nothing, until the broker logs
   * {@code expectedText}.
   */
  private void sendUntilLogged(ByteBuffer bytes, int connectionCount, String expectedText)
      throws Exception {
    List<ByteBuffer> unsent = new ArrayList<>();
    for (int index = 0; index < connectionCount; index++) {
      sockets.add(
          SocketChannel.open(
              new InetSocketAddress(InetAddress.getLoopbackAddress(), cluster.getNode(1).port())));
      sockets.getLast().configureBlocking(false);
      unsent.add(bytes.duplicate());
    }
    Clients.waitUntil(
        "the broker logs " + expectedText,
        () -> {
          for (int index = 0; index < connectionCount; index++) {
            writeAvailableBytes(sockets.get(index), unsent.get(index));
          }
          return readBrokerLog().contains(expectedText)
              || !cluster.getProcesses().isRunning(cluster.getNode(1));
        });
    assertThat(readBrokerLog()).contains(expectedText);
  }

  private static void writeAvailableBytes(SocketChannel socket, ByteBuffer bytes) {
    try {
      socket.write(bytes);
    } catch (IOException closedByBroker) {
      bytes.position(bytes.limit());
    }
  }

  private static ByteBuffer encodeRequests(ApiMessage request, int version, int requestCount) {
    ByteBuf frame = Unpooled.buffer().writeInt(0);
    ClientCodec.encodeRequest(frame, request, (short) version, 0, "misbehaving");
    frame.setInt(0, frame.readableBytes() - Integer.BYTES);
    return Unpooled.copiedBuffer(Collections.nCopies(requestCount, frame).toArray(ByteBuf[]::new))
        .nioBuffer();
  }

  private static void produceLargeRecords(int recordCount) throws Exception {
    try (var producer = Clients.createProducer(cluster, Map.of())) {
      for (int index = 0; index < recordCount; index++) {
        producer.send(new ProducerRecord<>("large", LARGE_VALUE)).get();
      }
    }
  }

  private static String readBrokerLog() throws IOException {
    return Files.readString(cluster.getDirectory().getLogFile(1));
  }
}
