package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.launcher.ClusterProcesses;
import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.protocol.ClientCodec;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.message.FetchRequestData;
import org.junit.jupiter.api.Test;

/**
 * Runs brokers that track every network buffer, which the simulator's runtime does not have. Netty
 * logs each one that is collected without its release.
 */
class BufferLeakTest {
  private static final List<String> TRACKING_PREFIX =
      List.of(
          "env",
          "QUORUMLOG_JAVA_OPTS=-Dio.netty.leakDetection.level=simple -Dio.netty.leakDetection.samplingInterval=1");
  private static final List<Integer> BROKER_IDS = List.of(1, 2, 3);
  private static final int[] VALUE_SIZES_BYTES = {100, 20_000, 300_000, 900_000};
  private static final int RECORD_COUNT = 40;

  @Test
  void releasesBuffersOfReplicationBacklogReadsAndAbandonedResponses() throws Exception {
    try (var cluster =
        TemporaryCluster.start(
            1,
            BROKER_IDS.size(),
            Map.of(
                "connections.max.memory.bytes", Integer.toString(16 << 20),
                "log.cache.bytes", Integer.toString(4 << 20)))) {
      cluster.getProcesses().stopNodes(BROKER_IDS.stream().map(cluster::getNode).toList());
      var processes = new ClusterProcesses(cluster.getDirectory(), _ -> TRACKING_PREFIX);
      processes.startCluster(Duration.ofMinutes(3));
      Clients.createTopic(cluster, "mixed", 1);
      int leaderId = fetchLeaderId(cluster);

      produceRecords(cluster);
      cluster.killNode(leaderId % BROKER_IDS.size() + 1);
      produceRecords(cluster);
      processes.startCluster(Duration.ofMinutes(3));
      for (int index = 0; index < RECORD_COUNT; index++) {
        abandonFetches(cluster.getNode(fetchLeaderId(cluster)).port(), index);
      }
      assertThat(Clients.readValues(cluster, "mixed")).hasSize(2 * RECORD_COUNT);

      for (int brokerId : BROKER_IDS) {
        collectGarbage(cluster, brokerId);
      }
      // Netty reports the collected buffers when it tracks the next one.
      produceRecords(cluster);
      for (int brokerId : BROKER_IDS) {
        assertThat(Files.readString(cluster.getDirectory().getLogFile(brokerId)))
            .doesNotContain("LEAK:");
      }
    }
  }

  private static int fetchLeaderId(TemporaryCluster cluster) throws Exception {
    try (var admin = Clients.createAdmin(cluster)) {
      return Clients.fetchLeaderId(admin, "mixed");
    }
  }

  private static void produceRecords(TemporaryCluster cluster) throws Exception {
    try (var producer = Clients.createProducer(cluster, Map.of())) {
      for (int index = 0; index < RECORD_COUNT; index++) {
        String value = "x".repeat(VALUE_SIZES_BYTES[index % VALUE_SIZES_BYTES.length]);
        producer.send(new ProducerRecord<>("mixed", value)).get();
      }
    }
  }

  /** Every other connection has its responses buffered behind a request that waits. */
  private static void abandonFetches(int port, int offset) throws Exception {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      ByteBuf frames = Unpooled.buffer();
      if (offset % 2 == 0) {
        encodeFetch(frames, 2 * RECORD_COUNT);
      }
      encodeFetch(frames, offset);
      encodeFetch(frames, offset + 1);
      frames.readBytes(socket.getOutputStream(), frames.readableBytes());
      Thread.sleep(offset);
    }
  }

  private static void encodeFetch(ByteBuf output, long offset) {
    var partition =
        new FetchRequestData.FetchPartition().setFetchOffset(offset).setPartitionMaxBytes(4 << 20);
    var request =
        new FetchRequestData()
            .setSessionEpoch(0)
            .setMinBytes(1)
            .setMaxWaitMs(5000)
            .setTopics(
                List.of(
                    new FetchRequestData.FetchTopic()
                        .setTopic("mixed")
                        .setPartitions(List.of(partition))));
    int startIndex = output.writerIndex();
    ClientCodec.encodeRequest(output.writeInt(0), request, (short) 12, 0, "abandoning");
    output.setInt(startIndex, output.writerIndex() - startIndex - Integer.BYTES);
  }

  private static void collectGarbage(TemporaryCluster cluster, int nodeId) throws Exception {
    var _ =
        Commands.runProgram(
                "",
                List.of(Path.of(System.getProperty("java.home"), "bin", "jcmd").toString()),
                cluster.getNode(nodeId).pid(),
                "GC.run")
            .getSuccessfulOutput();
  }
}
