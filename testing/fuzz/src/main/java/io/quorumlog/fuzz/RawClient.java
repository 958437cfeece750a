package io.quorumlog.fuzz;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.Endpoint;
import io.quorumlog.protocol.ClientCodec;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.simulated.SimulatedEventLoop;
import io.quorumlog.simulated.Simulator;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/**
 * Sends arbitrary frames to one broker and reconnects when the broker closes the connection.
 * Kafka's own classes must be able to decode every response, and every record in it.
 */
final class RawClient implements ConnectionHandler {
  /** A decoded response and the version of its request. */
  record Response(ApiMessage body, short version) {}

  private record SentRequest(short apiKeyId, short version) {}

  private static final int MAX_DECODED_TABLE_BYTES = 2000;
  private static final Set<ApiKeys> APIS_WITH_TABLES =
      Set.of(
          ApiKeys.DELETE_TOPICS,
          ApiKeys.DELETE_RECORDS,
          ApiKeys.OFFSET_DELETE,
          ApiKeys.CREATE_TOPICS,
          ApiKeys.OFFSET_FOR_LEADER_EPOCH);

  private final Simulator simulator;
  private final SimulatedEventLoop loop;
  private final Endpoint endpoint;
  private final Map<Integer, SentRequest> requestsByCorrelationId = new HashMap<>();
  private final ArrayDeque<Response> responses = new ArrayDeque<>();
  private @Nullable Connection connection;

  /** Set while the next frame is expected to have no response header. */
  private @Nullable ByteBuf bareFrame;

  RawClient(Simulator simulator, int brokerId) {
    this(simulator, new Endpoint("broker-" + brokerId, 9092));
  }

  RawClient(Simulator simulator, Endpoint endpoint) {
    this.simulator = simulator;
    loop =
        simulator
            .addMachine("raw-client-" + simulator.getMachines().size())
            .startProcess()
            .createEventLoop("client");
    this.endpoint = endpoint;
  }

  /** Sends a valid API key, version and correlation id, followed by {@code remainder}. */
  void sendBytes(ApiKeys apiKey, short version, byte[] remainder) {
    int correlationId = registerRequest(apiKey.id, version);
    getConnection()
        .sendFrame(
            output ->
                output
                    .writeShort(apiKey.id)
                    .writeShort(version)
                    .writeInt(correlationId)
                    .writeBytes(remainder));
  }

  /** Sends {@code request} and waits for the first response that has not been taken. */
  <T> T exchangeRequest(ApiMessage request, int version, Class<T> responseType) {
    sendRequest(request, version);
    simulator.waitUntil("the response has arrived", () -> !responses.isEmpty());
    return responseType.cast(responses.remove().body());
  }

  void sendRequest(ApiMessage request, int version) {
    int correlationId = registerRequest(request.apiKey(), (short) version);
    getConnection()
        .sendFrame(
            output ->
                ClientCodec.encodeRequest(output, request, (short) version, correlationId, "fuzz"));
  }

  /** Returns null if the broker closes the connection first. */
  @Nullable ApiMessage waitForResponseOrClose() {
    simulator.waitUntil("the broker has reacted", () -> !responses.isEmpty() || !isConnected());
    return responses.isEmpty() ? null : responses.remove().body();
  }

  /** Sends a frame without a header, and returns the reply or, after a disconnect, no bytes. */
  byte[] exchangeBareFrame(byte[] bytes) {
    ByteBuf reply = Unpooled.buffer();
    bareFrame = reply;
    getConnection().sendFrame(output -> output.writeBytes(bytes));
    simulator.waitUntil("the broker has reacted", () -> bareFrame == null || !isConnected());
    bareFrame = null;
    return ByteBufUtil.getBytes(reply);
  }

  /** Like {@link #sendBytes}, but waits for the response or a disconnect, and decodes nothing. */
  void exchangeBytes(ApiKeys apiKey, short version, byte[] remainder) {
    ByteBuf header = Unpooled.buffer().writeShort(apiKey.id).writeShort(version).writeInt(0);
    var _ = exchangeBareFrame(ByteBufUtil.getBytes(header.writeBytes(remainder)));
  }

  boolean isConnected() {
    return connection != null && connection.isOpen();
  }

  @Nullable Response pollResponse() {
    return responses.poll();
  }

  void closeConnection() {
    getConnection().close();
  }

  @Override
  public void handleFrame(ByteBuf frame) {
    if (bareFrame != null) {
      bareFrame.writeBytes(frame);
      bareFrame = null;
      return;
    }
    int correlationId = frame.getInt(frame.readerIndex());
    SentRequest request = Objects.requireNonNull(requestsByCorrelationId.get(correlationId));
    // Kafka's decoder is cubic in the number of equal keys, which a large response may repeat.
    if (frame.readableBytes() > MAX_DECODED_TABLE_BYTES
        && APIS_WITH_TABLES.contains(ApiKeys.forId(request.apiKeyId()))) {
      return;
    }
    ApiMessage body =
        ClientCodec.decodeResponse(
            frame, ApiKeys.forId(request.apiKeyId()), request.version(), correlationId);
    if (body instanceof FetchResponseData fetched) {
      fetched.responses().forEach(topic -> topic.partitions().forEach(RawClient::decodeRecords));
    }
    responses.add(new Response(body, request.version()));
  }

  @Override
  public void handleClose(CloseReason reason) {}

  private static void decodeRecords(FetchResponseData.PartitionData partition) {
    if (partition.records() instanceof MemoryRecords records) {
      for (var batch : records.batches()) {
        batch.ensureValid();
        batch.forEach(stored -> Objects.requireNonNull(stored.headers()));
      }
    }
  }

  private int registerRequest(short apiKeyId, short version) {
    int correlationId = requestsByCorrelationId.size();
    requestsByCorrelationId.put(correlationId, new SentRequest(apiKeyId, version));
    return correlationId;
  }

  private Connection getConnection() {
    if (connection == null || !connection.isOpen()) {
      connection = loop.connectAsClient(endpoint, this);
    }
    return connection;
  }
}
