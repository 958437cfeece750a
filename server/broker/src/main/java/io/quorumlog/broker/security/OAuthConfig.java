package io.quorumlog.broker.security;

import io.quorumlog.common.StartupException;
import io.quorumlog.common.config.Setting;
import io.quorumlog.common.config.Settings;
import java.time.Duration;
import java.util.List;

/** Which tokens a listener accepts with SASL/OAUTHBEARER (KIP-768). */
public record OAuthConfig(
    String jwksUrl,
    Duration refreshInterval,
    String issuer,
    List<String> audiences,
    String subjectClaimName,
    int clockSkewSeconds) {
  static final Setting<String> JWKS_URL =
      new Setting<>(
          "sasl.oauthbearer.jwks.endpoint.url",
          "",
          OAuthConfig::parseUrl,
          "The https, http or file URL of the keys that sign the tokens of OAUTHBEARER.");
  private static final Setting<Duration> REFRESH_INTERVAL =
      Setting.ofMillis(
          "sasl.oauthbearer.jwks.endpoint.refresh.ms",
          3_600_000,
          100,
          "How long the fetched keys are cached. An unknown key id also causes a fetch.");
  private static final Setting<String> ISSUER =
      Setting.ofString(
          "sasl.oauthbearer.expected.issuer",
          "",
          "The iss claim of every token. OAUTHBEARER needs it.");
  private static final Setting<List<String>> AUDIENCES =
      new Setting<>(
          "sasl.oauthbearer.expected.audience",
          "",
          Setting::parseList,
          "The aud claim must have one of these values, separated by commas. OAUTHBEARER needs it.");
  private static final Setting<String> SUBJECT_CLAIM =
      Setting.ofString("sasl.oauthbearer.sub.claim.name", "sub", "The claim with the user name.");
  private static final Setting<Integer> CLOCK_SKEW =
      Setting.ofInt(
          "sasl.oauthbearer.clock.skew.seconds",
          30,
          0,
          86_400,
          "The tolerance for a token's exp and nbf claims.");
  public static final List<Setting<?>> SETTINGS =
      List.of(JWKS_URL, REFRESH_INTERVAL, ISSUER, AUDIENCES, SUBJECT_CLAIM, CLOCK_SKEW);

  /** Throws a {@link StartupException} if a required key is empty. */
  static OAuthConfig parseSettings(Settings nodeSettings, String listenerName) {
    Settings settings = nodeSettings.applyListenerOverrides(listenerName);
    var config =
        new OAuthConfig(
            settings.get(JWKS_URL),
            settings.get(REFRESH_INTERVAL),
            settings.get(ISSUER),
            settings.get(AUDIENCES),
            settings.get(SUBJECT_CLAIM),
            settings.get(CLOCK_SKEW));
    if (config.jwksUrl.isEmpty() || config.issuer.isEmpty() || config.audiences.isEmpty()) {
      throw new StartupException(
          "OAUTHBEARER on listener %s needs %s, %s and %s"
              .formatted(listenerName, JWKS_URL.key(), ISSUER.key(), AUDIENCES.key()));
    }
    return config;
  }

  private static String parseUrl(String text) {
    if (!text.matches("|https?://[^/\\s]\\S*|file:/\\S+")) {
      throw new IllegalArgumentException(
          "expected https://HOST/PATH, http://HOST/PATH or file:/PATH");
    }
    return text;
  }
}
