package io.quorumlog.broker.security;

import io.quorumlog.metadata.ScramCredential;
import io.quorumlog.metadata.ScramMechanism;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The server's side of one SCRAM exchange (RFC 5802), without channel binding. It hashes no
 * password.
 */
final class ScramExchange {
  /** Fits the longest user name. The exchange keeps copies for a client that is still unknown. */
  private static final int MAX_FIRST_MESSAGE_LENGTH = 2048;

  private final ScramCredential credential;
  private final String gs2Header;
  private final String clientFirstBare;
  private final String nonce;
  private final String serverFirst;

  /**
   * Reads the client's first message.
   *
   * @throws IllegalArgumentException if it is malformed. The message quotes none of it.
   */
  ScramExchange(
      String clientFirst,
      Function<String, ScramCredential> credentialFinder,
      RandomGenerator secureRandom) {
    if (clientFirst.length() > MAX_FIRST_MESSAGE_LENGTH) {
      throw new IllegalArgumentException(
          "the first SCRAM message exceeds %d characters".formatted(MAX_FIRST_MESSAGE_LENGTH));
    }
    String[] fields = clientFirst.split(",", 5);
    if (fields.length < 4 || !(fields[0].equals("n") || fields[0].equals("y"))) {
      throw new IllegalArgumentException("expected a SCRAM message without channel binding");
    }
    String userName = readAttribute(fields[2], "n=");
    if (!fields[1].isEmpty() && !readAttribute(fields[1], "a=").equals(userName)) {
      throw new IllegalArgumentException("the authorization id differs from the user name");
    }
    credential = credentialFinder.apply(unescapeName(userName));
    gs2Header = fields[0] + "," + fields[1] + ",";
    clientFirstBare = clientFirst.substring(gs2Header.length());
    byte[] serverNonce = new byte[24];
    secureRandom.nextBytes(serverNonce);
    nonce = readAttribute(fields[3], "r=") + encodeBase64(serverNonce);
    serverFirst =
        "r=%s,s=%s,i=%s"
            .formatted(nonce, encodeBase64(credential.salt()), credential.iterationCount());
  }

  ScramCredential getCredential() {
    return credential;
  }

  String getServerFirst() {
    return serverFirst;
  }

  /**
   * Returns the server's final message, or null if the client's proof is wrong.
   *
   * @throws IllegalArgumentException if {@code clientFinal} is malformed
   */
  @Nullable String verifyProof(String clientFinal) {
    int proofIndex = clientFinal.lastIndexOf(",p=");
    String[] fields = clientFinal.split(",", 3);
    // librdkafka before 2.6.1 repeats its own nonce in front of the combined one.
    if (proofIndex < 0
        || fields.length < 3
        || !fields[0].equals("c=" + encodeBase64(gs2Header.getBytes(StandardCharsets.UTF_8)))
        || !readAttribute(fields[1], "r=").endsWith(nonce)) {
      throw new IllegalArgumentException("the final SCRAM message does not continue this exchange");
    }
    ScramMechanism mechanism = credential.mechanism();
    String authMessage =
        clientFirstBare + "," + serverFirst + "," + clientFinal.substring(0, proofIndex);
    byte[] proof = Base64.getDecoder().decode(clientFinal.substring(proofIndex + ",p=".length()));
    byte[] clientKey = mechanism.computeMac(credential.storedKey(), authMessage);
    if (proof.length != clientKey.length) {
      return null;
    }
    for (int index = 0; index < proof.length; index++) {
      clientKey[index] ^= proof[index];
    }
    return MessageDigest.isEqual(mechanism.computeHash(clientKey), credential.storedKey())
        ? "v=" + encodeBase64(mechanism.computeMac(credential.serverKey(), authMessage))
        : null;
  }

  static String unescapeName(String saslName) {
    return saslName.replace("=2C", ",").replace("=3D", "=");
  }

  private static String readAttribute(String field, String prefix) {
    if (!field.startsWith(prefix) || field.length() == prefix.length()) {
      throw new IllegalArgumentException("expected the SCRAM attribute " + prefix);
    }
    return field.substring(prefix.length());
  }

  private static String encodeBase64(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }
}
