package io.quorumlog.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.bench.cluster.ClusterView;
import io.quorumlog.common.Endpoint;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.junit.jupiter.api.Test;

/** Broker 3 has failed, and broker 1 has lost its leadership since the probe's view was taken. */
class WritabilityProbeTest {
  private static final TopicPartition PARTITION = new TopicPartition("orders", 0);

  @Test
  void followsLeadershipThatMovesBetweenSurvivors() throws Exception {
    try (WritabilityProbe probe = startProbe(Errors.NONE)) {
      probe.awaitRecovery(System.nanoTime());
      assertThat(probe.isPending(PARTITION)).isFalse();
    }
  }

  @Test
  void failsIfNoSurvivorAcknowledges() throws Exception {
    try (WritabilityProbe probe = startProbe(Errors.NOT_ENOUGH_REPLICAS)) {
      assertThatThrownBy(() -> probe.awaitRecovery(System.nanoTime(), Duration.ofSeconds(1)))
          .hasMessageContaining("1 partitions are not writable");
    }
  }

  private static WritabilityProbe startProbe(Errors successorError) throws IOException {
    var view =
        new ClusterView(
            Map.of(1, startBroker(Errors.NOT_LEADER_OR_FOLLOWER), 2, startBroker(successorError)),
            Map.of(
                PARTITION,
                new MetadataResponsePartition().setLeaderId(1).setReplicaNodes(List.of(2, 1, 3))));
    var probe = new WritabilityProbe(view, Set.of(3));
    probe.startProbing();
    return probe;
  }

  /** Answers every request of one connection with {@code error}. */
  private static Endpoint startBroker(Errors error) throws IOException {
    var response = new ProduceResponseData();
    response
        .responses()
        .add(
            new TopicProduceResponse()
                .setName(PARTITION.topic())
                .setPartitionResponses(
                    List.of(new PartitionProduceResponse().setErrorCode(error.code()))));
    ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    Thread.startVirtualThread(
        () -> {
          try (server;
              Socket socket = server.accept()) {
            var input = new DataInputStream(socket.getInputStream());
            var output = new DataOutputStream(socket.getOutputStream());
            while (true) {
              var request = RequestHeader.parse(ByteBuffer.wrap(input.readNBytes(input.readInt())));
              var header = request.toResponseHeader();
              ByteBuffer frame =
                  RequestUtils.serialize(
                      header.data(), header.headerVersion(), response, request.apiVersion());
              output.writeInt(frame.remaining());
              Channels.newChannel(output).write(frame);
            }
          } catch (IOException e) {
            // The probe has closed the connection.
          }
        });
    return new Endpoint(server.getInetAddress().getHostAddress(), server.getLocalPort());
  }
}
