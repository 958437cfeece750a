package io.quorumlog.protocol;

import java.util.regex.Pattern;

/** The text form in which a broker sees its clients' addresses. */
public final class ClientAddresses {
  /** Describes that form in error messages. */
  public static final String EXPECTED_FORM =
      "an IPv4 address, or an IPv6 address with all eight groups in lower case and no leading zeros";

  private static final Pattern CANONICAL_ADDRESS =
      Pattern.compile(
          "N(\\.N){3}|H(:H){7}"
              .replace("N", "(25[0-5]|2[0-4][0-9]|1[0-9][0-9]|[1-9]?[0-9])")
              .replace("H", "(0|[1-9a-f][0-9a-f]{0,3})"));

  private ClientAddresses() {}

  /** Returns the host in a group's description. Kafka prefixes a slash, and tools strip it. */
  public static String formatMemberHost(String address) {
    return "/" + address;
  }

  /** Addresses are compared as text, so a rule with any other form would never match. */
  public static boolean isCanonicalAddress(String text) {
    return CANONICAL_ADDRESS.matcher(text).matches();
  }
}
