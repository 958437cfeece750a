package io.quorumlog.broker.security;

/**
 * The client's message in SASL/OAUTHBEARER (RFC 7628), without its extensions.
 *
 * @param authorizationId empty unless the client names one
 */
record BearerMessage(String authorizationId, String token) {
  private static final String TOKEN_PREFIX = "auth=Bearer ";
  private static final int MAX_TOKEN_BYTES = 16 << 10;

  BearerMessage {
    if (token.length() > MAX_TOKEN_BYTES) {
      throw new IllegalArgumentException("the token exceeds %d bytes".formatted(MAX_TOKEN_BYTES));
    }
  }

  /**
   * Throws an {@link IllegalArgumentException} that quotes nothing if {@code text} is malformed.
   */
  static BearerMessage parse(String text) {
    String[] fields = text.split("\1", -1);
    if (fields[0].matches("[ny],(a=[^,]+)?,")) {
      String escapedId = fields[0].replaceAll("^.,(a=)?|,$", "");
      for (String field : fields) {
        if (field.regionMatches(true, 0, TOKEN_PREFIX, 0, TOKEN_PREFIX.length())) {
          return new BearerMessage(
              ScramExchange.unescapeName(escapedId),
              field.substring(TOKEN_PREFIX.length()).strip());
        }
      }
    }
    throw new IllegalArgumentException("expected a GS2 header and a bearer token");
  }

  /** Omits the token. */
  @Override
  public String toString() {
    return "BearerMessage";
  }
}
