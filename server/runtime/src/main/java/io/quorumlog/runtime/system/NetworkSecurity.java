package io.quorumlog.runtime.system;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.StartupException;
import io.quorumlog.common.config.ClientListener;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/** The secrets and certificates with which a node authenticates and encrypts its connections. */
public final class NetworkSecurity {
  /**
   * The earliest end of validity among some certificates of one listener.
   *
   * @param store "key" for the node's own chain, or "trust" for the authorities
   */
  public record CertificateExpiry(String listenerName, String store, Instant notAfter) {}

  /** What the files held when they were last read. */
  private record Credentials(
      List<ClusterSecret> secrets,
      Map<String, TlsContext> tlsByListenerName,
      String httpPasswordFile,
      List<String> httpPasswords) {}

  final int nodeId;

  /** The address at which other nodes dial this one. */
  final Endpoint advertisedEndpoint;

  private final String internalListenerName;
  private volatile Credentials credentials;

  private NetworkSecurity(
      int nodeId,
      Endpoint advertisedEndpoint,
      String internalListenerName,
      Credentials credentials) {
    this.nodeId = nodeId;
    this.advertisedEndpoint = advertisedEndpoint;
    this.internalListenerName = internalListenerName;
    this.credentials = credentials;
  }

  /** Returns the security of a node that has {@code secretTexts} and no TLS. */
  public static NetworkSecurity createWithoutTls(
      List<String> secretTexts, int nodeId, Endpoint advertisedEndpoint) {
    return new NetworkSecurity(
        nodeId,
        advertisedEndpoint,
        NodeSettings.INTERNAL_LISTENER,
        new Credentials(
            secretTexts.stream().map(ClusterSecret::new).toList(), Map.of(), "", List.of()));
  }

  /**
   * Reads the files that {@code settings} name.
   *
   * @throws StartupException if one is missing, invalid, or readable by other users
   */
  public static NetworkSecurity load(Settings settings, String internalListenerName) {
    List<String> tlsListenerNames = new ArrayList<>();
    if (internalListenerName.equals(NodeSettings.INTERNAL_LISTENER)) {
      ClientListener.listAll(settings).stream()
          .filter(listener -> listener.protocol().usesTls())
          .forEach(listener -> tlsListenerNames.add(listener.name()));
    }
    if (NodeSettings.usesTlsBetweenNodes(settings)) {
      tlsListenerNames.add(internalListenerName);
    }
    if (settings.get(NodeSettings.HTTP_TLS)) {
      tlsListenerNames.add(TlsContext.HTTP_LISTENER_NAME);
    }
    Map<String, TlsContext> tlsByListenerName = new TreeMap<>();
    tlsListenerNames.forEach(name -> tlsByListenerName.put(name, new TlsContext(settings, name)));
    return new NetworkSecurity(
        settings.get(NodeSettings.NODE_ID),
        NodeSettings.getAdvertisedEndpoint(settings, internalListenerName),
        internalListenerName,
        readCredentials(
            settings, tlsByListenerName, settings.get(NodeSettings.HTTP_PASSWORD_FILE)));
  }

  public Set<String> listTlsListenerNames() {
    return Set.copyOf(credentials.tlsByListenerName.keySet());
  }

  /**
   * Reads the cluster secret and the HTTP passwords again. All reloads need the same thread.
   *
   * @throws StartupException as {@link #load} does, in which case nothing has changed
   */
  public void reloadSecrets(Settings settings) {
    credentials =
        readCredentials(settings, credentials.tlsByListenerName, credentials.httpPasswordFile);
  }

  /**
   * Reads the certificates of {@code listenerName} again, for the connections that are opened from
   * now on.
   *
   * @throws StartupException as {@link #load} does, or if a chain outside its validity period would
   *     replace a valid one, in which case nothing has changed
   */
  public void reloadListener(Settings settings, String listenerName) {
    var tls = new TlsContext(settings, listenerName);
    Instant now = Instant.now();
    String defect = tls.findValidityDefect(now);
    if (defect != null && getListenerTls(listenerName).get().findValidityDefect(now) == null) {
      throw new StartupException(
          "in the new certificate chain of listener %s, %s".formatted(listenerName, defect));
    }
    Map<String, TlsContext> tlsByListenerName = new TreeMap<>(credentials.tlsByListenerName);
    tlsByListenerName.put(listenerName, tls);
    credentials =
        new Credentials(
            credentials.secrets,
            tlsByListenerName,
            credentials.httpPasswordFile,
            credentials.httpPasswords);
  }

  public List<CertificateExpiry> listCertificateExpiries() {
    return credentials.tlsByListenerName.values().stream()
        .flatMap(tls -> tls.getExpiries().stream())
        .toList();
  }

  /** Returns the current passwords of the HTTP endpoints, or none if they need none. */
  public List<String> getHttpPasswords() {
    return credentials.httpPasswords;
  }

  /** Returns a factory that follows reloads, or null if the HTTP endpoints do not use TLS. */
  public @Nullable Supplier<SSLEngine> findHttpTls() {
    if (!credentials.tlsByListenerName.containsKey(TlsContext.HTTP_LISTENER_NAME)) {
      return null;
    }
    Supplier<TlsContext> tls = getListenerTls(TlsContext.HTTP_LISTENER_NAME);
    return () -> tls.get().createServerEngine();
  }

  /** Returns the certificates in the key store of the HTTP endpoints of a node. */
  public static List<X509Certificate> readHttpCertificates(Settings settings)
      throws IOException, GeneralSecurityException {
    return TlsContext.readOwnCertificates(
        settings.applyListenerOverrides(TlsContext.HTTP_LISTENER_NAME));
  }

  /** The node proves the first one when it connects, and accepts any. */
  List<ClusterSecret> getSecrets() {
    return credentials.secrets;
  }

  /** Returns null if node-to-node connections are not encrypted. */
  @Nullable TlsContext findNodeTls() {
    return credentials.tlsByListenerName.get(internalListenerName);
  }

  /** Returns the source of the current certificates of {@code listenerName}. */
  Supplier<TlsContext> getListenerTls(String listenerName) {
    if (!credentials.tlsByListenerName.containsKey(listenerName)) {
      throw new StartupException("listener %s has no TLS configuration".formatted(listenerName));
    }
    return () -> Objects.requireNonNull(credentials.tlsByListenerName.get(listenerName));
  }

  private static Credentials readCredentials(
      Settings settings, Map<String, TlsContext> tlsByListenerName, String httpPasswordFile) {
    List<String> secretTexts =
        ClusterSecret.readTexts(Path.of(settings.get(NodeSettings.SECRET_FILE)));
    List<String> httpPasswords =
        httpPasswordFile.isEmpty()
            ? List.of()
            : ClusterSecret.readTexts(
                Path.of(httpPasswordFile), NodeSettings.HTTP_PASSWORD_FILE.key());
    if (!Collections.disjoint(secretTexts, httpPasswords)) {
      throw new StartupException(
          "http.password.file holds the cluster secret, which would let its readers act as nodes: write another file with 'quorumlog create-secret FILE'");
    }
    return new Credentials(
        secretTexts.stream().map(ClusterSecret::new).toList(),
        tlsByListenerName,
        httpPasswordFile,
        httpPasswords);
  }
}
