package io.quorumlog.protocol;

import java.util.EnumSet;
import java.util.Set;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/** What the requests on one connection have revealed about its client. */
final class ClientProfile {
  /** What a Java client can send before its first Metadata response names the brokers. */
  private static final Set<ApiKeys> BOOTSTRAP_APIS =
      EnumSet.of(
          ApiKeys.METADATA,
          ApiKeys.INIT_PRODUCER_ID,
          ApiKeys.FIND_COORDINATOR,
          ApiKeys.GET_TELEMETRY_SUBSCRIPTIONS);

  /** The identity in the last request that asked for it. */
  @Nullable ClientIdentity identity;

  private final WrittenTopics writtenTopics;
  private ClientBehavior behavior = ClientBehavior.UNNAMED;
  private boolean lastRequestWasEpochQuery;

  /** Whether this is the client's first connection, and has carried only bootstrap requests. */
  private boolean isBootstrapConnection;

  private long requestCount;
  private long lastDataRequestNanos;

  ClientProfile(WrittenTopics writtenTopics) {
    this.writtenTopics = writtenTopics;
  }

  void recordRequest(RequestHeader header) {
    ApiKeys apiKey = header.apiKey();
    if (apiKey == ApiKeys.PRODUCE) {
      behavior = behavior.identifyProducer(header);
    }
    lastRequestWasEpochQuery = apiKey == ApiKeys.OFFSET_FOR_LEADER_EPOCH;

    if (apiKey != ApiKeys.API_VERSIONS
        && apiKey != ApiKeys.SASL_HANDSHAKE
        && apiKey != ApiKeys.SASL_AUTHENTICATE) {
      requestCount++;
      isBootstrapConnection &= BOOTSTRAP_APIS.contains(apiKey);
    } else if (requestCount == 0 && header.correlationId() == 0 && !header.isBareToken()) {
      // A Java client numbers the requests of all its connections with one counter.
      isBootstrapConnection = true;
    }
  }

  /**
   * Returns whether the connection should be closed once it is idle. The client never uses it again
   * and keeps it for nine minutes, in which a crash of this broker would close two connections.
   */
  boolean isRedundantAfterBootstrap() {
    return isBootstrapConnection && requestCount > 0 && behavior.backsOffAfterSecondDisconnection();
  }

  /** Implements {@link RequestContext#getDataIdleNanos}. Must precede {@link #recordRequest}. */
  long updateDataIdleNanos(ApiKeys apiKey, long nowNanos) {
    if (requestCount == 0 || apiKey == ApiKeys.PRODUCE || apiKey == ApiKeys.FETCH) {
      lastDataRequestNanos = nowNanos;
    }
    return nowNanos - lastDataRequestNanos;
  }

  boolean wasLastRequestEpochQuery() {
    return lastRequestWasEpochQuery;
  }

  ClientBehavior getBehavior() {
    return behavior;
  }

  void setBehavior(ClientBehavior behavior) {
    this.behavior = behavior;
  }

  /** Returns the number of requests, without those of the handshake. */
  long getRequestCount() {
    return requestCount;
  }

  WrittenTopics getWrittenTopics() {
    return writtenTopics;
  }
}
