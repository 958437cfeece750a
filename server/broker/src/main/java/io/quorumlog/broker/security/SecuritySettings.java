package io.quorumlog.broker.security;

import io.quorumlog.common.StartupException;
import io.quorumlog.common.config.ClientListener;
import io.quorumlog.common.config.Setting;
import io.quorumlog.common.config.Settings;
import io.quorumlog.common.config.TlsSettings;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.security.ssl.SslPrincipalMapper;

/** The authentication and authorization of clients. */
public final class SecuritySettings {
  static final String PLAIN = "PLAIN";
  static final String OAUTHBEARER = "OAUTHBEARER";
  private static final List<String> MECHANISMS =
      List.of("SCRAM-SHA-256", "SCRAM-SHA-512", PLAIN, OAUTHBEARER);

  /** These send a reusable secret. */
  private static final List<String> TLS_ONLY_MECHANISMS = List.of(PLAIN, OAUTHBEARER);

  private static final String STANDARD_AUTHORIZER =
      "org.apache.kafka.metadata.authorizer.StandardAuthorizer";

  /** Whether ACLs are enforced. */
  enum Enforcement {
    AUTOMATIC,
    ENABLED,
    DISABLED
  }

  static final Setting<List<String>> SASL_MECHANISMS =
      new Setting<>(
          "sasl.enabled.mechanisms",
          "",
          SecuritySettings::parseMechanisms,
          "Any of SCRAM-SHA-256 and SCRAM-SHA-512 and, with TLS, PLAIN and OAUTHBEARER. Empty enables all that a listener permits, and OAUTHBEARER only with a JWKS URL.");
  static final Setting<Duration> AUTHENTICATION_TIMEOUT =
      Setting.ofMillis(
          "sasl.authentication.timeout.ms",
          10_000,
          10,
          "How long a SASL client may take to authenticate.");

  /**
   * Makes clients prove their credentials periodically. It is off because clients without
   * re-authentication lose all their connections at once. Enable it if all clients support KIP-368.
   * See journal/shared-cluster.md.
   */
  static final Setting<Duration> MAX_SESSION_LIFETIME =
      Setting.ofMillis(
          "connections.max.reauth.ms",
          0,
          0,
          "The time after which a SASL client must authenticate again. With 0, only the sessions of OAUTHBEARER expire, with their tokens.");

  static final Setting<Duration> FAILURE_DELAY =
      Setting.ofMillis(
          "connection.failed.authentication.delay.ms",
          100,
          0,
          "The delay of the answer to a failed SASL authentication.");
  static final Setting<SslPrincipalMapper> PRINCIPAL_RULES =
      new Setting<>(
          "ssl.principal.mapping.rules",
          "DEFAULT",
          SslPrincipalMapper::fromRules,
          "Kafka's rules that turn a client certificate's subject into a user name. DEFAULT keeps the whole subject.");
  static final Setting<Enforcement> AUTHORIZER =
      new Setting<>(
          "authorizer.class.name",
          "",
          SecuritySettings::parseAuthorizer,
          "With "
              + STANDARD_AUTHORIZER
              + ", a request needs an ACL that allows it. With none, every client may do everything. Empty enforces ACLs if any listener authenticates its clients.");
  static final Setting<List<String>> SUPER_USERS =
      new Setting<>(
          "super.users",
          "",
          SecuritySettings::parseSuperUsers,
          "The principals that need no ACL, separated by semicolons, such as User:admin.");
  public static final List<Setting<?>> ALL =
      List.of(
          SASL_MECHANISMS,
          AUTHENTICATION_TIMEOUT,
          MAX_SESSION_LIFETIME,
          FAILURE_DELAY,
          PRINCIPAL_RULES,
          AUTHORIZER,
          SUPER_USERS);

  private SecuritySettings() {}

  /** Returns whether a broker with {@code settings} enforces ACLs. */
  public static boolean enforcesAcls(Settings settings) {
    return switch (settings.get(AUTHORIZER)) {
      case ENABLED -> true;
      case DISABLED -> false;
      case AUTOMATIC -> authenticatesClients(settings, ClientListener.listAll(settings));
    };
  }

  static boolean authenticatesClients(Settings settings, List<ClientListener> listeners) {
    return listeners.stream()
        .anyMatch(
            listener ->
                listener.protocol().usesSasl()
                    || (listener.protocol().usesTls()
                        && settings
                                .applyListenerOverrides(listener.name())
                                .get(TlsSettings.CLIENT_AUTH)
                            != TlsSettings.ClientAuthentication.NONE));
  }

  /** Returns the SASL mechanisms of {@code listener}, or throws if they would expose passwords. */
  static List<String> listMechanisms(Settings settings, ClientListener listener) {
    if (!listener.protocol().usesSasl()) {
      return List.of();
    }
    Settings listenerSettings = settings.applyListenerOverrides(listener.name());
    List<String> configured = listenerSettings.get(SASL_MECHANISMS);
    for (String name : TLS_ONLY_MECHANISMS) {
      if (configured.contains(name) && !listener.protocol().usesTls()) {
        throw new StartupException(
            "sasl.enabled.mechanisms has %s, which would send %s unencrypted on listener %s: use SASL_SSL"
                .formatted(name, name.equals(PLAIN) ? "passwords" : "tokens", listener.name()));
      }
    }
    boolean hasJwks = !listenerSettings.get(OAuthConfig.JWKS_URL).isEmpty();
    return configured.isEmpty()
        ? MECHANISMS.stream()
            .filter(name -> listener.protocol().usesTls() || !TLS_ONLY_MECHANISMS.contains(name))
            .filter(name -> hasJwks || !name.equals(OAUTHBEARER))
            .toList()
        : configured;
  }

  private static List<String> parseMechanisms(String text) {
    List<String> mechanisms = Setting.parseList(text);
    if (!MECHANISMS.containsAll(mechanisms)) {
      throw new IllegalArgumentException("expected some of " + MECHANISMS);
    }
    return mechanisms;
  }

  private static Enforcement parseAuthorizer(String text) {
    return switch (text) {
      case "" -> Enforcement.AUTOMATIC;
      case STANDARD_AUTHORIZER -> Enforcement.ENABLED;
      case "none" -> Enforcement.DISABLED;
      default ->
          throw new IllegalArgumentException(
              "expected %s, none or an empty value".formatted(STANDARD_AUTHORIZER));
    };
  }

  private static List<String> parseSuperUsers(String text) {
    List<String> principals =
        Arrays.stream(text.split(";", -1))
            .map(String::strip)
            .filter(entry -> !entry.isEmpty())
            .toList();
    if (!principals.stream().allMatch(principal -> principal.startsWith("User:"))) {
      throw new IllegalArgumentException("expected User:NAME entries separated by semicolons");
    }
    return principals;
  }
}
