package io.quorumlog.common.config;

import java.util.List;

/** The keys and certificates of the listeners that use TLS. */
public final class TlsSettings {
  /** The format of a key store or trust store. */
  public enum StoreType {
    JKS,
    PKCS12,
    PEM
  }

  /** Whether a client must present a certificate. */
  public enum ClientAuthentication {
    NONE,
    REQUESTED,
    REQUIRED
  }

  public static final Setting<StoreType> KEYSTORE_TYPE =
      Setting.ofEnum(
          "ssl.keystore.type",
          "JKS",
          StoreType.class,
          "JKS, PKCS12, or PEM with a PKCS#8 key and its certificate chain.");
  public static final Setting<String> KEYSTORE_LOCATION =
      Setting.ofString(
          "ssl.keystore.location",
          "",
          "The file, of mode 0640 at most, with this node's private key and certificate chain.");
  public static final Setting<String> KEYSTORE_PASSWORD =
      Setting.ofSecret("ssl.keystore.password", "The password of a JKS or PKCS12 key store.");
  public static final Setting<String> KEY_PASSWORD =
      Setting.ofSecret("ssl.key.password", "The password of the private key, if it has its own.");
  public static final Setting<String> KEYSTORE_KEY =
      Setting.ofSecret(
          "ssl.keystore.key",
          "The PKCS#8 private key as PEM text, in place of ssl.keystore.location.");
  public static final Setting<String> KEYSTORE_CERTIFICATE_CHAIN =
      Setting.ofString(
          "ssl.keystore.certificate.chain",
          "",
          "The certificate chain of ssl.keystore.key as PEM text.");
  public static final Setting<StoreType> TRUSTSTORE_TYPE =
      Setting.ofEnum("ssl.truststore.type", "JKS", StoreType.class, "JKS, PKCS12 or PEM.");
  public static final Setting<String> TRUSTSTORE_LOCATION =
      Setting.ofString(
          "ssl.truststore.location",
          "",
          "The file with the authorities of clients and other nodes.");
  public static final Setting<String> TRUSTSTORE_PASSWORD =
      Setting.ofSecret("ssl.truststore.password", "The password of a JKS or PKCS12 trust store.");
  public static final Setting<String> TRUSTSTORE_CERTIFICATES =
      Setting.ofString(
          "ssl.truststore.certificates",
          "",
          "The trusted certificates as PEM text, in place of ssl.truststore.location.");
  public static final Setting<ClientAuthentication> CLIENT_AUTH =
      Setting.ofEnum(
          "ssl.client.auth",
          "none",
          ClientAuthentication.class,
          "Whether clients present a certificate: none, requested or required. Nodes always do.");
  public static final Setting<List<String>> ENABLED_PROTOCOLS =
      new Setting<>(
          "ssl.enabled.protocols",
          "TLSv1.2,TLSv1.3",
          TlsSettings::parseProtocols,
          "The TLS versions to accept, of TLSv1.2 and TLSv1.3.");
  public static final Setting<List<String>> CIPHER_SUITES =
      new Setting<>(
          "ssl.cipher.suites",
          "",
          Setting::parseList,
          "The cipher suites to accept. Empty selects Netty's defaults.");
  public static final Setting<Boolean> VERIFIES_HOST_NAME =
      new Setting<>(
          "ssl.endpoint.identification.algorithm",
          "https",
          TlsSettings::parseIdentification,
          "With https, another node's certificate must name the dialed host. Empty skips that check.");

  public static final List<Setting<?>> ALL =
      List.of(
          KEYSTORE_TYPE,
          KEYSTORE_LOCATION,
          KEYSTORE_PASSWORD,
          KEY_PASSWORD,
          KEYSTORE_KEY,
          KEYSTORE_CERTIFICATE_CHAIN,
          TRUSTSTORE_TYPE,
          TRUSTSTORE_LOCATION,
          TRUSTSTORE_PASSWORD,
          TRUSTSTORE_CERTIFICATES,
          CLIENT_AUTH,
          ENABLED_PROTOCOLS,
          CIPHER_SUITES,
          VERIFIES_HOST_NAME);

  private TlsSettings() {}

  private static List<String> parseProtocols(String text) {
    List<String> protocols = Setting.parseList(text);
    if (protocols.isEmpty() || !List.of("TLSv1.2", "TLSv1.3").containsAll(protocols)) {
      throw new IllegalArgumentException("expected TLSv1.2, TLSv1.3 or both");
    }
    return protocols;
  }

  private static boolean parseIdentification(String text) {
    if (!text.isEmpty() && !text.equalsIgnoreCase("https")) {
      throw new IllegalArgumentException("expected https or an empty value");
    }
    return !text.isEmpty();
  }
}
