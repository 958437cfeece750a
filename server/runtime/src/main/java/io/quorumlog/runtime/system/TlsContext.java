package io.quorumlog.runtime.system;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.StartupException;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.common.config.TlsSettings;
import io.quorumlog.runtime.system.NetworkSecurity.CertificateExpiry;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.crypto.EncryptedPrivateKeyInfo;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * The TLS configuration of one listener. The public-key operations of a handshake run on a separate
 * thread, and records are encrypted on the connection's event loop. Netty uses BoringSSL if
 * netty-tcnative is on the class path, and the JDK's provider otherwise. BoringSSL saves about a
 * seventh of the CPU time with large batches, but is not shipped, so that security updates come
 * with the JDK (journal/client-security.md).
 */
final class TlsContext {
  /** In lower case, so that no client listener has it. Its clients present no certificate. */
  static final String HTTP_LISTENER_NAME = "http";

  /** A peer that does not read must not keep a closed connection's buffers. */
  private static final long CLOSE_TIMEOUT_MILLIS = 100;

  private static final Pattern PEM_PRIVATE_KEY =
      Pattern.compile("-----BEGIN (ENCRYPTED )?PRIVATE KEY-----([^-]+)-----END");
  private static final Pattern PEM_CERTIFICATE =
      Pattern.compile("-----BEGIN [A-Z0-9 ]*CERTIFICATE-----([^-]*)-----END");

  private final SslContext serverContext;
  private final @Nullable SslContext connectorContext;
  private final List<X509Certificate> presentedChain;

  private final List<CertificateExpiry> expiries = new ArrayList<>();

  TlsContext(Settings nodeSettings, String listenerName) {
    // Nodes present their certificates in both directions.
    boolean isForNodes = NodeSettings.isInternalListener(listenerName);
    Settings settings = nodeSettings.applyListenerOverrides(listenerName);
    ClientAuth clientAuth =
        isForNodes
            ? ClientAuth.REQUIRE
            : listenerName.equals(HTTP_LISTENER_NAME)
                ? ClientAuth.NONE
                : switch (settings.get(TlsSettings.CLIENT_AUTH)) {
                  case REQUIRED -> ClientAuth.REQUIRE;
                  case REQUESTED -> ClientAuth.OPTIONAL;
                  case NONE -> ClientAuth.NONE;
                };
    // The JDK's default trust store would accept a certificate of any public authority.
    if (clientAuth != ClientAuth.NONE && !hasTrustStore(settings)) {
      throw new StartupException(
          "listener %s verifies its peers' certificates, so it needs ssl.truststore.location or ssl.truststore.certificates"
              .formatted(listenerName));
    }
    try {
      serverContext =
          configureBuilder(createBuilder(settings, true), settings).clientAuth(clientAuth).build();
      connectorContext =
          isForNodes
              ? configureBuilder(createBuilder(settings, false), settings)
                  .endpointIdentificationAlgorithm(
                      settings.get(TlsSettings.VERIFIES_HOST_NAME) ? "HTTPS" : null)
                  .build()
              : null;
      recordExpiry(listenerName, "key", readOwnCertificates(settings));
      recordExpiry(listenerName, "trust", readTrustedCertificates(settings));
      presentedChain =
          KeyStoreCheck.runHandshake(serverContext, settings.get(TlsSettings.ENABLED_PROTOCOLS));
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      throw new StartupException(
          "cannot load the ssl.* configuration of listener %s: %s%s"
              .formatted(listenerName, e.getMessage(), describeStoreFiles(settings)),
          e);
    }
  }

  List<CertificateExpiry> getExpiries() {
    return expiries;
  }

  /** Returns null if every certificate that this listener presents is valid at {@code time}. */
  @Nullable String findValidityDefect(Instant time) {
    for (X509Certificate certificate : presentedChain) {
      Instant notBefore = certificate.getNotBefore().toInstant();
      Instant notAfter = certificate.getNotAfter().toInstant();
      if (time.isBefore(notBefore)) {
        return "%s is not valid before %s"
            .formatted(certificate.getSubjectX500Principal(), notBefore);
      }
      if (time.isAfter(notAfter)) {
        return "%s expired at %s".formatted(certificate.getSubjectX500Principal(), notAfter);
      }
    }
    return null;
  }

  SSLEngine createServerEngine() {
    return serverContext.newEngine(ByteBufAllocator.DEFAULT);
  }

  void secureAcceptedChannel(Channel channel, Executor handshakeExecutor) {
    addHandler(
        channel,
        new AcceptedTlsHandler(
            serverContext.newEngine(channel.alloc()), channel, handshakeExecutor));
  }

  void secureConnectedChannel(Channel channel, Endpoint peer, Executor handshakeExecutor) {
    addHandler(
        channel,
        Objects.requireNonNull(connectorContext)
            .newHandler(channel.alloc(), peer.host(), peer.port(), handshakeExecutor));
  }

  /** Returns the subject of the peer's verified certificate, or null if it presented none. */
  static @Nullable String getPeerSubject(Channel channel) {
    SslHandler handler = channel.pipeline().get(SslHandler.class);
    try {
      return handler == null ? null : handler.engine().getSession().getPeerPrincipal().getName();
    } catch (SSLPeerUnverifiedException _) {
      return null;
    }
  }

  /** Returns a description of {@code cause} if it comes from the TLS layer, and null otherwise. */
  static @Nullable String describeFailure(Throwable cause) {
    Throwable failure =
        cause instanceof DecoderException && cause.getCause() != null ? cause.getCause() : cause;
    if (failure instanceof NotSslRecordException) {
      // This exception's message can hold the received bytes, which may be a password.
      return "it does not use TLS";
    }
    return failure instanceof SSLException || cause instanceof DecoderException
        ? "TLS failed: " + failure.getMessage()
        : null;
  }

  /** Returns a suffix for an error message, because the parsers' own messages name no file. */
  private static String describeStoreFiles(Settings settings) {
    String keyStore = settings.get(TlsSettings.KEYSTORE_LOCATION);
    String trustStore = settings.get(TlsSettings.TRUSTSTORE_LOCATION);
    return (keyStore.isEmpty() ? "" : "; the key store is " + keyStore)
        + (trustStore.isEmpty() ? "" : "; the trust store is " + trustStore);
  }

  private static boolean hasTrustStore(Settings settings) {
    return !settings.get(TlsSettings.TRUSTSTORE_LOCATION).isEmpty()
        || !settings.get(TlsSettings.TRUSTSTORE_CERTIFICATES).isEmpty();
  }

  private void recordExpiry(String listenerName, String store, List<X509Certificate> certificates) {
    certificates.stream()
        .map(certificate -> certificate.getNotAfter().toInstant())
        .min(Comparator.naturalOrder())
        .ifPresent(notAfter -> expiries.add(new CertificateExpiry(listenerName, store, notAfter)));
  }

  static List<X509Certificate> readOwnCertificates(Settings settings)
      throws IOException, GeneralSecurityException {
    return readCertificates(
        settings.get(TlsSettings.KEYSTORE_LOCATION),
        settings.get(TlsSettings.KEYSTORE_TYPE),
        settings.get(TlsSettings.KEYSTORE_PASSWORD),
        settings.get(TlsSettings.KEYSTORE_CERTIFICATE_CHAIN));
  }

  private static List<X509Certificate> readTrustedCertificates(Settings settings)
      throws IOException, GeneralSecurityException {
    List<X509Certificate> certificates =
        readCertificates(
            settings.get(TlsSettings.TRUSTSTORE_LOCATION),
            settings.get(TlsSettings.TRUSTSTORE_TYPE),
            settings.get(TlsSettings.TRUSTSTORE_PASSWORD),
            settings.get(TlsSettings.TRUSTSTORE_CERTIFICATES));
    if (certificates.isEmpty() && hasTrustStore(settings)) {
      throw new IllegalArgumentException("the trust store holds no certificate");
    }
    return certificates;
  }

  /** Returns those in the store at {@code location}, or in {@code pemText} if that is empty. */
  private static List<X509Certificate> readCertificates(
      String location, TlsSettings.StoreType type, String password, String pemText)
      throws IOException, GeneralSecurityException {
    byte[] contents =
        location.isEmpty() ? encodePem(pemText) : Files.readAllBytes(Path.of(location));
    List<Certificate> certificates = new ArrayList<>();
    if (location.isEmpty() || type == TlsSettings.StoreType.PEM) {
      String text = new String(contents, StandardCharsets.US_ASCII);
      if (text.lastIndexOf("-----BEGIN") > text.lastIndexOf("-----END")) {
        throw new IllegalArgumentException(
            "the last PEM block of %s has no END line"
                .formatted(location.isEmpty() ? "an ssl.* value" : location));
      }
      Matcher blocks = PEM_CERTIFICATE.matcher(text);
      while (blocks.find()) {
        certificates.add(
            CertificateFactory.getInstance("X.509")
                .generateCertificate(
                    new ByteArrayInputStream(Base64.getMimeDecoder().decode(blocks.group(1)))));
      }
    } else {
      KeyStore store = loadStore(contents, type, password);
      for (String alias : Collections.list(store.aliases())) {
        Certificate[] chain = store.getCertificateChain(alias);
        Stream.ofNullable(store.getCertificate(alias)).forEach(certificates::add);
        certificates.addAll(chain == null ? List.of() : List.of(chain));
      }
    }
    return certificates.stream().map(X509Certificate.class::cast).toList();
  }

  private static void addHandler(Channel channel, SslHandler handler) {
    handler.setCloseNotifyFlushTimeoutMillis(CLOSE_TIMEOUT_MILLIS);
    channel.pipeline().addFirst(handler);
  }

  private static SslContextBuilder createBuilder(Settings settings, boolean isServer)
      throws IOException, GeneralSecurityException {
    String location = settings.get(TlsSettings.KEYSTORE_LOCATION);
    String keyPassword = settings.get(TlsSettings.KEY_PASSWORD);
    byte[] key =
        location.isEmpty()
            ? encodePem(settings.get(TlsSettings.KEYSTORE_KEY))
            : SecretFiles.readPrivateFile(Path.of(location), "the key store");
    if (key.length == 0) {
      throw new IllegalArgumentException(
          "neither ssl.keystore.location nor ssl.keystore.key is set");
    }
    if (location.isEmpty()
        || settings.get(TlsSettings.KEYSTORE_TYPE) == TlsSettings.StoreType.PEM) {
      key = stripTrailingSpaces(key);
      var chain =
          new ByteArrayInputStream(
              location.isEmpty()
                  ? encodePem(settings.get(TlsSettings.KEYSTORE_CERTIFICATE_CHAIN))
                  : key);
      List<X509Certificate> certificates =
          readCertificates(
              location,
              TlsSettings.StoreType.PEM,
              "",
              settings.get(TlsSettings.KEYSTORE_CERTIFICATE_CHAIN));
      String algorithm =
          certificates.isEmpty() ? "" : certificates.getFirst().getPublicKey().getAlgorithm();
      // Netty's parser tries only RSA, DSA and EC.
      if (algorithm.startsWith("Ed") || algorithm.equals("RSASSA-PSS")) {
        PrivateKey privateKey =
            KeyFactory.getInstance(algorithm).generatePrivate(decodePrivateKey(key, keyPassword));
        return isServer
            ? SslContextBuilder.forServer(privateKey, certificates)
            : SslContextBuilder.forClient().keyManager(privateKey, certificates);
      }
      String password = keyPassword.isEmpty() ? null : keyPassword;
      return isServer
          ? SslContextBuilder.forServer(chain, new ByteArrayInputStream(key), password)
          : SslContextBuilder.forClient()
              .keyManager(chain, new ByteArrayInputStream(key), password);
    }
    String storePassword = settings.get(TlsSettings.KEYSTORE_PASSWORD);
    KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(
        loadStore(key, settings.get(TlsSettings.KEYSTORE_TYPE), storePassword),
        (keyPassword.isEmpty() ? storePassword : keyPassword).toCharArray());
    return isServer
        ? SslContextBuilder.forServer(keys)
        : SslContextBuilder.forClient().keyManager(keys);
  }

  /** RFC 7468 allows spaces and tabs at the end of a line, but Netty's parser does not. */
  private static byte[] stripTrailingSpaces(byte[] pem) {
    return new String(pem, StandardCharsets.US_ASCII)
        .replaceAll("(?m)[ \\t]+$", "")
        .getBytes(StandardCharsets.US_ASCII);
  }

  private static PKCS8EncodedKeySpec decodePrivateKey(byte[] pem, String password)
      throws IOException, GeneralSecurityException {
    Matcher block = PEM_PRIVATE_KEY.matcher(new String(pem, StandardCharsets.US_ASCII));
    if (!block.find()) {
      throw new IllegalArgumentException("the key store holds no PKCS#8 private key");
    }
    byte[] encoded = Base64.getMimeDecoder().decode(block.group(2));
    if (block.group(1) == null) {
      return new PKCS8EncodedKeySpec(encoded);
    }
    var encrypted = new EncryptedPrivateKeyInfo(encoded);
    return encrypted.getKeySpec(
        SecretKeyFactory.getInstance(encrypted.getAlgName())
            .generateSecret(new PBEKeySpec(password.toCharArray())));
  }

  private static SslContextBuilder configureBuilder(SslContextBuilder builder, Settings settings)
      throws IOException, GeneralSecurityException {
    List<X509Certificate> trusted = readTrustedCertificates(settings);
    if (!trusted.isEmpty()) {
      builder.trustManager(trusted);
    }
    List<String> cipherSuites = settings.get(TlsSettings.CIPHER_SUITES);
    return builder
        .protocols(settings.get(TlsSettings.ENABLED_PROTOCOLS))
        .ciphers(cipherSuites.isEmpty() ? null : cipherSuites);
  }

  private static KeyStore loadStore(byte[] contents, TlsSettings.StoreType type, String password)
      throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance(type.name());
    store.load(
        new ByteArrayInputStream(contents), password.isEmpty() ? null : password.toCharArray());
    return store;
  }

  /**
   * A properties file joins continued lines, so the line breaks around the markers are restored.
   */
  private static byte[] encodePem(String text) {
    return text.replaceAll("\\s*(-----[A-Z ]+-----)\\s*", "\n$1\n")
        .getBytes(StandardCharsets.US_ASCII);
  }
}
