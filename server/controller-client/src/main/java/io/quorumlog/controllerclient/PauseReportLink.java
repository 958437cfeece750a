package io.quorumlog.controllerclient;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.controllerclient.message.PauseReportOrigin;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Service;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link Service#PAUSE_REPORT} connection to the active controller. The watchdog has
 * neither the cluster's secret nor the TLS state, so a reset is the only message that it can send.
 * Confined to the heartbeat loop.
 */
final class PauseReportLink implements ConnectionHandler {
  private static final long KEEPALIVE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A random part of it keeps the brokers' handshakes out of a takeover. */
  private static final long CONNECT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop loop;
  private ControllerRoute.@Nullable Hop controller;
  private @Nullable Connection connection;
  private boolean isConnected;
  private long dueNanos;

  PauseReportLink(EventLoop loop) {
    this.loop = loop;
  }

  /** Called in each heartbeat interval in which {@code activeController} answers directly. */
  void maintainConnection(ControllerRoute.Hop activeController, UUID incarnationId) {
    long nowNanos = loop.getNanos();
    if (!activeController.equals(controller)) {
      controller = activeController;
      closeConnection();
      dueNanos = nowNanos + CONNECT_DELAY_NANOS + loop.getRandom().nextLong(CONNECT_DELAY_NANOS);
    }
    if (nowNanos < dueNanos) {
      return;
    }
    if (connection == null || !isConnected) {
      closeConnection();
      connection =
          loop.getNetwork()
              .connect(
                  activeController.controllerId(),
                  activeController.endpoint(),
                  Service.PAUSE_REPORT,
                  this);
    }
    connection.sendMessage(PauseReportOrigin.CODEC, new PauseReportOrigin(incarnationId));
    dueNanos = nowNanos + KEEPALIVE_INTERVAL_NANOS;
  }

  @Override
  public void handleConnect() {
    isConnected = true;
  }

  @Override
  public void handleFrame(ByteBuf frame) {
    throw new MalformedMessageException("a controller sends no frame on PAUSE_REPORT");
  }

  /** A starved process pauses often, so a connection that was established is replaced at once. */
  @Override
  public void handleClose(CloseReason reason) {
    dueNanos = loop.getNanos() + (isConnected ? 0 : CONNECT_DELAY_NANOS);
    closeConnection();
  }

  private void closeConnection() {
    if (connection != null) {
      connection.close();
    }
    connection = null;
    isConnected = false;
  }
}
