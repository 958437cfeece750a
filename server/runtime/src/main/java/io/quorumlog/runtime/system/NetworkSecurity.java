package io.quorumlog.runtime.system;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.StartupException;
import io.quorumlog.common.config.ClientListener;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The secrets and certificates with which a node authenticates and encrypts its connections. */
public final class NetworkSecurity {
  /** The node proves the first one when it connects, and accepts any. */
  final List<ClusterSecret> secrets;

  /** The address at which other nodes dial this one. */
  final Endpoint advertisedEndpoint;

  /** Null if node-to-node connections are not encrypted. */
  final @Nullable TlsContext nodeTls;

  private final Map<String, TlsContext> tlsByListenerName;

  private NetworkSecurity(
      List<String> secretTexts,
      Endpoint advertisedEndpoint,
      @Nullable TlsContext nodeTls,
      Map<String, TlsContext> tlsByListenerName) {
    this.secrets = secretTexts.stream().map(ClusterSecret::new).toList();
    this.advertisedEndpoint = advertisedEndpoint;
    this.nodeTls = nodeTls;
    this.tlsByListenerName = tlsByListenerName;
  }

  /** Returns the security of a node that has {@code secretTexts} and no TLS. */
  public static NetworkSecurity createWithoutTls(
      List<String> secretTexts, Endpoint advertisedEndpoint) {
    return new NetworkSecurity(secretTexts, advertisedEndpoint, null, Map.of());
  }

  /**
   * Reads the files that {@code settings} name.
   *
   * @throws StartupException if one is missing, invalid, or readable by other users
   */
  public static NetworkSecurity load(Settings settings, String internalListenerName) {
    String secretFile = settings.get(NodeSettings.SECRET_FILE);
    if (secretFile.isEmpty()) {
      throw new StartupException(
          "missing required configuration key cluster.secret.file: run 'quorumlog create-secret FILE' once, and copy FILE to every node of the cluster");
    }
    Map<String, TlsContext> tlsByListenerName = new TreeMap<>();
    if (internalListenerName.equals(NodeSettings.INTERNAL_LISTENER)) {
      for (ClientListener listener : ClientListener.listAll(settings)) {
        if (listener.protocol().usesTls()) {
          tlsByListenerName.put(
              listener.name(), TlsContext.loadForClients(settings, listener.name()));
        }
      }
    }
    return new NetworkSecurity(
        ClusterSecret.readTexts(Path.of(secretFile)),
        NodeSettings.getAdvertisedEndpoint(settings, internalListenerName),
        NodeSettings.usesTlsBetweenNodes(settings)
            ? TlsContext.loadForNodes(settings, internalListenerName)
            : null,
        tlsByListenerName);
  }

  TlsContext getListenerTls(String listenerName) {
    TlsContext tls = tlsByListenerName.get(listenerName);
    if (tls == null) {
      throw new StartupException("listener %s has no TLS configuration".formatted(listenerName));
    }
    return tls;
  }
}
