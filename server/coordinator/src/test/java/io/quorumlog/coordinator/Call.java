package io.quorumlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.protocol.ByteBufReader;
import io.quorumlog.protocol.ClientBehavior;
import io.quorumlog.protocol.ClientSession;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.simulated.Simulator;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.MessageUtil;

/**
 * One request in progress. Its response passes through the wire encoding of the request's version.
 */
final class Call<R extends ApiMessage> implements RequestContext {
  static final int PROBE_MILLIS = 40;

  private final Simulator simulator;
  private final EventLoop loop;
  private final long startNanos;
  private final Map<Long, Long> confirmedNanosByConnection;
  private final short version;
  private final R response;
  private final long connectionOpenNanos;
  private ClientBehavior clientBehavior = ClientBehavior.UNNAMED;
  String clientId = "client";
  private boolean completed;
  private boolean connectionClosed;
  private Runnable disconnectListener = () -> {};

  /** Whether completing the request throws, as a defect of its handler would. */
  boolean failsAtCompletion;

  /** Whether the client has closed the connection, and that end has not arrived. */
  boolean isAbandoned;

  Call(
      Simulator simulator,
      EventLoop loop,
      int version,
      R emptyResponse,
      long connectionOpenNanos,
      Map<Long, Long> confirmedNanosByConnection) {
    this.loop = loop;
    startNanos = loop.getNanos();
    this.confirmedNanosByConnection = confirmedNanosByConnection;
    this.connectionOpenNanos = connectionOpenNanos;
    this.simulator = simulator;
    this.version = (short) version;
    response = emptyResponse;
  }

  static <M extends ApiMessage> M copyThroughEncoding(ApiMessage source, M target, short version) {
    target.read(MessageUtil.toByteBufferAccessor(source, version), version);
    return target;
  }

  boolean isCompleted() {
    return completed;
  }

  R waitForResponse() {
    simulator.waitUntil(response.getClass().getSimpleName() + " is sent", this::isCompleted);
    return response;
  }

  @Override
  public void sendResponse(ApiMessage message) {
    if (failsAtCompletion) {
      throw new IllegalStateException("injected failure");
    }
    assertThat(completed).as("request was completed before").isFalse();
    copyThroughEncoding(message, response, version);
    completed = true;
  }

  @Override
  public short getApiVersion() {
    return version;
  }

  @Override
  public String getClientId() {
    return clientId;
  }

  @Override
  public ClientBehavior getClientBehavior() {
    return clientBehavior;
  }

  @Override
  public void setClientBehavior(ClientBehavior behavior) {
    clientBehavior = behavior;
  }

  @Override
  public String getClientHost() {
    return "/192.0.2.1";
  }

  @Override
  public long getConnectionOpenNanos() {
    return connectionOpenNanos;
  }

  @Override
  public long getConnectionLiveNanos() {
    return confirmedNanosByConnection.getOrDefault(connectionOpenNanos, connectionOpenNanos);
  }

  @Override
  public boolean isConnectionConfirmed() {
    return confirmedNanosByConnection.getOrDefault(connectionOpenNanos, -1L) >= startNanos;
  }

  @Override
  public void confirmConnection(Consumer<Boolean> callback) {
    long sendNanos = loop.getNanos();
    loop.schedule(
        TimeUnit.MILLISECONDS.toNanos(PROBE_MILLIS),
        () -> {
          boolean isConfirmed = isConnected() && !isAbandoned;
          if (isConfirmed) {
            confirmedNanosByConnection.put(connectionOpenNanos, sendNanos);
          }
          callback.accept(isConfirmed);
        });
  }

  @Override
  public ClientSession getSession() {
    return () -> "PLAINTEXT";
  }

  @Override
  public boolean isConnected() {
    return !connectionClosed;
  }

  @Override
  public void sendEncodedResponse(Consumer<ByteBuf> encoder) {
    assertThat(completed).as("request was completed before").isFalse();
    ByteBuf body = Unpooled.buffer();
    encoder.accept(body);
    response.read(new ByteBufReader(body), version);
    completed = true;
  }

  @Override
  public void completeWithoutResponse() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void closeConnection(String reason) {
    connectionClosed = true;
    disconnectListener.run();
  }

  @Override
  public void setDisconnectListener(Runnable listener) {
    disconnectListener = listener;
  }
}
