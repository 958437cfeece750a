package io.quorumlog.bench.fleet;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Service;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A connection to one service of a controller, which the next message reopens. */
final class ReconnectingLink implements ConnectionHandler {
  private final EventLoop loop;
  private final int controllerId;
  private final Endpoint endpoint;
  private final Service service;
  private final Consumer<ByteBuf> onFrame;
  private final Runnable onClose;
  private @Nullable Connection connection;

  ReconnectingLink(
      EventLoop loop,
      int controllerId,
      Endpoint endpoint,
      Service service,
      Consumer<ByteBuf> onFrame,
      Runnable onClose) {
    this.loop = loop;
    this.controllerId = controllerId;
    this.endpoint = endpoint;
    this.service = service;
    this.onFrame = onFrame;
    this.onClose = onClose;
  }

  void openConnection() {
    if (connection == null) {
      connection = loop.getNetwork().connect(controllerId, endpoint, service, this);
    }
  }

  /** Drops {@code message} if the controller has stopped reading. */
  <T> void sendMessage(WireCodec<T> codec, T message) {
    openConnection();
    if (connection != null && connection.isWritable()) {
      connection.sendMessage(codec, message);
    }
  }

  @Override
  public void handleFrame(ByteBuf frame) {
    onFrame.accept(frame);
  }

  @Override
  public void handleClose(CloseReason reason) {
    connection = null;
    onClose.run();
  }
}
