package io.quorumlog.simulation.client;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.protocol.ClientCodec;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.Timer;
import io.quorumlog.simulated.SimulatedEventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/**
 * A client's pipelined connections, one per broker. As in Kafka's clients, a request timeout closes
 * the connection.
 */
final class BrokerConnections {
  private record PendingRequest(
      ApiKeys apiKey,
      short version,
      int correlationId,
      Timer timeout,
      Consumer<Optional<ApiMessage>> callback) {}

  private final SimulatedEventLoop loop;
  private final NavigableMap<Integer, Endpoint> endpoints;
  private final Duration requestTimeout;
  private final Map<Integer, Link> links = new HashMap<>();
  private int nextCorrelationId;
  private String clientId = "simulation";
  private @Nullable ApiVersionsRequestData announcement;

  BrokerConnections(
      SimulatedEventLoop loop, NavigableMap<Integer, Endpoint> endpoints, Duration requestTimeout) {
    this.loop = loop;
    this.endpoints = endpoints;
    this.requestTimeout = requestTimeout;
  }

  void setClientId(String clientId) {
    this.clientId = clientId;
  }

  void announceSoftware(String name, String version) {
    announcement =
        new ApiVersionsRequestData().setClientSoftwareName(name).setClientSoftwareVersion(version);
  }

  /** Reports the response, or nothing if the connection ended first. */
  <R extends ApiMessage> void sendRequest(
      int brokerId,
      ApiMessage request,
      int version,
      Class<R> responseType,
      Consumer<Optional<R>> callback) {
    boolean isNewLink = !links.containsKey(brokerId);
    Link link = links.computeIfAbsent(brokerId, Link::new);
    if (isNewLink && announcement != null) {
      sendRequest(brokerId, announcement, 3, ApiVersionsResponseData.class, _ -> {});
    }
    int correlationId = nextCorrelationId++;
    Timer timeout = loop.schedule(requestTimeout.toNanos(), link::failRequests);
    link.pending.add(
        new PendingRequest(
            ApiKeys.forId(request.apiKey()),
            (short) version,
            correlationId,
            timeout,
            response -> callback.accept(response.map(responseType::cast))));
    link.connection.sendFrame(
        output ->
            ClientCodec.encodeRequest(output, request, (short) version, correlationId, clientId));
  }

  /** Leaves the responses of {@code brokerId} unread, until a timeout closes the connection. */
  void stopReading(int brokerId) {
    links.computeIfAbsent(brokerId, Link::new).connection.setReadEnabled(false);
  }

  void resumeReading(int brokerId) {
    links.computeIfAbsent(brokerId, Link::new).connection.setReadEnabled(true);
  }

  /** Returns whether the current connection to {@code brokerId} has delivered a response. */
  boolean hasAnswered(int brokerId) {
    Link link = links.get(brokerId);
    return link != null && link.answered;
  }

  private final class Link implements ConnectionHandler {
    private final int brokerId;
    private final Connection connection;
    private final ArrayDeque<PendingRequest> pending = new ArrayDeque<>();
    private boolean answered;

    Link(int brokerId) {
      this.brokerId = brokerId;
      this.connection = loop.connectAsClient(Objects.requireNonNull(endpoints.get(brokerId)), this);
    }

    @Override
    public void handleFrame(ByteBuf frame) {
      PendingRequest request = pending.remove();
      request.timeout.cancel();
      answered = true;
      ApiMessage response;
      try {
        response =
            ClientCodec.decodeResponse(
                frame, request.apiKey, request.version, request.correlationId);
      } catch (MalformedMessageException e) {
        throw new AssertionError("broker %d sent a malformed response".formatted(brokerId), e);
      }
      request.callback.accept(Optional.of(response));
    }

    @Override
    public void handleClose(CloseReason reason) {
      failRequests();
    }

    private void failRequests() {
      connection.close();
      links.remove(brokerId);
      pending.forEach(request -> request.timeout.cancel());
      pending.forEach(request -> request.callback.accept(Optional.empty()));
    }
  }
}
