package io.quorumlog.common;

/** A TCP address. An IPv6 {@code host} is stored without brackets. */
public record Endpoint(String host, int port) {
  /** Stands for an address that is not known yet. Connections to it fail without a lookup. */
  public static final Endpoint UNKNOWN = new Endpoint("unknown.invalid", 1);

  public Endpoint {
    if (host.isEmpty() || port < 1 || port > 65535) {
      throw new IllegalArgumentException(
          "expected a host and a port from 1 to 65535, got host='%s', port=%d"
              .formatted(host, port));
    }
  }

  /** Parses {@code host:port} or {@code [ipv6]:port}. */
  public static Endpoint parse(String text) {
    int separatorIndex = text.lastIndexOf(':');
    if (separatorIndex < 0 || !text.substring(separatorIndex + 1).matches("\\d{1,5}")) {
      throw new IllegalArgumentException("expected host:port, got '%s'".formatted(text));
    }
    return new Endpoint(
        text.substring(0, separatorIndex).replaceAll("^\\[|]$", ""),
        Integer.parseInt(text.substring(separatorIndex + 1)));
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
