package io.quorumlog.node.oauth;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.source.JWKSource;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.jose.util.Resource;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.BadJWTException;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import io.quorumlog.broker.security.OAuthConfig;
import io.quorumlog.broker.security.TokenVerifier;
import io.quorumlog.common.StartupException;
import java.io.IOException;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URL;
import java.text.ParseException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts tokens that an RSA or EC key of a JWKS has signed. The first token fetches the keys. */
public final class JwksTokenVerifier implements TokenVerifier {
  private static final Logger LOG = LoggerFactory.getLogger(JwksTokenVerifier.class);
  private static final int FETCH_TIMEOUT_MILLIS = 3000;
  private static final int MAX_JWKS_BYTES = 1 << 20;

  /** Any client can name an unknown key, which causes at most two fetches in this time. */
  private static final long RATE_LIMIT_MILLIS = 10_000;

  /** An outage of the issuer must not stop the clients that have valid tokens. */
  private static final Duration MAX_OUTAGE = Duration.ofDays(36_500);

  private final OAuthConfig config;
  private final DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();

  /** Whether a fetch has failed during the current call of {@link #verifyToken}. */
  private boolean hasFetchFailed;

  public JwksTokenVerifier(OAuthConfig config) {
    this.config = config;
    Set<JWSAlgorithm> algorithms = new HashSet<>(JWSAlgorithm.Family.RSA);
    algorithms.addAll(JWSAlgorithm.Family.EC);
    processor.setJWSKeySelector(
        new JWSVerificationKeySelector<>(algorithms, createKeySource(config)));
    processor.setJWSTypeVerifier(
        new DefaultJOSEObjectTypeVerifier<>(
            JOSEObjectType.JWT,
            new JOSEObjectType("at+jwt"),
            new JOSEObjectType("application/at+jwt"),
            null));
    // The library looks up null in these sets, which Set.of does not permit.
    var claims =
        new DefaultJWTClaimsVerifier<SecurityContext>(
            new HashSet<>(config.audiences()),
            new JWTClaimsSet.Builder().issuer(config.issuer()).build(),
            new HashSet<>(List.of("exp")),
            null);
    claims.setMaxClockSkew(config.clockSkewSeconds());
    processor.setJWTClaimsSetVerifier(claims);
  }

  @Override
  public Result verifyToken(String token) throws IOException {
    hasFetchFailed = false;
    try {
      JWTClaimsSet claims = processor.process(SignedJWT.parse(token), null);
      return claims.getClaim(config.subjectClaimName()) instanceof String userName
              && !userName.isBlank()
          ? new Accepted(
              userName,
              claims
                  .getExpirationTime()
                  .toInstant()
                  .plusSeconds(config.clockSkewSeconds())
                  .toEpochMilli())
          : new Rejected("the token has no user name in the claim " + config.subjectClaimName());
    } catch (KeySourceException e) {
      throw new IOException("the keys at %s are unavailable: %s".formatted(config.jwksUrl(), e), e);
    } catch (BadJWTException e) {
      return new Rejected("invalid claims: " + e.getMessage());
    } catch (BadJOSEException | JOSEException e) {
      if (hasFetchFailed) {
        throw new IOException(
            "the keys at %s are unavailable, and no previous one matches"
                .formatted(config.jwksUrl()),
            e);
      }
      return new Rejected("the token is not an access token that a key of the issuer has signed");
    } catch (ParseException | RuntimeException | StackOverflowError _) {
      // An exception that escapes a worker would halt the node.
      return new Rejected("the token is not a signed JWT");
    }
  }

  private JWKSource<SecurityContext> createKeySource(OAuthConfig config) {
    long refreshMillis = config.refreshInterval().toMillis();
    try {
      return JWKSourceBuilder.<SecurityContext>create(
              URI.create(config.jwksUrl()).toURL(), JwksTokenVerifier::fetchResource)
          .refreshAheadCache(false)
          .cache(refreshMillis, refreshMillis / 2)
          .rateLimited(Math.min(RATE_LIMIT_MILLIS, refreshMillis / 2))
          .outageTolerant(
              MAX_OUTAGE.toMillis(),
              _ -> {
                hasFetchFailed = true;
                LOG.warn("Cannot fetch {}, so its previous keys stay in use", config.jwksUrl());
              })
          .build();
    } catch (MalformedURLException | IllegalArgumentException e) {
      throw new StartupException(
          "invalid sasl.oauthbearer.jwks.endpoint.url: " + e.getMessage(), e);
    }
  }

  /**
   * Other tokens wait for a fetch, and socket timeouts bound neither a DNS lookup nor a response
   * that arrives slowly. The interruption of a virtual thread closes its socket.
   */
  private static Resource fetchResource(URL url) throws IOException {
    var retriever =
        new DefaultResourceRetriever(FETCH_TIMEOUT_MILLIS, FETCH_TIMEOUT_MILLIS, MAX_JWKS_BYTES);
    var fetch = new FutureTask<>(() -> retriever.retrieveResource(url));
    Thread.ofVirtual().name("jwks-fetch").start(fetch);
    try {
      return fetch.get(FETCH_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      throw new IOException(e.getMessage(), e);
    } catch (TimeoutException e) {
      throw new IOException("no complete response in %d ms".formatted(FETCH_TIMEOUT_MILLIS), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("the fetch was interrupted", e);
    } finally {
      fetch.cancel(/* mayInterruptIfRunning= */ true);
    }
  }
}
