package io.quorumlog.runtime.system;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.quorumlog.common.Endpoint;
import io.quorumlog.runtime.ConnectionHandler.CloseReason;

/** The connector's side of the {@link Handshake}. No frame leaves before the acceptor's proof. */
final class OutboundHandshake extends HandshakeStep {
  private final SystemConnection connection;
  private final Handshake handshake;
  private final Endpoint endpoint;
  private CloseReason failureReason = CloseReason.ERROR;

  OutboundHandshake(
      SystemEventLoop loop, SystemConnection connection, Handshake handshake, Endpoint endpoint) {
    super(loop, Handshake.RESPONSE_BYTES);
    this.connection = connection;
    this.handshake = handshake;
    this.endpoint = endpoint;
  }

  void sendRequest(Channel channel) {
    channel.pipeline().addLast(this);
    var _ =
        channel.writeAndFlush(
            Unpooled.wrappedBuffer(handshake.getRequest()), channel.voidPromise());
  }

  @Override
  boolean checkHeader(Channel channel, ByteBuf response) {
    int version = response.getUnsignedShort(4);
    Handshake.Status status = Handshake.Status.findByCode(response.getUnsignedShort(6));
    if (response.getInt(0) != Handshake.RESPONSE_MAGIC || status == null) {
      rejectPeer(channel, "it does not speak the node-to-node protocol");
    } else if (version != Handshake.PROTOCOL_VERSION) {
      rejectPeer(
          channel,
          "it has protocol version %d, and this node has %d"
              .formatted(version, Handshake.PROTOCOL_VERSION));
    } else if (status != Handshake.Status.ACCEPTED) {
      if (status == Handshake.Status.WRONG_NODE) {
        failureReason = CloseReason.REFUSED;
      }
      rejectPeer(channel, status.description);
    } else {
      return true;
    }
    return false;
  }

  @Override
  void handleMessage(Channel channel, byte[] response, ByteBuf surplus) {
    if (!handshake.isAuthenticResponse(response) || surplus.isReadable()) {
      rejectPeer(channel, "it did not prove that it has the cluster secret");
      return;
    }
    channel.pipeline().remove(this);
    // Leaves with the waiting frames, in the flush at the end of this iteration.
    var _ =
        channel.write(
            Unpooled.wrappedBuffer(handshake.computeConnectorProof(response)),
            channel.voidPromise());
    connection.completeConnect(channel);
  }

  @Override
  void reportFailure(Channel channel, String reason) {
    loop.runtime
        .getRejectionLog()
        .logRejection("Cannot connect to the node at %s: %s".formatted(endpoint, reason));
    loop.runFailStop(() -> connection.closeAndNotify(failureReason));
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (!loop.runtime.isStopped()) {
      loop.runFailStop(() -> connection.closeAndNotify(CloseReason.CLOSED_BY_PEER));
    }
  }
}
