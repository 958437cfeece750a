package io.quorumlog.monitoring.http;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks the Authorization header of a request. */
final class HttpPasswords {
  private HttpPasswords() {}

  /**
   * Returns whether {@code header} has one of {@code passwords}, as a Bearer token or in the Basic
   * scheme with any user name.
   */
  static boolean matchesAny(@Nullable String header, List<String> passwords) {
    byte[] offered = extractPassword(header == null ? "" : header).getBytes(StandardCharsets.UTF_8);
    return passwords.stream()
        .anyMatch(
            password -> MessageDigest.isEqual(offered, password.getBytes(StandardCharsets.UTF_8)));
  }

  /** Returns an empty string if {@code header} is malformed. */
  private static String extractPassword(String header) {
    String[] parts = header.split(" +", 2);
    if (parts.length == 2 && parts[0].equalsIgnoreCase("Bearer")) {
      return parts[1];
    }
    if (parts.length == 2 && parts[0].equalsIgnoreCase("Basic")) {
      try {
        String pair = new String(Base64.getDecoder().decode(parts[1]), StandardCharsets.UTF_8);
        return pair.substring(pair.indexOf(':') + 1);
      } catch (IllegalArgumentException _) {
        return "";
      }
    }
    return "";
  }
}
