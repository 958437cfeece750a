package io.quorumlog.runtime.system;

import java.security.SecureRandom;
import java.util.function.Supplier;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLContextSpi;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLServerSocketFactory;
import javax.net.ssl.SSLSessionContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;

/**
 * A context that only creates engines, through a factory. The JDK's HTTPS server keeps its first
 * context, so this lets it follow renewed certificates.
 */
final class DelegatingSslContext extends SSLContext {
  DelegatingSslContext(Supplier<SSLEngine> engineFactory) {
    super(new Spi(engineFactory), null, "TLS");
  }

  private static final class Spi extends SSLContextSpi {
    private final Supplier<SSLEngine> engineFactory;

    Spi(Supplier<SSLEngine> engineFactory) {
      this.engineFactory = engineFactory;
    }

    @Override
    protected SSLEngine engineCreateSSLEngine() {
      return engineFactory.get();
    }

    @Override
    protected SSLEngine engineCreateSSLEngine(String host, int port) {
      return engineFactory.get();
    }

    @Override
    protected void engineInit(KeyManager[] keys, TrustManager[] trust, SecureRandom random) {
      throw new UnsupportedOperationException();
    }

    @Override
    protected SSLSocketFactory engineGetSocketFactory() {
      throw new UnsupportedOperationException();
    }

    @Override
    protected SSLServerSocketFactory engineGetServerSocketFactory() {
      throw new UnsupportedOperationException();
    }

    @Override
    protected SSLSessionContext engineGetServerSessionContext() {
      throw new UnsupportedOperationException();
    }

    @Override
    protected SSLSessionContext engineGetClientSessionContext() {
      throw new UnsupportedOperationException();
    }
  }
}
