package io.quorumlog.launcher;

import io.quorumlog.common.BrokerIds;
import io.quorumlog.common.StartupException;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.monitoring.http.HttpEndpoints;
import io.quorumlog.node.config.NodeConfigFiles;
import io.quorumlog.runtime.system.ClusterSecret;
import io.quorumlog.runtime.system.NetworkSecurity;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/** Sends requests to the HTTP endpoints of one node, with TLS and a password if it needs them. */
public final class NodeHttpClient {
  private final String baseUrl;
  private final @Nullable Path passwordFile;

  /** Null selects the JDK's trust store. */
  private final @Nullable TrustManager trustManager;

  private NodeHttpClient(
      String baseUrl, @Nullable Path passwordFile, @Nullable TrustManager trustManager) {
    this.baseUrl = baseUrl;
    this.passwordFile = passwordFile;
    this.trustManager = trustManager;
  }

  /**
   * Returns the client of a broker or controller of {@code directory}, or null if that has never
   * served HTTP. It trusts exactly the node's own certificate, which need not name the address in
   * its URL.
   */
  public static @Nullable NodeHttpClient findForNode(ClusterDirectory directory, int nodeId)
      throws IOException {
    String url = directory.readHttpUrl(nodeId);
    if (url == null) {
      return null;
    }
    try {
      var settings =
          new Settings(
              NodeConfigFiles.readValues(directory.getConfigFile(BrokerIds.getNodeId(nodeId))));
      String passwordFile = settings.get(NodeSettings.HTTP_PASSWORD_FILE);
      return new NodeHttpClient(
          url,
          passwordFile.isEmpty() ? null : Path.of(passwordFile),
          url.startsWith("https:")
              ? new PinningTrustManager(NetworkSecurity.readHttpCertificates(settings))
              : null);
    } catch (GeneralSecurityException | IllegalArgumentException | StartupException e) {
      throw new IOException(
          "cannot read the HTTP settings of node %d: %s".formatted(nodeId, e.getMessage()), e);
    }
  }

  /** {@code authoritiesFile} holds PEM certificates that replace the JDK's trust store. */
  public static NodeHttpClient createForUrl(
      String url, @Nullable Path passwordFile, @Nullable Path authoritiesFile) throws IOException {
    if (authoritiesFile == null) {
      return new NodeHttpClient(url, passwordFile, null);
    }
    try (InputStream input = Files.newInputStream(authoritiesFile)) {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        store.setCertificateEntry(Integer.toString(store.size()), certificate);
      }
      var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(store);
      return new NodeHttpClient(url, passwordFile, factory.getTrustManagers()[0]);
    } catch (GeneralSecurityException e) {
      throw new StartupException(
          "cannot read the certificates in %s: %s".formatted(authoritiesFile, e.getMessage()), e);
    }
  }

  public String getBaseUrl() {
    return baseUrl;
  }

  /** Returns a GET request for {@code path} that has not been sent yet. */
  public HttpURLConnection openConnection(String path, Duration timeout) throws IOException {
    if (!(URI.create(baseUrl).resolve(path).toURL().openConnection(Proxy.NO_PROXY)
        instanceof HttpURLConnection connection)) {
      throw new IOException("expected an http or https URL");
    }
    connection.setConnectTimeout(Math.toIntExact(timeout.toMillis()));
    connection.setReadTimeout(Math.toIntExact(timeout.toMillis()));
    connection.setInstanceFollowRedirects(false);
    if (passwordFile != null && !path.startsWith(HttpEndpoints.HEALTH_PATH_PREFIX)) {
      connection.setRequestProperty(
          "Authorization",
          "Bearer "
              + ClusterSecret.readTexts(passwordFile, NodeSettings.HTTP_PASSWORD_FILE.key())
                  .getFirst());
    }
    if (trustManager != null && connection instanceof HttpsURLConnection secured) {
      try {
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, new TrustManager[] {trustManager}, null);
        secured.setSSLSocketFactory(context.getSocketFactory());
      } catch (GeneralSecurityException e) {
        throw new IOException(e);
      }
      if (trustManager instanceof PinningTrustManager) {
        secured.setHostnameVerifier((_, _) -> true);
      }
    }
    return connection;
  }

  private record PinningTrustManager(List<X509Certificate> certificates)
      implements X509TrustManager {
    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType)
        throws CertificateException {
      if (!certificates.contains(chain[0])) {
        throw new CertificateException("the server's certificate is not in the node's key store");
      }
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType)
        throws CertificateException {
      throw new CertificateException("only servers are verified");
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return new X509Certificate[0];
    }
  }
}
