package io.quorumlog.runtime.system;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;
import javax.net.ssl.SSLException;

/** Tests a listener's key store and protocol settings with a TLS handshake in memory. */
final class KeyStoreCheck {
  private KeyStoreCheck() {}

  /**
   * Returns the certificate chain that {@code serverContext} presents. The client trusts any
   * authority, but still verifies that the server has the certificate's private key.
   */
  static List<X509Certificate> runHandshake(SslContext serverContext, List<String> protocols)
      throws SSLException {
    SslHandler serverHandler = serverContext.newHandler(UnpooledByteBufAllocator.DEFAULT);
    serverHandler.engine().setNeedClientAuth(false);
    SslHandler clientHandler =
        SslContextBuilder.forClient()
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .endpointIdentificationAlgorithm(null)
            .protocols(protocols)
            .ciphers(serverContext.cipherSuites())
            .build()
            .newHandler(UnpooledByteBufAllocator.DEFAULT);
    EmbeddedChannel server = createChannel(serverHandler);
    EmbeddedChannel client = createChannel(clientHandler);
    try {
      while (transferOutput(client, server)) {
        transferOutput(server, client);
      }
      return Arrays.stream(clientHandler.engine().getSession().getPeerCertificates())
          .map(X509Certificate.class::cast)
          .toList();
    } catch (DecoderException e) {
      throw new SSLException(
          "a test handshake failed, so check that the key store holds the private key of its certificate: "
              + e.getMessage(),
          e);
    } finally {
      for (EmbeddedChannel channel : List.of(server, client)) {
        var _ = channel.close();
        channel.releaseOutbound();
      }
    }
  }

  private static EmbeddedChannel createChannel(SslHandler handler) {
    handler.setHandshakeTimeoutMillis(0);
    return EmbeddedChannel.builder().handlers(handler).build();
  }

  /** Returns whether {@code source} had any output. */
  private static boolean transferOutput(EmbeddedChannel source, EmbeddedChannel target) {
    boolean hasOutput = !source.outboundMessages().isEmpty();
    while (!source.outboundMessages().isEmpty()) {
      target.writeInbound(source.<Object>readOutbound());
    }
    return hasOutput;
  }
}
