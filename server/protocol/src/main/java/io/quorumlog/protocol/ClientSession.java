package io.quorumlog.protocol;

import io.quorumlog.common.config.ClientListener;
import io.quorumlog.runtime.Connection;
import java.util.function.Consumer;

/**
 * The identity, rights and quotas of one client connection. The defaults describe an anonymous
 * client without restrictions.
 */
public interface ClientSession {
  String ANONYMOUS_PRINCIPAL = "User:ANONYMOUS";

  /** Creates the session of each accepted connection. */
  interface Factory {
    /** {@code closer} closes the connection, and logs its argument as the reason. */
    ClientSession openSession(
        ClientListener listener, Connection transport, Consumer<String> closer);
  }

  /** Returns the listener whose addresses the client is told. */
  String getListenerName();

  /** Called once, before any request is decoded. It may close the connection. */
  default void handleFirstFrame() {}

  default String getPrincipal() {
    return ANONYMOUS_PRINCIPAL;
  }

  /** Returns the client's rights under the current ACLs. */
  default Access getAccess() {
    return Access.UNRESTRICTED;
  }

  /** Until this is true, only ApiVersions and the SASL APIs are served. It stays true. */
  default boolean isAuthenticated() {
    return true;
  }

  /** While this is true, any request but those of SASL closes the connection (KIP-368). */
  default boolean isExpired() {
    return false;
  }

  /** Returns whether frames are bare SASL tokens, as they are after SaslHandshake version 0. */
  default boolean expectsBareToken() {
    return false;
  }

  default void handleBareToken(byte[] token, RequestContext context) {
    context.closeConnection("a bare SASL token was not expected");
  }

  /** Returns whether a request starts only after {@link #admitProduce} or {@link #admitFetch}. */
  default boolean requiresAdmission() {
    return false;
  }

  /** Returns 0 if the quota admits the request, or the milliseconds until the next attempt. */
  default int admitProduce(String clientId, int sizeBytes) {
    return 0;
  }

  /** Returns 0 if the quota admits the request, or the milliseconds until the next attempt. */
  default int admitFetch(String clientId) {
    return 0;
  }

  /** Counts produced bytes against the quota, and returns the throttle time in milliseconds. */
  default int chargeProducedBytes(String clientId, int sizeBytes) {
    return 0;
  }

  /** Counts fetched bytes against the quota, and returns the throttle time in milliseconds. */
  default int chargeFetchedBytes(String clientId, int sizeBytes) {
    return 0;
  }

  /** Returns the most record bytes that the quota grants to one Fetch response, at least 1. */
  default int getMaxFetchBytes(String clientId) {
    return Integer.MAX_VALUE;
  }

  /** Called once, when the connection closes. */
  default void handleClose() {}
}
