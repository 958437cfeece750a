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
import java.text.ParseException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts tokens that an RSA or EC key of a JWKS has signed. The first token fetches the keys. */
public final class JwksTokenVerifier implements TokenVerifier {
  private static final Logger LOG = LoggerFactory.getLogger(JwksTokenVerifier.class);
  private static final int FETCH_TIMEOUT_MILLIS = 2000;
  private static final int MAX_JWKS_BYTES = 1 << 20;

  /** Any client can name an unknown key, which causes at most two fetches in this time. */
  private static final long RATE_LIMIT_MILLIS = 10_000;

  /** An outage of the issuer must not stop the clients that have valid tokens. */
  private static final Duration MAX_OUTAGE = Duration.ofDays(36_500);

  private final OAuthConfig config;
  private final DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();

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
    } catch (BadJOSEException | JOSEException _) {
      return new Rejected("the token is not an access token that a key of the issuer has signed");
    } catch (ParseException | RuntimeException | StackOverflowError _) {
      // An exception that escapes a worker would halt the node.
      return new Rejected("the token is not a signed JWT");
    }
  }

  private static JWKSource<SecurityContext> createKeySource(OAuthConfig config) {
    long refreshMillis = config.refreshInterval().toMillis();
    try {
      return JWKSourceBuilder.<SecurityContext>create(
              URI.create(config.jwksUrl()).toURL(),
              new DefaultResourceRetriever(
                  FETCH_TIMEOUT_MILLIS, FETCH_TIMEOUT_MILLIS, MAX_JWKS_BYTES))
          .refreshAheadCache(false)
          .cache(refreshMillis, refreshMillis / 2)
          .rateLimited(Math.min(RATE_LIMIT_MILLIS, refreshMillis / 2))
          .outageTolerant(
              MAX_OUTAGE.toMillis(),
              _ -> LOG.warn("Cannot fetch {}, so its previous keys stay in use", config.jwksUrl()))
          .build();
    } catch (MalformedURLException | IllegalArgumentException e) {
      throw new StartupException(
          "invalid sasl.oauthbearer.jwks.endpoint.url: " + e.getMessage(), e);
    }
  }
}
