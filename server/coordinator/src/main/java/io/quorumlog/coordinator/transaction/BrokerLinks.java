package io.quorumlog.coordinator.transaction;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.coordinator.transaction.TransactionVerifier.Verification;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Service;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Carries calls to other brokers, on one {@link Service#TRANSACTIONS} connection to each. Those
 * brokers do not become peers, so failure detection does not observe these connections, and moves
 * no leadership when one is cut. A third broker therefore forwards the calls for a receiver that
 * has stopped responding, until a new connection succeeds.
 */
final class BrokerLinks {
  static final Verification UNAVAILABLE = new Verification(Errors.COORDINATOR_NOT_AVAILABLE, 0);

  private static final WireCodec<Greeting> GREETING_CODEC = WireCodec.forType(Greeting.class);
  private static final WireCodec<Request> REQUEST_CODEC = WireCodec.forType(Request.class);
  private static final WireCodec<Response> RESPONSE_CODEC = WireCodec.forType(Response.class);

  /** The first frame. A broker of a restored copy has the cluster's id, but another address. */
  record Greeting(UUID clusterId, int senderId, Endpoint senderEndpoint) {}

  record Request(long callId, int receiverId, LeaderCall call) {}

  record Response(long callId, short errorCode, int transactionNumber) {}

  /** Exceeds the time for which a coordinator lets a call wait. */
  static final long RESPONSE_TIMEOUT_NANOS = ActiveTransaction.MAX_WAIT_NANOS * 3 / 2;

  /** A call that waits for its response. */
  interface SentCall {
    void cancel();

    /** Closes the call's connection, unless that has delivered other responses meanwhile. */
    void handleTimeout();
  }

  private final EventLoop loop;
  private final MetadataView metadata;
  private final int brokerId;
  private final Map<Integer, Link> linksByBrokerId = new HashMap<>();

  /** Has a route for each unreachable broker. */
  private final Map<Integer, RelayRoute> routesByBrokerId = new HashMap<>();

  private long lastCallId;

  BrokerLinks(EventLoop loop, MetadataView metadata, int brokerId) {
    this.loop = loop;
    this.metadata = metadata;
    this.brokerId = brokerId;
  }

  /** Returns the handler of a connection that another broker has opened. */
  ConnectionHandler acceptConnection(Connection connection, LeaderCall.Handler handler) {
    return new ConnectionHandler() {
      private boolean isGreeted;

      @Override
      public void handleFrame(ByteBuf frame) {
        if (isGreeted) {
          Request request = REQUEST_CODEC.decodeFully(frame);
          Consumer<Verification> responder =
              result ->
                  connection.sendMessage(
                      RESPONSE_CODEC,
                      new Response(
                          request.callId(), result.error().code(), result.transactionNumber()));
          if (request.receiverId() == brokerId) {
            handler.handleCall(request.call(), responder);
          } else {
            forwardCall(request, responder);
          }
          return;
        }
        Greeting greeting = GREETING_CODEC.decodeFully(frame);
        isGreeted = greeting.equals(createGreeting(greeting.senderId()));
        if (!isGreeted) {
          connection.close();
        }
      }

      @Override
      public void handleClose(CloseReason reason) {}
    };
  }

  /**
   * Sends {@code call} once. {@code callback} gets the response, or {@link #UNAVAILABLE} if the
   * connection closes first.
   *
   * @return null if the call was not sent
   */
  @Nullable SentCall sendCall(int receiverId, LeaderCall call, Consumer<Verification> callback) {
    Link link = openLink(receiverId);
    RelayRoute route = routesByBrokerId.get(receiverId);
    if (link == null || route == null) {
      return link == null ? null : link.sendCall(receiverId, call, callback, () -> {});
    }
    link.closeIfSilent();
    int relayId =
        route.selectRelayId(metadata.getImage(), routesByBrokerId.keySet(), loop.getRandom());
    Link relay = openLink(relayId);
    return relay == null
        ? null
        : relay.sendCall(receiverId, call, callback, () -> route.recordFailure(relayId));
  }

  private void forwardCall(Request request, Consumer<Verification> responder) {
    Link link = openLink(request.receiverId());
    SentCall sent =
        link == null
            ? null
            : link.sendCall(request.receiverId(), request.call(), responder, () -> {});
    if (sent == null) {
      responder.accept(UNAVAILABLE);
    } else {
      loop.schedule(
          RESPONSE_TIMEOUT_NANOS,
          () -> {
            sent.handleTimeout();
            sent.cancel();
          });
    }
  }

  private @Nullable Link openLink(int receiverId) {
    BrokerRegistration receiver = metadata.getImage().getBroker(receiverId);
    Link link = linksByBrokerId.get(receiverId);
    if (link != null && receiver != null && link.receiver.brokerEpoch() == receiver.brokerEpoch()) {
      return link;
    }
    if (link != null) {
      link.close();
    }
    Greeting greeting = createGreeting(brokerId);
    if (receiver == null || greeting == null) {
      return null;
    }
    link = new Link(receiver);
    linksByBrokerId.put(receiverId, link);
    link.connection.sendMessage(GREETING_CODEC, greeting);
    return link;
  }

  private @Nullable Greeting createGreeting(int senderId) {
    UUID clusterId = metadata.getClusterId();
    BrokerRegistration sender = metadata.getImage().getBroker(senderId);
    return clusterId == null || sender == null
        ? null
        : new Greeting(clusterId, senderId, sender.internalEndpoint());
  }

  private final class Link implements ConnectionHandler {
    final BrokerRegistration receiver;
    final Connection connection;
    final Map<Long, Consumer<Verification>> callbacksById = new LinkedHashMap<>();

    /** When the last response arrived, or the link began to wait for one. */
    long lastActivityNanos = loop.getNanos();

    Link(BrokerRegistration receiver) {
      this.receiver = receiver;
      connection =
          loop.getNetwork()
              .connect(
                  receiver.brokerId(), receiver.internalEndpoint(), Service.TRANSACTIONS, this);
    }

    /** {@code onFailure} runs if the call times out, or gets {@link #UNAVAILABLE}. */
    @Nullable SentCall sendCall(
        int receiverId, LeaderCall call, Consumer<Verification> callback, Runnable onFailure) {
      if (!connection.isWritable()) {
        closeIfSilent();
        return null;
      }
      long callId = ++lastCallId;
      if (callbacksById.isEmpty()) {
        lastActivityNanos = loop.getNanos();
      }
      callbacksById.put(
          callId,
          result -> {
            if (result.equals(UNAVAILABLE)) {
              onFailure.run();
            }
            callback.accept(result);
          });
      connection.sendMessage(REQUEST_CODEC, new Request(callId, receiverId, call));
      return new SentCall() {
        @Override
        public void cancel() {
          callbacksById.remove(callId);
        }

        @Override
        public void handleTimeout() {
          if (callbacksById.containsKey(callId)) {
            onFailure.run();
            closeIfSilent();
          }
        }
      };
    }

    @Override
    public void handleConnect() {
      routesByBrokerId.remove(receiver.brokerId());
    }

    @Override
    public void handleFrame(ByteBuf frame) {
      Response response = RESPONSE_CODEC.decodeFully(frame);
      lastActivityNanos = loop.getNanos();
      Consumer<Verification> callback = callbacksById.remove(response.callId());
      if (callback != null) {
        callback.accept(
            new Verification(Errors.forCode(response.errorCode()), response.transactionNumber()));
      }
    }

    @Override
    public void handleClose(CloseReason reason) {
      routesByBrokerId.putIfAbsent(
          receiver.brokerId(), new RelayRoute(brokerId, receiver.brokerId()));
      close();
    }

    void closeIfSilent() {
      if (loop.getNanos() - lastActivityNanos >= RESPONSE_TIMEOUT_NANOS) {
        handleClose(CloseReason.ERROR);
      }
    }

    void close() {
      connection.close();
      linksByBrokerId.remove(receiver.brokerId(), this);
      List<Consumer<Verification>> callbacks = List.copyOf(callbacksById.values());
      callbacksById.clear();
      callbacks.forEach(callback -> callback.accept(UNAVAILABLE));
    }
  }
}
