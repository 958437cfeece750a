package io.quorumlog.runtime.system;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.security.MessageDigest;

/**
 * The last step of an inbound {@link Handshake}. It runs on the loop that serves the connection,
 * because the first frames arrive together with the proof.
 */
final class ProofCheck extends HandshakeStep {
  private final Acceptor.Binding binding;
  private final byte[] expectedProof;

  ProofCheck(Acceptor.Binding binding, byte[] expectedProof) {
    super(binding.loop(), expectedProof.length);
    this.binding = binding;
    this.expectedProof = expectedProof;
  }

  void awaitProof(Channel channel) {
    channel.pipeline().addLast(this);
    startTimeout(channel);
    channel.config().setAutoRead(true);
  }

  @Override
  void handleMessage(Channel channel, byte[] proof, ByteBuf surplus) {
    if (!MessageDigest.isEqual(proof, expectedProof)) {
      rejectPeer(channel, "it did not prove that it has the cluster secret");
      return;
    }
    channel.pipeline().remove(this);
    loop.runtime.getAcceptor().removeUnauthenticated(channel);
    SystemConnection connection = binding.adoptChannel(channel);
    if (connection != null && surplus.isReadable()) {
      connection.receiveInput(surplus.retain(), /* isVerifiedFrame= */ false);
    }
  }
}
