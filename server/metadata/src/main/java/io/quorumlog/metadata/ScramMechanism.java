package io.quorumlog.metadata;

import io.quorumlog.common.wire.WireTag;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The hash functions of SCRAM (RFC 5802, section 3). */
public enum ScramMechanism {
  @WireTag(0)
  SHA_256("SHA-256", "HmacSHA256"),
  @WireTag(1)
  SHA_512("SHA-512", "HmacSHA512");

  /** The bounds that Kafka's clients accept. */
  public static final int MIN_ITERATION_COUNT = 4096;

  public static final int MAX_ITERATION_COUNT = 16_384;

  private final String hashAlgorithm;
  private final String macAlgorithm;

  ScramMechanism(String hashAlgorithm, String macAlgorithm) {
    this.hashAlgorithm = hashAlgorithm;
    this.macAlgorithm = macAlgorithm;
  }

  /**
   * Returns a salt that depends only on {@code seed}, in the form that Kafka's clients generate.
   */
  public static byte[] formatSalt(String seed) {
    byte[] hash = SHA_256.computeHash(seed.getBytes(StandardCharsets.UTF_8));
    return new BigInteger(1, hash)
        .shiftRight(126)
        .toString(Character.MAX_RADIX)
        .getBytes(StandardCharsets.UTF_8);
  }

  public String getSaslName() {
    return "SCRAM-" + hashAlgorithm;
  }

  public byte[] computeHash(byte[] input) {
    try {
      return MessageDigest.getInstance(hashAlgorithm).digest(input);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks " + hashAlgorithm, e);
    }
  }

  public byte[] computeMac(byte[] key, String text) {
    return createMac(key).doFinal(text.getBytes(StandardCharsets.UTF_8));
  }

  /** Computes Hi(), which takes milliseconds by design. {@code password} must not be empty. */
  public byte[] saltPassword(String password, byte[] salt, int iterationCount) {
    Mac mac = createMac(password.getBytes(StandardCharsets.UTF_8));
    mac.update(salt);
    byte[] block = mac.doFinal(new byte[] {0, 0, 0, 1});
    byte[] result = block.clone();
    for (int iteration = 1; iteration < iterationCount; iteration++) {
      block = mac.doFinal(block);
      for (int index = 0; index < result.length; index++) {
        result[index] ^= block[index];
      }
    }
    return result;
  }

  public ScramCredential createCredential(
      String userName, byte[] saltedPassword, byte[] salt, int iterationCount) {
    return new ScramCredential(
        userName,
        this,
        iterationCount,
        salt,
        computeHash(computeMac(saltedPassword, "Client Key")),
        computeMac(saltedPassword, "Server Key"));
  }

  private Mac createMac(byte[] key) {
    try {
      Mac mac = Mac.getInstance(macAlgorithm);
      mac.init(new SecretKeySpec(key, macAlgorithm));
      return mac;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks " + macAlgorithm, e);
    }
  }
}
