package io.quorumlog.node.oauth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.crypto.opts.AllowWeakRSAKey;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import io.quorumlog.broker.security.OAuthConfig;
import io.quorumlog.broker.security.TokenVerifier;
import io.quorumlog.broker.security.TokenVerifier.Accepted;
import io.quorumlog.broker.security.TokenVerifier.Rejected;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JwksTokenVerifierTest {
  private final long nowSeconds = Instant.now().getEpochSecond();
  private Path jwksFile;
  private ECKey key;
  private TokenVerifier verifier;

  @BeforeEach
  void publishKey(@TempDir Path directory) throws Exception {
    jwksFile = directory.resolve("jwks.json");
    key = generateKey("first");
    Files.writeString(jwksFile, new JWKSet(key).toString());
    verifier = createVerifier(Duration.ofHours(1));
  }

  @Test
  void returnsSubjectAndExpiryWithClockSkew() throws Exception {
    assertThat(verifier.verifyToken(signClaims(key, createClaims())))
        .isEqualTo(
            new Accepted(
                "alice",
                (nowSeconds + 3600 + 30) * 1000,
                Set.of(key.computeThumbprint().toString())));
  }

  @Test
  void rejectsEachInvalidClaim() throws Exception {
    for (JWTClaimsSet.Builder claims :
        List.of(
            createClaims().issuer("other"),
            createClaims().claim("iss", null),
            createClaims().audience("other"),
            createClaims().claim("aud", null),
            createClaims().claim("exp", nowSeconds - 31),
            createClaims().claim("exp", null),
            createClaims().claim("nbf", nowSeconds + 3000),
            createClaims().subject(""),
            createClaims().claim("sub", null))) {
      assertThat(verifier.verifyToken(signClaims(key, claims)))
          .as("%s", claims.build())
          .isInstanceOf(Rejected.class);
    }
  }

  @Test
  void rejectsTokenWithoutSignatureOfIssuer() throws Exception {
    var symmetric =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.HS256).keyID("first").build(),
            createClaims().build());
    symmetric.sign(new MACSigner(key.toPublicJWK().toString().getBytes(StandardCharsets.UTF_8)));
    for (String token :
        List.of(
            signClaims(generateKey("first"), createClaims()),
            symmetric.serialize(),
            new PlainJWT(createClaims().build()).serialize(),
            "",
            "bnVsbA.bnVsbA.bnVsbA")) {
      assertThat(verifier.verifyToken(token)).as(token).isInstanceOf(Rejected.class);
    }
  }

  @Test
  void keepsKeysDuringOutageAndDropsRemovedKeyAfterIt() throws Exception {
    verifier = createVerifier(Duration.ofMillis(100));
    String token = signClaims(key, createClaims());
    assertThat(verifier.verifyToken(token)).isInstanceOf(Accepted.class);

    Files.delete(jwksFile);
    Thread.sleep(150);
    assertThat(verifier.verifyToken(token)).isInstanceOf(Accepted.class);

    Files.writeString(jwksFile, new JWKSet(generateKey("second")).toString());
    Thread.sleep(150);
    assertThat(verifier.verifyToken(token)).isInstanceOf(Rejected.class);
  }

  /** An empty list is the only way to revoke an issuer's last key. */
  @ParameterizedTest
  @CsvSource({"'<html>',1", "'{}',1", "'{\"keys\": []}',0"})
  void removesKeysOnlyForValidKeySet(String document, int expectedKeyCount) throws Exception {
    verifier = createVerifier(Duration.ofMillis(100));
    assertThat(verifier.listKeyThumbprints()).hasSize(1);

    Files.writeString(jwksFile, document);
    Thread.sleep(150);

    assertThat(verifier.listKeyThumbprints()).hasSize(expectedKeyCount);
  }

  @Test
  void rotatesKeysBesideUnusableOnes() throws Exception {
    verifier = createVerifier(Duration.ofMillis(100));
    String token = signClaims(key, createClaims());
    assertThat(verifier.verifyToken(token)).isInstanceOf(Accepted.class);
    ECKey nextKey = generateKey("second");
    Files.writeString(
        jwksFile,
        """
        {"keys": [{"kty": "EC", "crv": "BP-256", "x": "AQ", "y": "AQ"}, 7, null, {}, %s]}
        """
            .formatted(nextKey.toPublicJWK()));
    Thread.sleep(150);

    assertThat(verifier.verifyToken(token)).isInstanceOf(Rejected.class);
    assertThat(verifier.verifyToken(signClaims(nextKey, createClaims())))
        .isInstanceOf(Accepted.class);
  }

  @Test
  void retriesFailedFetchBeforeNextRefreshInterval() throws Exception {
    verifier = createVerifier(Duration.ofSeconds(1));
    String token = signClaims(key, createClaims());
    assertThat(verifier.verifyToken(token)).isInstanceOf(Accepted.class);
    Files.delete(jwksFile);
    Thread.sleep(1100);
    assertThat(verifier.verifyToken(token)).isInstanceOf(Accepted.class);
    Files.writeString(jwksFile, new JWKSet(generateKey("second")).toString());
    Thread.sleep(550);

    assertThat(verifier.verifyToken(token)).isInstanceOf(Rejected.class);
  }

  @ParameterizedTest
  @CsvSource({"1024,JWT,false", "2048,JWT,true", "2048,application/jwt,true", "2048,JOSE,true"})
  void acceptsAnyTypeButNoShortRsaKey(int keyBits, String type, boolean isAccepted)
      throws Exception {
    RSAKey rsaKey = new RSAKeyGenerator(keyBits, /* allowWeakKeys= */ true).generate();
    Files.writeString(jwksFile, new JWKSet(rsaKey).toString());
    var token =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.RS256).type(new JOSEObjectType(type)).build(),
            createClaims().build());
    token.sign(new RSASSASigner(rsaKey, Set.of(AllowWeakRSAKey.getInstance())));

    assertThat(verifier.verifyToken(token.serialize()))
        .isInstanceOf(isAccepted ? Accepted.class : Rejected.class);
  }

  @Test
  void reportsOutageBeforeFirstFetch() throws Exception {
    Files.delete(jwksFile);

    assertThatThrownBy(() -> verifier.verifyToken(signClaims(key, createClaims())))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("jwks.json");
  }

  /** A rejection would end a transactional producer whose token has a newly published key. */
  @Test
  void reportsOutageForUnknownKeyThatCannotBeFetched() throws Exception {
    String token = signClaims(key, createClaims());
    assertThat(verifier.verifyToken(token)).isInstanceOf(Accepted.class);
    Files.delete(jwksFile);

    assertThatThrownBy(
            () -> verifier.verifyToken(signClaims(generateKey("second"), createClaims())))
        .isInstanceOf(IOException.class);
    assertThat(verifier.verifyToken(token)).isInstanceOf(Accepted.class);
    assertThat(verifier.verifyToken(signClaims(generateKey("first"), createClaims())))
        .isInstanceOf(Rejected.class);
  }

  /** No single read times out. The broker's other tokens wait for this call. */
  @Test
  void abandonsFetchWhoseResponseNeverEnds() throws Exception {
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Thread responder = Thread.ofPlatform().daemon().start(() -> sendEndlessResponse(server));
      verifier = createVerifier("http://127.0.0.1:" + server.getLocalPort(), Duration.ofHours(1));
      String token = signClaims(key, createClaims());

      assertTimeoutPreemptively(
          Duration.ofSeconds(30),
          () ->
              assertThatThrownBy(() -> verifier.verifyToken(token))
                  .isInstanceOf(IOException.class));
      assertThat(responder.join(Duration.ofSeconds(30))).as("the connection is closed").isTrue();

      Thread.ofPlatform().daemon().start(() -> sendKeys(server));
      assertThat(verifier.verifyToken(token)).as("the retry").isInstanceOf(Accepted.class);
    }
  }

  private void sendKeys(ServerSocket server) {
    try (Socket socket = server.accept()) {
      String response = "HTTP/1.0 200 OK\r\n\r\n" + new JWKSet(key);
      socket.getOutputStream().write(response.getBytes(StandardCharsets.UTF_8));
      socket.shutdownOutput();
      socket.getInputStream().readAllBytes();
    } catch (IOException _) {
      // The verifier has closed the connection, or has not opened one.
    }
  }

  private static void sendEndlessResponse(ServerSocket server) {
    try (Socket socket = server.accept()) {
      socket.getOutputStream().write("HTTP/1.0 200 OK\r\n\r\n".getBytes(StandardCharsets.UTF_8));
      while (true) {
        socket.getOutputStream().write(' ');
        Thread.sleep(100);
      }
    } catch (IOException | InterruptedException _) {
      // The verifier has closed the connection.
    }
  }

  private TokenVerifier createVerifier(Duration refreshInterval) {
    return createVerifier(jwksFile.toUri().toString(), refreshInterval);
  }

  private static TokenVerifier createVerifier(String jwksUrl, Duration refreshInterval) {
    return new JwksTokenVerifier(
        new OAuthConfig(
            jwksUrl, refreshInterval, "issuer", List.of("cluster", "broker"), "sub", 30));
  }

  private JWTClaimsSet.Builder createClaims() {
    return new JWTClaimsSet.Builder()
        .issuer("issuer")
        .audience("broker")
        .subject("alice")
        .claim("exp", nowSeconds + 3600);
  }

  private static ECKey generateKey(String keyId) throws Exception {
    return new ECKeyGenerator(Curve.P_256).keyID(keyId).generate();
  }

  private static String signClaims(ECKey signingKey, JWTClaimsSet.Builder claims) throws Exception {
    var token =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.ES256).keyID(signingKey.getKeyID()).build(),
            claims.build());
    token.sign(new ECDSASigner(signingKey));
    return token.serialize();
  }
}
