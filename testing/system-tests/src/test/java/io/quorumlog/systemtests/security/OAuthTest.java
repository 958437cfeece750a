package io.quorumlog.systemtests.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import io.quorumlog.systemtests.Clients;
import io.quorumlog.systemtests.NodeHttp;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** SASL/OAUTHBEARER and re-authentication, with Kafka's Java clients and a local JWKS server. */
class OAuthTest {
  private static final String ALLOWED_URLS_PROPERTY =
      "org.apache.kafka.sasl.oauthbearer.allowed.urls";
  private static final List<JWK> PUBLISHED_KEYS = new CopyOnWriteArrayList<>();
  private static final List<String> ISSUED_TOKENS = new CopyOnWriteArrayList<>();
  private static final AtomicBoolean FAILS_NEXT_FETCH = new AtomicBoolean(true);

  @TempDir private static Path directory;
  private static HttpServer jwksServer;
  private static SecuredCluster secured;
  private static RSAKey key;

  /** The first fetch of the keys fails, which the first test's client must survive. */
  @BeforeAll
  static void startServers() throws Exception {
    key = publishKey("first");
    jwksServer = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    jwksServer.createContext(
        "/keys",
        exchange -> {
          try (exchange) {
            byte[] body = new JWKSet(PUBLISHED_KEYS).toString().getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(
                FAILS_NEXT_FETCH.getAndSet(false) ? 503 : 200, body.length);
            exchange.getResponseBody().write(body);
          }
        });
    jwksServer.start();
    secured = startCluster(directory, 1500);
  }

  private static SecuredCluster startCluster(Path clusterDirectory, int maxSessionMillis)
      throws Exception {
    return new SecuredCluster(
        clusterDirectory,
        1,
        Map.of(
            "sasl.oauthbearer.jwks.endpoint.url",
                "http://127.0.0.1:%d/keys".formatted(jwksServer.getAddress().getPort()),
            "sasl.oauthbearer.jwks.endpoint.refresh.ms", "2000",
            "sasl.oauthbearer.expected.issuer", "issuer",
            "listener.name.sasl_ssl.sasl.oauthbearer.expected.audience", "quorumlog",
            "sasl.oauthbearer.clock.skew.seconds", "0",
            "connections.max.reauth.ms", Integer.toString(maxSessionMillis)));
  }

  @AfterAll
  static void verifyThatNoTokenIsLogged() throws Exception {
    System.clearProperty(ALLOWED_URLS_PROPERTY);
    jwksServer.stop(0);
    try (SecuredCluster _ = secured) {
      assertThat(secured.cluster.getDirectory().getLogFile(1))
          .content()
          .doesNotContain(ISSUED_TOKENS);
    }
  }

  @Test
  void appliesAclsOfSubjectOfRotatedKey() throws Exception {
    List<NewTopic> topics = List.of(new NewTopic("orders", 1, (short) 1));
    try (Admin admin = Admin.create(createConfig(key, "alice", "quorumlog", 3600))) {
      assertThatThrownBy(() -> admin.createTopics(topics).all().get())
          .hasCauseInstanceOf(TopicAuthorizationException.class);
    }
    try (Admin admin =
        Admin.create(createConfig(publishKey("second"), "admin", "quorumlog", 3600))) {
      admin.createTopics(topics).all().get();
    }
  }

  @Test
  void appliesSizeLimitToTokenAlone() throws Exception {
    try (Admin admin = Admin.create(createConfig(createTokenBelow(16_384)))) {
      admin.listTopics().names().get();
    }
    try (Admin admin = Admin.create(createConfig(createTokenBelow(16_400)))) {
      assertThatThrownBy(() -> admin.listTopics().names().get())
          .hasCauseInstanceOf(SaslAuthenticationException.class)
          .hasMessageContaining("exceeds 16384 bytes");
    }
  }

  @Test
  void refusesTokenForOtherAudience() throws Exception {
    try (Admin admin = Admin.create(createConfig(key, "admin", "other", 3600))) {
      assertThatThrownBy(() -> admin.listTopics().names().get())
          .hasCauseInstanceOf(SaslAuthenticationException.class)
          .hasMessageContaining("aud");
    }
  }

  @Test
  void keepsProducingThroughReauthentications() throws Exception {
    try (var producer =
        Clients.createProducer(secured.cluster, createConfig(key, "admin", "quorumlog", 3600))) {
      Clients.waitUntil(
          "the producer has authenticated again twice",
          () -> {
            producer.send(new ProducerRecord<>("events", "value")).get();
            return producer.metrics().values().stream()
                .anyMatch(
                    metric ->
                        metric.metricName().name().equals("successful-reauthentication-total")
                            && (double) metric.metricValue() >= 2);
          });
    }
    assertThat(NodeHttp.fetchText(secured.cluster, 1, "/metrics"))
        .contains("security.reauthenticated");
  }

  @Test
  void disconnectsClientWhoseTokenHasExpired() throws Exception {
    try (Admin admin = Admin.create(createConfig(key, "admin", "quorumlog", 3))) {
      assertThat(waitForAuthenticationFailure(admin)).hasMessageContaining("Expired");
    }
  }

  @Test
  void endsOnlyTheSessionsOfRemovedKey(@TempDir Path clusterDirectory) throws Exception {
    RSAKey removedKey = publishKey("removed");
    try (SecuredCluster other = startCluster(clusterDirectory, 0);
        Admin revoked = createAdmin(other, removedKey);
        Admin unaffected = createAdmin(other, key)) {
      PUBLISHED_KEYS.remove(removedKey);

      Clients.waitUntil(
          "the unknown key is audited",
          () -> {
            revoked.listTopics(new ListTopicsOptions().timeoutMs(1000));
            return Files.readAllLines(other.cluster.getDirectory().getLogFile(1)).stream()
                .anyMatch(line -> line.contains("audit: action=authenticate"));
          });

      assertThat(
              revoked
                  .listTopics(new ListTopicsOptions().timeoutMs(1000))
                  .names()
                  .toCompletionStage())
          .failsWithin(Duration.ofMinutes(1));
      double connectionCount = countConnections(unaffected);
      unaffected.listTopics().names().get();
      assertThat(countConnections(unaffected)).isEqualTo(connectionCount);
    }
  }

  /** Returns a client that has authenticated with a token of {@code signingKey}. */
  private static Admin createAdmin(SecuredCluster target, RSAKey signingKey) throws Exception {
    Map<String, Object> config = createConfig(signingKey, "admin", "quorumlog", 3600);
    config.putAll(target.createConfig("SASL_SSL"));
    Admin admin = Admin.create(config);
    admin.listTopics().names().get();
    return admin;
  }

  private static double countConnections(Admin admin) {
    return admin.metrics().values().stream()
        .filter(metric -> metric.metricName().name().equals("connection-creation-total"))
        .mapToDouble(metric -> (double) metric.metricValue())
        .sum();
  }

  @Test
  void disconnectsClientWhosePasswordHasChanged() throws Exception {
    try (Admin admin = Admin.create(secured.createUser("bob", "old-password"))) {
      admin.listTopics().names().get();
      secured.createUser("bob", "new-password");
      assertThat(waitForAuthenticationFailure(admin))
          .hasMessageContaining("invalid user name or password");
    }
  }

  private static Throwable waitForAuthenticationFailure(Admin admin) {
    return assertThatThrownBy(
            () ->
                Clients.waitUntil(
                    "a request fails", () -> admin.listTopics().names().get() == null))
        .isInstanceOf(ExecutionException.class)
        .cause()
        .isInstanceOf(SaslAuthenticationException.class)
        .actual();
  }

  private static RSAKey publishKey(String keyId) throws Exception {
    RSAKey generated = new RSAKeyGenerator(2048).keyID(keyId).generate();
    PUBLISHED_KEYS.add(generated);
    return generated;
  }

  /** Returns the configuration of a client that reads a new token from a file. */
  private static Map<String, Object> createConfig(
      RSAKey signingKey, String subject, String audience, int lifetimeSeconds) throws Exception {
    return createConfig(createToken(signingKey, subject, audience, lifetimeSeconds, 0));
  }

  /** Returns a valid token that is at most 8 bytes shorter than {@code maxBytes}. */
  private static String createTokenBelow(int maxBytes) throws Exception {
    int baseBytes = createToken(key, "admin", "quorumlog", 3600, 0).length();
    return createToken(key, "admin", "quorumlog", 3600, (maxBytes - baseBytes) / 4 * 3);
  }

  private static String createToken(
      RSAKey signingKey, String subject, String audience, int lifetimeSeconds, int paddingBytes)
      throws Exception {
    long nowSeconds = Instant.now().getEpochSecond();
    var token =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.RS256).keyID(signingKey.getKeyID()).build(),
            new JWTClaimsSet.Builder()
                .issuer("issuer")
                .audience(audience)
                .subject(subject)
                .claim("padding", "x".repeat(paddingBytes))
                .claim("iat", nowSeconds)
                .claim("exp", nowSeconds + lifetimeSeconds)
                .build());
    token.sign(new RSASSASigner(signingKey));
    ISSUED_TOKENS.add(token.getSignature().toString());
    return token.serialize();
  }

  private static Map<String, Object> createConfig(String token) throws Exception {
    String url =
        Files.writeString(Files.createTempFile(directory, "token", ".jwt"), token)
            .toUri()
            .toString();
    System.setProperty(ALLOWED_URLS_PROPERTY, url);
    Map<String, Object> config = secured.createConfig("SASL_SSL");
    config.put("sasl.mechanism", "OAUTHBEARER");
    config.put("sasl.oauthbearer.token.endpoint.url", url);
    config.put(
        "sasl.login.callback.handler.class",
        "org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginCallbackHandler");
    config.put(
        "sasl.jaas.config",
        "org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule required;");
    return config;
  }
}
