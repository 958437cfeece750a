package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.quorumlog.launcher.ClusterProcesses;
import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.protocol.ClientCodec;
import java.io.DataInputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.message.FetchRequestData;
import org.junit.jupiter.api.Test;

/** Default settings, in the heap and direct memory that the JVM chooses on a host of 0.5 GiB. */
class SlowConsumerTest {
  private static final int PARTITION_COUNT = 12;
  private static final int CONSUMER_COUNT = 200;

  @Test
  void answersEveryConsumerWhileNoneReadsItsResponse() throws Exception {
    try (TemporaryCluster cluster = TemporaryCluster.start(1, 1, Map.of())) {
      Clients.createTopic(cluster, "backlog", PARTITION_COUNT);
      cluster.getProcesses().stopNodes(List.of(cluster.getNode(1)));
      new ClusterProcesses(
              cluster.getDirectory(),
              _ -> List.of("env", "QUORUMLOG_JAVA_OPTS=-Xmx128m -XX:MaxDirectMemorySize=128m"))
          .startCluster(Duration.ofMinutes(3));
      try (var producer = Clients.createProducer(cluster, Map.of())) {
        for (int index = 0; index < 100 * PARTITION_COUNT; index++) {
          var _ =
              producer.send(
                  new ProducerRecord<>("backlog", index % PARTITION_COUNT, "", "x".repeat(10_000)));
        }
      }

      List<Socket> sockets = new ArrayList<>();
      try {
        for (int index = 0; index < CONSUMER_COUNT; index++) {
          var socket = new Socket(InetAddress.getLoopbackAddress(), cluster.getNode(1).port());
          sockets.add(socket);
          socket.setSoTimeout(60_000);
          socket.getOutputStream().write(encodeFetch());
          Clients.waitUntil("the response starts", () -> socket.getInputStream().available() > 0);
        }
        for (Socket socket : sockets) {
          var input = new DataInputStream(socket.getInputStream());
          int responseBytes = input.readInt();
          assertThat(responseBytes).isGreaterThan(10_000);
          input.skipNBytes(responseBytes);
        }
      } finally {
        for (Socket socket : sockets) {
          socket.close();
        }
      }
      assertThat(cluster.getProcesses().isRunning(cluster.getNode(1))).isTrue();
    }
  }

  private static byte[] encodeFetch() {
    var topic = new FetchRequestData.FetchTopic().setTopic("backlog");
    IntStream.range(0, PARTITION_COUNT)
        .forEach(
            index ->
                topic
                    .partitions()
                    .add(
                        new FetchRequestData.FetchPartition()
                            .setPartition(index)
                            .setPartitionMaxBytes(1 << 20)));
    ByteBuf frame = Unpooled.buffer().writeInt(0);
    ClientCodec.encodeRequest(
        frame, new FetchRequestData().setTopics(List.of(topic)), (short) 12, 0, "slow");
    return ByteBufUtil.getBytes(frame.setInt(0, frame.readableBytes() - Integer.BYTES));
  }
}
