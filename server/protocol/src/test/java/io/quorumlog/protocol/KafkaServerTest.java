package io.quorumlog.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.common.config.ClientListener;
import io.quorumlog.common.config.SecurityProtocol;
import io.quorumlog.common.config.Settings;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.simulated.SimulatedEventLoop;
import io.quorumlog.simulated.Simulator;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KafkaServerTest {
  private static final Endpoint ENDPOINT = new Endpoint("broker", 9092);
  private static final UUID CLUSTER_ID = new UUID(5, 6);

  private final Simulator simulator = new Simulator(1);
  private final NodeRuntime runtime = simulator.addMachine("broker").startProcess();
  private final EventLoop loop = runtime.createEventLoop("broker");
  private final SimulatedEventLoop clientLoop =
      simulator.addMachine("client").startProcess().createEventLoop("client");

  /** The Heartbeat requests that the handler has received and left incomplete. */
  private final List<RequestContext> contexts = new ArrayList<>();

  private Consumer<RequestContext> handler = contexts::add;
  private boolean pipelinesHeartbeats = true;
  private int produceCount;
  private boolean isSessionExpired;

  @BeforeEach
  void startServer() {
    Settings settings =
        new Settings(
            Map.of(
                "node.id",
                "1",
                "connection.max.in.flight.requests",
                "4",
                "connection.max.buffered.response.bytes",
                "16000",
                "connections.max.idle.ms",
                "8000",
                "socket.request.max.bytes",
                "20000",
                "connections.max.memory.bytes",
                "4000000",
                "request.max.fields",
                "2500",
                "max.connections",
                "3"));
    new KafkaServer(
            runtime,
            loop,
            settings,
            () -> CLUSTER_ID,
            List.of(
                ApiBinding.of(
                    HeartbeatRequestData.class,
                    1,
                    4,
                    (_, context) -> {
                      if (pipelinesHeartbeats) {
                        context.allowPipelining();
                      }
                      handler.accept(context);
                    }),
                ApiBinding.of(
                    MetadataRequestData.class,
                    12,
                    12,
                    (_, context) -> context.sendResponse(new MetadataResponseData())),
                ApiBinding.of(
                    ProduceRequestData.class,
                    3,
                    10,
                    (_, context) -> {
                      produceCount++;
                      context.completeWithoutResponse();
                    })))
        .startListening(
            new ClientListener("PLAINTEXT", SecurityProtocol.PLAINTEXT, ENDPOINT),
            (listener, _, _) ->
                new ClientSession() {
                  @Override
                  public String getListenerName() {
                    return listener.name();
                  }

                  @Override
                  public boolean isExpired() {
                    return isSessionExpired;
                  }
                });
  }

  @Test
  void answersStartedRequestsBeforeClosingExpiredSession() {
    Client client = new Client();
    client.sendHeartbeats(2);
    isSessionExpired = true;
    client.sendHeartbeats(1);
    simulator.runFor(Duration.ofSeconds(1));
    assertThat(client.closed).isFalse();

    completeRequest(0, 0);
    completeRequest(1, 0);
    assertThat(client.frames).extracting(frame -> frame.getInt(0)).containsExactly(0, 1);
    assertThat(client.closed).as("together with the last response").isFalse();

    simulator.runFor(Duration.ofMillis(200));
    assertThat(client.closed).isTrue();
    assertThat(contexts).hasSize(2);
  }

  /** Its response would take the position of the dropped request's. */
  @Test
  void startsNoAuthenticationAfterDroppingRequestOfExpiredSession() {
    Client client = new Client();
    isSessionExpired = true;
    client.sendHeartbeats(1);
    client.sendRequest(new ApiVersionsRequestData(), 2);
    simulator.runFor(Duration.ofMillis(200));

    assertThat(client.closed).isTrue();
    assertThat(client.frames).isEmpty();
    assertThat(contexts).isEmpty();
  }

  @Test
  void sendsResponsesInRequestOrder() {
    Client client = new Client();
    client.sendHeartbeats(2);
    client.sendRequest(new ProduceRequestData(), 9);
    client.sendHeartbeats(1);
    completeRequest(1, 0);
    assertThat(client.frames).isEmpty();

    completeRequest(0, 0);
    completeRequest(2, 0);
    assertThat(client.frames).extracting(frame -> frame.getInt(0)).containsExactly(0, 1, 3);
    assertThat(contexts).allMatch(context -> context.getClientId().equals("client-id"));
  }

  @Test
  void startsRequestOfAnotherApiAfterAllEarlierOnesAreComplete() {
    Client client = new Client();
    client.sendHeartbeats(2);
    client.sendRequest(new ProduceRequestData(), 9);
    client.sendHeartbeats(1);
    completeRequest(0, 0);
    assertThat(produceCount).isZero();
    assertThat(contexts).hasSize(2);

    completeRequest(1, 0);
    assertThat(produceCount).isOne();
    assertThat(contexts).hasSize(3);
  }

  @Test
  void startsRequestOfSameApiOnceItsPredecessorAllowsPipelining() {
    pipelinesHeartbeats = false;
    new Client().sendHeartbeats(3);
    assertThat(contexts).hasSize(1);

    loop.execute(contexts.getFirst()::allowPipelining);
    simulator.runFor(Duration.ofMillis(100));
    assertThat(contexts).hasSize(2);
    completeRequest(0, 0);
    assertThat(contexts).hasSize(2);
    completeRequest(1, 0);
    assertThat(contexts).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "6, 0"})
  void startsWaitingRequestsOfDisconnectedClientWithinDrainTimeout(
      int completionDelaySeconds, int expectedProduceCount) {
    Client client = new Client();
    client.sendHeartbeats(1);
    client.sendRequest(new ProduceRequestData(), 9);
    client.sendRequest(new ProduceRequestData(), 9);
    client.connection.close();
    simulator.runFor(Duration.ofSeconds(completionDelaySeconds));
    assertThat(contexts.getFirst().isConnected()).isFalse();

    completeRequest(0, 0);
    assertThat(produceCount).isEqualTo(expectedProduceCount);
    List<Client> clients = List.of(new Client(), new Client(), new Client());
    simulator.runFor(Duration.ofMillis(100));
    assertThat(clients).as("within max.connections").noneMatch(other -> other.closed);
  }

  @ParameterizedTest
  @CsvSource({"4000, 2", "6000, 0"})
  void startsThrottledRequestsOfDisconnectedClientWithinDrainTimeout(
      int throttleMillis, int expectedProduceCount) {
    handler =
        context -> {
          context.throttleConnection(throttleMillis);
          context.completeWithoutResponse();
        };
    Client client = new Client();
    client.sendHeartbeats(1);
    client.sendRequest(new ProduceRequestData(), 9);
    client.sendRequest(new ProduceRequestData(), 9);
    client.connection.close();

    simulator.runFor(Duration.ofSeconds(7));
    assertThat(produceCount).isEqualTo(expectedProduceCount);
  }

  @Test
  void containsFailureOfWorkerCallbackAndServesNextTask() {
    ResponseWorker worker = new ResponseWorker(loop, "test");
    handler =
        context ->
            worker.submitTask(
                context,
                () -> true,
                _ -> {
                  throw new IllegalStateException("injected");
                });
    Client failing = new Client();
    failing.sendHeartbeats(1);
    assertThat(failing.closed).isTrue();

    handler = context -> worker.submitTask(context, () -> context, contexts::add);
    new Client().sendHeartbeats(1);
    assertThat(contexts).hasSize(1);
  }

  @Test
  void stopsReadingAtInFlightLimit() {
    new Client().sendHeartbeats(10);
    assertThat(contexts).hasSize(4);
    completeRequest(0, 0);
    assertThat(contexts).hasSize(5);
  }

  @Test
  void stopsReadingWhileResponsesAreBuffered() {
    Client client = new Client();
    client.sendHeartbeats(2);
    completeRequest(1, 2000);
    client.sendHeartbeats(1);
    assertThat(contexts).hasSize(2);
    completeRequest(0, 0);
    assertThat(contexts).hasSize(3);
  }

  @Test
  void closesConnectionWhoseBufferedResponsesExceedLimit() {
    Client client = new Client();
    client.sendHeartbeats(3);
    completeRequest(1, 20_000);
    assertThat(client.closed).isFalse();
    completeRequest(2, 20_000);
    assertThat(client.closed).isTrue();
    assertThat(contexts.getFirst().isConnected()).isFalse();
    completeRequest(0, 0);
    assertThat(client.frames).isEmpty();
  }

  @Test
  void answersUnknownApiVersionsVersionInVersionZeroAndStaysOpen() {
    Client client = new Client();
    client.sendBytes(
        Unpooled.buffer().writeShort(ApiKeys.API_VERSIONS.id).writeShort(99).writeInt(77));
    client.sendRequest(new ApiVersionsRequestData(), 3);

    var fallback =
        (ApiVersionsResponseData)
            ClientCodec.decodeResponse(client.frames.get(0), ApiKeys.API_VERSIONS, (short) 0, 77);
    assertThat(fallback.errorCode()).isEqualTo(Errors.UNSUPPORTED_VERSION.code());
    assertThat(fallback.apiKeys().find(ApiKeys.API_VERSIONS.id).maxVersion()).isEqualTo((short) 5);
    var response =
        (ApiVersionsResponseData)
            ClientCodec.decodeResponse(client.frames.get(1), ApiKeys.API_VERSIONS, (short) 3, 0);
    assertThat(response.apiKeys())
        .extracting(api -> api.apiKey() + ":" + api.minVersion() + "-" + api.maxVersion())
        .containsExactly("0:0-10", "3:12-12", "12:1-4", "18:0-5");
  }

  @Test
  void asksMisdirectedClientToRebootstrap() {
    Client client = new Client();
    String clusterId = KafkaUuids.convertToKafka(CLUSTER_ID).toString();
    client.sendRequest(new ApiVersionsRequestData().setClusterId(clusterId).setNodeId(1), 5);
    client.sendRequest(new ApiVersionsRequestData().setClusterId(clusterId).setNodeId(2), 5);
    client.sendRequest(new ApiVersionsRequestData().setClusterId("other").setNodeId(1), 5);

    assertThat(client.frames)
        .extracting(frame -> Errors.forCode(frame.getShort(Integer.BYTES)))
        .containsExactly(Errors.NONE, Errors.REBOOTSTRAP_REQUIRED, Errors.REBOOTSTRAP_REQUIRED);
  }

  @Test
  void closesOnlyTheConnectionThatSentInvalidInput() {
    Client healthy = new Client();
    List<ByteBuf> frames =
        List.of(
            Unpooled.buffer(),
            Unpooled.buffer().writeZero(25_000),
            // A group id of invalid UTF-8, which no response could repeat.
            createHeader(ApiKeys.HEARTBEAT.id, 1)
                .writeShort(11_000)
                .writeBytes("\u00ff".repeat(11_000).getBytes(StandardCharsets.ISO_8859_1))
                .writeZero(6),
            // 900 topics with the same name, and then one topic with too many partitions.
            createHeader(ApiKeys.PRODUCE.id, 3)
                .writeShort(-1)
                .writeZero(6)
                .writeInt(900)
                .writeZero(900 * 6),
            createHeader(ApiKeys.PRODUCE.id, 3)
                .writeShort(-1)
                .writeZero(6)
                .writeInt(1)
                .writeShort(0)
                .writeInt(2000)
                .writeZero(2000 * 8),
            createHeader(-1, 0),
            createHeader(ApiKeys.FETCH.id, 4),
            createHeader(ApiKeys.PRODUCE.id, 2).writeZero(10),
            createHeader(ApiKeys.HEARTBEAT.id, 1).writeShort(100),
            createHeader(ApiKeys.PRODUCE.id, 3)
                .writeShort(-1)
                .writeZero(6)
                .writeInt(Integer.MAX_VALUE));
    for (ByteBuf frame : frames) {
      Client client = new Client();
      client.sendBytes(frame);
      assertThat(client.closed).as("frame %d", frames.indexOf(frame)).isTrue();
    }
    healthy.sendHeartbeats(1);
    assertThat(contexts).hasSize(1);
  }

  @Test
  void containsHandlerFailureButHaltsOnInvariantViolation() {
    handler =
        _ -> {
          throw new IllegalStateException("injected");
        };
    Client client = new Client();
    client.sendHeartbeats(1);
    assertThat(client.closed).isTrue();

    handler =
        _ -> {
          throw new InvariantViolationException("injected");
        };
    simulator.allowHalts(_ -> true);
    new Client().sendHeartbeats(1);
    assertThat(simulator.getHalts()).hasSize(1);
  }

  @Test
  void expiresIdleConnectionButNotOneThatWaitsForResponse() {
    Client idle = new Client();
    Client waiting = new Client();
    waiting.sendHeartbeats(1);
    simulator.runFor(Duration.ofSeconds(7));
    assertThat(idle.closed).isFalse();
    simulator.runFor(Duration.ofSeconds(4));
    assertThat(idle.closed).isTrue();
    assertThat(waiting.closed).isFalse();
  }

  @Test
  void closesOnlyIdleBootstrapConnectionOfJavaClient() {
    Client bootstrap = connectAndFetchMetadata("apache-kafka-java", 0);
    Client later = connectAndFetchMetadata("apache-kafka-java", 8);
    Client otherLibrary = connectAndFetchMetadata("librdkafka", 0);

    simulator.runFor(Duration.ofSeconds(4));
    assertThat(bootstrap.closed).isFalse();
    simulator.runFor(Duration.ofSeconds(2));

    assertThat(bootstrap.frames).hasSize(2);
    assertThat(bootstrap.closed).isTrue();
    assertThat(later.closed).isFalse();
    assertThat(otherLibrary.closed).isFalse();
  }

  @Test
  void closesSecondBootstrapConnectionOfJavaClientEvenWithoutARequest() {
    Client used = connectAndFetchMetadata("apache-kafka-java", 1);
    Client unused = connectAndSendSoftwareName("apache-kafka-java", 3);

    simulator.runFor(Duration.ofSeconds(6));

    assertThat(used.closed).isTrue();
    assertThat(unused.closed).isTrue();
  }

  @Test
  void keepsFirstConnectionOfJavaClientThatHasProducedOnIt() {
    Client client = connectAndFetchMetadata("apache-kafka-java", 0);
    client.sendRequest(new ProduceRequestData(), 9);
    client.sendRequest(new MetadataRequestData(), 12);

    simulator.runFor(Duration.ofSeconds(6));

    assertThat(client.closed).isFalse();
  }

  private Client connectAndFetchMetadata(String softwareName, int firstCorrelationId) {
    Client client = connectAndSendSoftwareName(softwareName, firstCorrelationId);
    client.sendRequest(new MetadataRequestData(), 12);
    return client;
  }

  private Client connectAndSendSoftwareName(String softwareName, int firstCorrelationId) {
    Client client = new Client();
    client.nextCorrelationId = firstCorrelationId;
    client.sendRequest(
        new ApiVersionsRequestData()
            .setClientSoftwareName(softwareName)
            .setClientSoftwareVersion("1.0"),
        3);
    return client;
  }

  @Test
  void closesConnectionsBeyondLimit() {
    List<Client> clients = List.of(new Client(), new Client(), new Client(), new Client());
    simulator.runFor(Duration.ofMillis(100));
    assertThat(clients).filteredOn(client -> client.closed).hasSize(1);
  }

  @Test
  void pausesAndThenClosesClientsThatReadNoResponses() {
    Client slow = new Client();
    Client otherClient = new Client();
    slow.connection.setReadEnabled(false);
    slow.sendHeartbeats(1);
    completeRequest(0, 2_500_000);

    slow.sendHeartbeats(1);
    assertThat(contexts).hasSize(1);
    otherClient.sendHeartbeats(1);
    assertThat(contexts).hasSize(2);

    completeRequest(1, 2_600_000);
    assertThat(contexts.getFirst().isConnected()).isFalse();
    assertThat(otherClient.frames).hasSize(1);
    assertThat(otherClient.closed).isFalse();
  }

  @Test
  void readsNoRequestWhileTransportIsUnwritable() {
    Client slow = new Client();
    slow.connection.setReadEnabled(false);
    slow.sendHeartbeats(1);
    completeRequest(0, 1_500_000);
    slow.sendHeartbeats(1);
    assertThat(contexts).hasSize(1);

    slow.connection.setReadEnabled(true);
    simulator.waitUntil("the second request is handled", () -> contexts.size() == 2);
  }

  @Test
  void chargesHandlerMemoryUntilRequestIsComplete() {
    List<Boolean> chargeResults = new ArrayList<>();
    handler = handler.andThen(context -> chargeResults.add(context.chargeMemory(2_500_000)));
    Client client = new Client();
    client.sendHeartbeats(1);
    completeRequest(0, 0);
    client.sendHeartbeats(1);
    assertThat(chargeResults).containsExactly(true, true);

    Client otherClient = new Client();
    otherClient.sendHeartbeats(1);
    assertThat(client.closed).isTrue();
    assertThat(otherClient.closed).isFalse();
  }

  @Test
  void chargesResponseWhileItIsEncoded() {
    new Client().sendHeartbeats(1);
    RequestContext context = contexts.getFirst();
    List<Long> chargedSizes = new ArrayList<>();
    new ResponseWorker(loop, "test")
        .sendList(
            context,
            () ->
                new ListResponse<>(
                    Stream.generate(
                            () -> {
                              chargedSizes.add(context.getEncodingBytes().get());
                              return new ListGroupsResponseData.ListedGroup()
                                  .setGroupId("g".repeat(1000));
                            })
                        .limit(100),
                    groups -> new ListGroupsResponseData().setGroups(groups)));

    simulator.waitUntil("the response is encoded", () -> chargedSizes.size() == 100);

    assertThat(chargedSizes.getLast()).isGreaterThan(99_000);
    assertThat(context.getEncodingBytes()).hasValue(0);
  }

  @Test
  void resumesPausedClientOnceItReads() {
    Client slow = new Client();
    slow.connection.setReadEnabled(false);
    slow.sendHeartbeats(1);
    completeRequest(0, 2_500_000);
    slow.sendHeartbeats(1);

    slow.connection.setReadEnabled(true);
    simulator.waitUntil("the second request is handled", () -> contexts.size() == 2);
    assertThat(slow.closed).isFalse();
  }

  @Test
  void tellsWaitingHandlerOfDisconnect() {
    List<String> events = new ArrayList<>();
    handler = context -> context.setDisconnectListener(() -> events.add("disconnected"));
    Client client = new Client();
    client.sendHeartbeats(2);
    assertThat(events).isEmpty();

    client.connection.close();
    simulator.waitUntil("both handlers are told", () -> events.size() == 2);
  }

  private static ByteBuf createHeader(int apiKeyId, int version) {
    return Unpooled.buffer().writeShort(apiKeyId).writeShort(version).writeInt(0).writeShort(-1);
  }

  private void completeRequest(int index, int bodyBytes) {
    loop.execute(
        () -> contexts.get(index).sendEncodedResponse(output -> output.writeZero(bodyBytes)));
    simulator.runFor(Duration.ofMillis(100));
  }

  private final class Client implements ConnectionHandler {
    final List<ByteBuf> frames = new ArrayList<>();
    boolean closed;
    private final Connection connection = clientLoop.connectAsClient(ENDPOINT, this);
    private int nextCorrelationId;

    void sendHeartbeats(int count) {
      for (int index = 0; index < count; index++) {
        sendRequest(new HeartbeatRequestData(), 4);
      }
    }

    void sendRequest(ApiMessage request, int version) {
      ByteBuf frame = Unpooled.buffer();
      ClientCodec.encodeRequest(frame, request, (short) version, nextCorrelationId++, "client-id");
      sendBytes(frame);
    }

    void sendBytes(ByteBuf frame) {
      clientLoop.execute(
          () -> connection.sendFrame(output -> output.writeBytes(frame.duplicate())));
      simulator.runFor(Duration.ofMillis(100));
    }

    @Override
    public void handleFrame(ByteBuf frame) {
      frames.add(Unpooled.wrappedBuffer(ByteBufUtil.getBytes(frame)));
    }

    @Override
    public void handleClose(CloseReason reason) {
      closed = true;
    }
  }
}
