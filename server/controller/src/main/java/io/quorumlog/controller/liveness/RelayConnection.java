package io.quorumlog.controller.liveness;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.Endpoint;
import io.quorumlog.controllerclient.message.RelayRequest;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.Network;
import io.quorumlog.runtime.Service;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One side of a connection that {@link Service#RELAY} joins to another. It lets a broker and the
 * active controller exchange requests when each reaches this controller but not the other.
 */
final class RelayConnection implements ConnectionHandler {
  /** Returns the address for a request, or null if it must not be relayed. */
  @FunctionalInterface
  interface TargetResolver extends Function<RelayRequest, @Nullable Endpoint> {}

  private final Network network;
  private final TargetResolver resolver;
  private final Connection source;
  private @Nullable Connection target;

  RelayConnection(Network network, TargetResolver resolver, Connection source) {
    this.network = network;
    this.resolver = resolver;
    this.source = source;
  }

  @Override
  public void handleFrame(ByteBuf frame) {
    if (target != null) {
      forwardFrame(frame, source, target);
      return;
    }
    RelayRequest request = RelayRequest.CODEC.decodeFully(frame);
    Endpoint endpoint = resolver.apply(request);
    if (endpoint == null) {
      source.close();
    } else {
      target = network.connect(request.nodeId(), endpoint, request.service(), new TargetHandler());
    }
  }

  @Override
  public void handleWritable() {
    if (target != null) {
      target.setReadEnabled(true);
    }
  }

  @Override
  public void handleClose(CloseReason reason) {
    if (target != null) {
      target.close();
    }
  }

  private static void forwardFrame(ByteBuf frame, Connection input, Connection output) {
    output.sendFrame(buffer -> buffer.writeBytes(frame));
    if (!output.isWritable()) {
      input.setReadEnabled(false);
    }
  }

  private final class TargetHandler implements ConnectionHandler {
    @Override
    public void handleFrame(ByteBuf frame) {
      if (target != null) {
        forwardFrame(frame, target, source);
      }
    }

    @Override
    public void handleConnect() {
      source.setReadEnabled(true);
    }

    @Override
    public void handleWritable() {
      source.setReadEnabled(true);
    }

    @Override
    public void handleClose(CloseReason reason) {
      source.close();
    }
  }
}
