package io.quorumlog.broker.security;

import java.io.IOException;
import java.util.Set;

/** Checks the bearer tokens of SASL/OAUTHBEARER. It is called on one worker, and may block. */
public interface TokenVerifier {
  /** The outcome of {@link #verifyToken}. */
  sealed interface Result {}

  /**
   * A token of {@code userName} that is valid until {@code expiryMillis} on the wall clock.
   *
   * @param keyThumbprints the keys that match its header, one of which has signed it
   */
  record Accepted(String userName, long expiryMillis, Set<String> keyThumbprints)
      implements Result {}

  /** An invalid token. {@code reason} is logged, so it must not quote the token. */
  record Rejected(String reason) implements Result {}

  /**
   * Checks the signature and the claims of {@code token}.
   *
   * @throws IOException if the issuer's keys are unavailable
   */
  Result verifyToken(String token) throws IOException;

  /** Returns the thumbprints of the issuer's keys, which it fetches if their refresh is due. */
  Set<String> listKeyThumbprints();
}
