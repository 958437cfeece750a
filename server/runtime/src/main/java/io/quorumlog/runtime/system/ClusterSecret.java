package io.quorumlog.runtime.system;

import io.quorumlog.common.StartupException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** A secret that the nodes of one cluster share. Thread-safe. */
public final class ClusterSecret {
  static final int MAC_BYTES = 32;

  /** A recorded handshake permits offline guessing, so a secret must be too long for that. */
  private static final int MIN_LENGTH = 32;

  private static final String ALGORITHM = "HmacSHA256";

  /** Initialized at start-up and only cloned afterwards, so a handshake loads no provider. */
  private final Mac prototype;

  public ClusterSecret(String text) {
    try {
      prototype = Mac.getInstance(ALGORITHM);
      prototype.init(new SecretKeySpec(text.getBytes(StandardCharsets.UTF_8), ALGORITHM));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks " + ALGORITHM, e);
    }
  }

  /** Returns 256 random bits as text. */
  public static String generateText() {
    byte[] bytes = new byte[32];
    new SecureRandom().nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  /**
   * Returns the secrets in {@code file}, which has one per line.
   *
   * @throws StartupException if the file is unreadable, not private, or has no valid secrets
   */
  public static List<String> readTexts(Path file) {
    return readTexts(file, "the cluster secret file");
  }

  /** Like {@link #readTexts(Path)}, for a file that error messages call {@code description}. */
  public static List<String> readTexts(Path file, String description) {
    List<String> texts =
        new String(SecretFiles.readPrivateFile(file, description), StandardCharsets.UTF_8)
            .replace("\uFEFF", "")
            .lines()
            .map(String::strip)
            .filter(line -> !line.isEmpty())
            .toList();
    if (texts.isEmpty() || texts.stream().anyMatch(text -> text.length() < MIN_LENGTH)) {
      throw new StartupException(
          "%s %s must have one secret of at least %d random characters per line; 'quorumlog create-secret FILE' writes one"
              .formatted(description, file, MIN_LENGTH));
    }
    return texts;
  }

  /**
   * Returns the HMAC of {@code label}, which separates the uses of the secret, and {@code parts}.
   */
  byte[] computeMac(char label, byte[]... parts) {
    Mac mac;
    try {
      mac = (Mac) prototype.clone();
    } catch (CloneNotSupportedException e) {
      throw new IllegalStateException("the provider of " + ALGORITHM + " cannot clone it", e);
    }
    mac.update((byte) label);
    for (byte[] part : parts) {
      mac.update(part);
    }
    return mac.doFinal();
  }
}
