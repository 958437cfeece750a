package io.quorumlog.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.config.ClientListener;
import io.quorumlog.common.config.SecurityProtocol;
import io.quorumlog.common.config.Settings;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.ConnectionHandler.CloseReason;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.simulated.SimulatedEventLoop;
import io.quorumlog.simulated.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.junit.jupiter.api.Test;

class LargeRequestDecodingTest {
  private static final Endpoint ENDPOINT = new Endpoint("broker", 9092);
  private static final Map<String, String> SMALL_BROKER_SETTINGS =
      Map.of("node.id", "1", "connections.max.memory.bytes", "20971520");

  /** The size of a fetch session with 3,500 partitions. */
  private static final int SESSION_HEAP_BYTES = 730_000;

  private final Simulator simulator = new Simulator(1);
  private final List<Integer> handledSizes = new ArrayList<>();
  private final SimulatedEventLoop clientLoop =
      simulator.addMachine("client").startProcess().createEventLoop("client");
  private int responseCount;

  @Test
  void decodesOnlyLargeRequestsOnTheWorkerAndKeepsTheirOrder() {
    startServer(Map.of("node.id", "1"), Duration.ZERO);
    List<Integer> sizes = List.of(1, 100_000, 2, 50_000, 1000);

    sendRequests(sizes);

    simulator.waitUntil("all responses arrive", () -> responseCount == sizes.size());
    assertThat(handledSizes).isEqualTo(sizes);
    assertThat(simulator.getEventCount("protocol.request_decoded_on_worker")).isEqualTo(2);
  }

  @Test
  void answersLargeRequestsOfTwoConnections() {
    assertConcurrentRequestsAreAnswered(2);
  }

  @Test
  void answersLargeRequestsThatTogetherExceedClientMemory() {
    assertConcurrentRequestsAreAnswered(4);
  }

  @Test
  void delaysOnlyLargeRequestUntilHoldTimeoutOfUnansweredOnes() {
    startServer(SMALL_BROKER_SETTINGS, Duration.ofMinutes(5));
    for (int groupCount : List.of(48_000, 48_001, 48_002, 1)) {
      sendRequests(List.of(groupCount));
      simulator.runFor(Duration.ofSeconds(1));
    }
    assertThat(handledSizes).containsExactly(48_000, 48_001, 1);

    simulator.runFor(Duration.ofSeconds(13));

    assertThat(handledSizes).containsExactly(48_000, 48_001, 1, 48_002);
    assertThat(simulator.getEventCount("protocol.memory_limit")).isEqualTo(1);
  }

  @Test
  void releasesAdmittedAndWaitingRequestsOfClosedConnections() {
    startServer(SMALL_BROKER_SETTINGS, Duration.ofMinutes(5));
    List<Connection> connections = new ArrayList<>();
    for (int groupCount : List.of(60_000, 60_001, 60_002)) {
      connections.add(sendRequests(List.of(groupCount)));
      simulator.runFor(Duration.ofMillis(500));
    }

    for (int index : List.of(1, 0)) {
      connections.get(index).close();
      simulator.runFor(Duration.ofSeconds(6));
    }

    assertThat(handledSizes).containsExactly(60_000, 60_002);
  }

  @Test
  void answersLargeFetchWhileIdleFetchesWait() {
    startServer(SMALL_BROKER_SETTINGS, Duration.ZERO);
    sendIdleFetches(5);

    sendLargeFetch(0);
    simulator.runFor(Duration.ofSeconds(1));

    assertThat(responseCount).isEqualTo(1);
    simulator.runFor(Duration.ofSeconds(5));
    assertThat(responseCount).isEqualTo(6);
  }

  @Test
  void answersOtherLargeRequestWhileIdleFetchesWait() {
    startServer(SMALL_BROKER_SETTINGS, Duration.ZERO);
    sendIdleFetches(5);

    sendRequests(List.of(20_000));
    simulator.runFor(Duration.ofSeconds(1));

    assertThat(responseCount).isEqualTo(1);
  }

  @Test
  void answersIdleFetchesThatTogetherExceedClientMemory() {
    startServer(SMALL_BROKER_SETTINGS, Duration.ZERO);

    sendIdleFetches(8);
    simulator.runFor(Duration.ofSeconds(20));

    assertThat(responseCount).isEqualTo(8);
  }

  private void sendIdleFetches(int connectionCount) {
    for (int index = 0; index < connectionCount; index++) {
      sendLargeFetch(5000);
    }
    simulator.runFor(Duration.ofSeconds(1));
  }

  private void sendLargeFetch(int maxWaitMillis) {
    var topic =
        new FetchTopic()
            .setTopic("wide")
            .setPartitions(Collections.nCopies(3500, new FetchPartition()));
    var request = new FetchRequestData().setMaxWaitMs(maxWaitMillis).setTopics(List.of(topic));
    openConnection()
        .sendFrame(output -> ClientCodec.encodeRequest(output, request, (short) 11, 0, ""));
  }

  /** Uses the client memory of a broker with 512 MiB, and as many fields as 12,000 topics have. */
  private void assertConcurrentRequestsAreAnswered(int connectionCount) {
    startServer(SMALL_BROKER_SETTINGS, Duration.ofSeconds(1));

    for (int index = 0; index < connectionCount; index++) {
      sendRequests(List.of(48_000));
    }
    simulator.runFor(Duration.ofSeconds(20));

    assertThat(responseCount).isEqualTo(connectionCount);
  }

  private void startServer(Map<String, String> settings, Duration responseDelay) {
    NodeRuntime runtime = simulator.addMachine("broker").startProcess();
    EventLoop loop = runtime.createEventLoop("broker");
    var binding =
        ApiBinding.of(
            DescribeGroupsRequestData.class,
            0,
            6,
            (request, context) -> {
              handledSizes.add(request.groups().size());
              Runnable responder = () -> context.sendResponse(new DescribeGroupsResponseData());
              if (responseDelay.isZero()) {
                responder.run();
              } else {
                loop.schedule(responseDelay.toNanos(), responder);
              }
            });
    var fetchBinding =
        ApiBinding.of(
            FetchRequestData.class,
            4,
            17,
            (request, context) -> {
              context.releaseBody(SESSION_HEAP_BYTES);
              loop.schedule(
                  Duration.ofMillis(request.maxWaitMs()).toNanos(),
                  () -> context.sendResponse(new FetchResponseData()));
            });
    new KafkaServer(
            runtime, loop, new Settings(settings), () -> null, List.of(binding, fetchBinding))
        .startListening(
            new ClientListener("PLAINTEXT", SecurityProtocol.PLAINTEXT, ENDPOINT),
            (listener, _, _) -> listener::name);
  }

  private Connection openConnection() {
    return clientLoop.connectAsClient(
        ENDPOINT,
        new ConnectionHandler() {
          @Override
          public void handleFrame(ByteBuf frame) {
            responseCount++;
          }

          @Override
          public void handleClose(CloseReason reason) {}
        });
  }

  private Connection sendRequests(List<Integer> groupCounts) {
    Connection connection = openConnection();
    for (int groupCount : groupCounts) {
      var request = new DescribeGroupsRequestData().setGroups(Collections.nCopies(groupCount, "g"));
      connection.sendFrame(output -> ClientCodec.encodeRequest(output, request, (short) 6, 0, ""));
    }
    return connection;
  }
}
