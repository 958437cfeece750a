package io.quorumlog.metadata;

/** What verifies a user's password. The password cannot be derived from it except by guessing. */
public record ScramCredential(
    String userName,
    ScramMechanism mechanism,
    int iterationCount,
    byte[] salt,
    byte[] storedKey,
    byte[] serverKey) {
  public ScramCredential {
    if (iterationCount < ScramMechanism.MIN_ITERATION_COUNT
        || iterationCount > ScramMechanism.MAX_ITERATION_COUNT
        || storedKey.length == 0
        || serverKey.length == 0) {
      throw new IllegalArgumentException(
          "invalid credential of user %s: iterationCount=%d".formatted(userName, iterationCount));
    }
  }

  /** Omits the salt and the keys. */
  @Override
  public String toString() {
    return "ScramCredential[userName=%s, mechanism=%s, iterationCount=%d]"
        .formatted(userName, mechanism, iterationCount);
  }
}
