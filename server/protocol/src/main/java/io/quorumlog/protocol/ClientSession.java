package io.quorumlog.protocol;

import io.quorumlog.common.config.ClientListener;
import io.quorumlog.protocol.admin.MutationQuota;
import io.quorumlog.runtime.Connection;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The identity, rights and quotas of one client connection. The defaults describe an anonymous
 * client without restrictions.
 */
public interface ClientSession {
  String ANONYMOUS_PRINCIPAL = "User:ANONYMOUS";

  /** A connection above a rate limit waits at most this long, and is closed otherwise (KIP-612). */
  int MAX_CONNECTION_DELAY_MILLIS = 1000;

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

  /**
   * Charges a new connection to the quota of its address. Returns the milliseconds until it may be
   * served, or {@code TokenBucket.REFUSED}.
   */
  default int admitConnection() {
    return 0;
  }

  /** Called before each request's handler. Selects the quota of the next three methods. */
  default void selectRequestQuota(String clientId) {}

  default boolean hasRequestQuota() {
    return false;
  }

  /** Counts time of the event loop against the request quota. */
  default void chargeRequestTime(long nanos) {}

  /** Returns the throttle time of the request quota for a request that is being completed. */
  default int takeRequestThrottleMillis() {
    return 0;
  }

  /** Returns the client's quota for partition mutations, or null if it has none. */
  default @Nullable MutationQuota findMutationQuota(String clientId, MutationQuota.Mode mode) {
    return null;
  }

  /** Records the throttle of a request with {@link MutationQuota.Mode#PERMISSIVE}. */
  default void recordMutationThrottle(String clientId, int throttleMillis) {}

  /** Returns whether a request of {@code apiKeyId} needs {@link #takeInheritedThrottleMillis}. */
  default boolean inheritsThrottle(short apiKeyId, short apiVersion) {
    return false;
  }

  /**
   * Returns for how long this request waits, as if its connection had received the last throttle of
   * the quota, so that reconnecting does not escape it.
   */
  default int takeInheritedThrottleMillis(String clientId, short apiKeyId, short apiVersion) {
    return 0;
  }

  /** Called once, when the connection closes. */
  default void handleClose() {}
}
