package io.quorumlog.controller.liveness;

import io.netty.buffer.ByteBuf;
import io.quorumlog.controllerclient.LocalReplicas;
import io.quorumlog.controllerclient.message.ProbeRequest;
import io.quorumlog.controllerclient.message.ProbeResponse;
import io.quorumlog.controllerclient.message.RelayRequest;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Service;
import io.quorumlog.runtime.Timer;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One request to a broker's {@link Service#BROKER_PROBE}, on a connection of its own. Usable on any
 * loop.
 */
public final class BrokerProbe implements ConnectionHandler {
  /** How a probe ended. */
  public sealed interface Result {
    /** The registered process answered. */
    record Answered(List<LocalReplicas.ReplicaPosition> positions) implements Result {}

    /** The port refused the connection, or belongs to another process. */
    record Refused() implements Result {}

    /** The connection was lost or timed out, which proves nothing. */
    record Inconclusive() implements Result {}
  }

  private final UUID incarnationId;
  private final Consumer<Result> callback;
  private final Connection connection;
  private final Timer timer;

  private BrokerProbe(
      EventLoop loop,
      BrokerRegistration broker,
      @Nullable StandbyLink relay,
      long timeoutNanos,
      Consumer<Result> callback) {
    this.incarnationId = broker.incarnationId();
    this.callback = callback;
    if (relay == null) {
      connection =
          loop.getNetwork()
              .connect(broker.brokerId(), broker.internalEndpoint(), Service.BROKER_PROBE, this);
    } else {
      connection = relay.connectToRelay(this);
      connection.sendMessage(
          RelayRequest.CODEC, new RelayRequest(broker.brokerId(), Service.BROKER_PROBE));
    }
    this.timer = loop.schedule(timeoutNanos, () -> completeProbe(new Result.Inconclusive()));
  }

  /**
   * Calls {@code callback} exactly once, in a later task.
   *
   * @param relay the controller that passes the probe on, or null to send it directly
   */
  static void sendProbe(
      EventLoop loop,
      BrokerRegistration broker,
      @Nullable StandbyLink relay,
      ProbeRequest request,
      long timeoutNanos,
      Consumer<Result> callback) {
    new BrokerProbe(loop, broker, relay, timeoutNanos, callback)
        .connection.sendMessage(ProbeRequest.CODEC, request);
  }

  @Override
  public void handleFrame(ByteBuf frame) {
    ProbeResponse response = ProbeResponse.CODEC.decodeFully(frame);
    completeProbe(
        response.incarnationId().equals(incarnationId)
            ? new Result.Answered(response.positions())
            : new Result.Refused());
  }

  @Override
  public void handleClose(CloseReason reason) {
    completeProbe(reason == CloseReason.REFUSED ? new Result.Refused() : new Result.Inconclusive());
  }

  private void completeProbe(Result result) {
    timer.cancel();
    connection.close();
    callback.accept(result);
  }
}
