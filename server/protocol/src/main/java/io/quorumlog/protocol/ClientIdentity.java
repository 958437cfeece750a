package io.quorumlog.protocol;

/** What identifies one client on all brokers to which it connects. */
public record ClientIdentity(String principal, String clientId, String host) {
  /** Returns text for a log line. A client chooses its id, so control characters are replaced. */
  public String describe() {
    return "client.id=%s (%s at %s)"
        .formatted(clientId, principal, host)
        .replaceAll("\\p{Cntrl}", "?");
  }
}
