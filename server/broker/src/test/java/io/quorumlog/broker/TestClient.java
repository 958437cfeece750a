package io.quorumlog.broker;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.Endpoint;
import io.quorumlog.protocol.ClientCodec;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.simulated.SimulatedEventLoop;
import io.quorumlog.simulated.Simulator;
import java.util.ArrayDeque;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;

/** A connection that pipelines requests and decodes responses with Kafka's codecs. */
final class TestClient implements ConnectionHandler {
  /** A sent request. */
  final class Call<T> {
    private final ApiKeys apiKey;
    private final short version;
    private final int correlationId = nextCorrelationId++;
    private final Class<T> responseType;
    private T response;

    Call(ApiKeys apiKey, short version, Class<T> responseType) {
      this.apiKey = apiKey;
      this.version = version;
      this.responseType = responseType;
    }

    boolean isAnswered() {
      return response != null;
    }

    T waitForResponse() {
      simulator.waitUntil(apiKey + " is answered", this::isAnswered);
      return response;
    }

    private void decodeResponse(ByteBuf frame) {
      response =
          responseType.cast(ClientCodec.decodeResponse(frame, apiKey, version, correlationId));
    }
  }

  final Connection connection;
  CloseReason closeReason;

  private final Simulator simulator;
  private final EventLoop loop;
  private final ArrayDeque<Call<?>> calls = new ArrayDeque<>();
  private int nextCorrelationId;

  TestClient(Simulator simulator, SimulatedEventLoop loop, Endpoint endpoint) {
    this.simulator = simulator;
    this.loop = loop;
    connection = loop.connectAsClient(endpoint, this);
  }

  <T> Call<T> sendRequest(ApiMessage request, int version, Class<T> responseType) {
    Call<T> call = new Call<>(ApiKeys.forId(request.apiKey()), (short) version, responseType);
    calls.addLast(call);
    sendFrame(request, version, call.correlationId);
    return call;
  }

  void sendFrame(ApiMessage request, int version, int correlationId) {
    ByteBuf frame = Unpooled.buffer();
    ClientCodec.encodeRequest(frame, request, (short) version, correlationId, "test");
    loop.execute(() -> connection.sendFrame(output -> output.writeBytes(frame)));
  }

  @Override
  public void handleFrame(ByteBuf frame) {
    calls.removeFirst().decodeResponse(frame);
  }

  @Override
  public void handleClose(CloseReason reason) {
    closeReason = reason;
  }
}
