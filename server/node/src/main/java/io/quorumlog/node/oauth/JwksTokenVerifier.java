package io.quorumlog.node.oauth;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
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
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Accepts tokens that an RSA or EC key of a JWKS has signed. The first token fetches the keys. */
public final class JwksTokenVerifier implements TokenVerifier {
  private final OAuthConfig config;
  private final JwksCache keys;
  private final DefaultJWTProcessor<JwksCache.Selection> processor = new DefaultJWTProcessor<>();

  public JwksTokenVerifier(OAuthConfig config) {
    this.config = config;
    keys = createKeySource(config);
    Set<JWSAlgorithm> algorithms = new HashSet<>(JWSAlgorithm.Family.RSA);
    algorithms.addAll(JWSAlgorithm.Family.EC);
    processor.setJWSKeySelector(new JWSVerificationKeySelector<>(algorithms, keys));
    // Issuers differ in the header typ, which Kafka ignores too.
    processor.setJWSTypeVerifier((_, _) -> {});
    // The library looks up null in these sets, which Set.of does not permit.
    var claims =
        new DefaultJWTClaimsVerifier<JwksCache.Selection>(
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
      var selection = new JwksCache.Selection(new HashSet<>());
      JWTClaimsSet claims = processor.process(SignedJWT.parse(token), selection);
      return claims.getClaim(config.subjectClaimName()) instanceof String userName
              && !userName.isBlank()
          ? new Accepted(
              userName,
              claims
                  .getExpirationTime()
                  .toInstant()
                  .plusSeconds(config.clockSkewSeconds())
                  .toEpochMilli(),
              Set.copyOf(selection.keyThumbprints()))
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

  @Override
  public Set<String> listKeyThumbprints() {
    return keys.listKeyThumbprints();
  }

  private static JwksCache createKeySource(OAuthConfig config) {
    try {
      return new JwksCache(URI.create(config.jwksUrl()).toURL(), config.refreshInterval());
    } catch (MalformedURLException | IllegalArgumentException e) {
      throw new StartupException(
          "invalid sasl.oauthbearer.jwks.endpoint.url: " + e.getMessage(), e);
    }
  }
}
