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

  /**
   * A Java client numbers the requests of all its connections with one counter, and opens up to two
   * bootstrap connections with its first requests. Any later connection has a higher first id, so a
   * client that stays idle is not disconnected repeatedly.
   */
  private static final int MAX_BOOTSTRAP_CORRELATION_ID = 7;

  /** The identity in the last request that asked for it. */
  @Nullable ClientIdentity identity;

  private final WrittenTopics writtenTopics;
  private ClientBehavior behavior = ClientBehavior.UNNAMED;
  private boolean hasEpochQuerySinceFetch;

  /** Whether this is one of the client's first connections, with only bootstrap requests. */
  private boolean isBootstrapConnection;

  /**
   * Java 2.0 to 2.3 use the transaction API versions of KafkaJS, but start each connection with
   * ApiVersions and a later correlation id. KafkaJS sends that request only as its very first.
   */
  private boolean hasSharedCorrelationIds;

  private long requestCount;
  private long lastDataRequestNanos;

  ClientProfile(WrittenTopics writtenTopics) {
    this.writtenTopics = writtenTopics;
  }

  void recordRequest(RequestHeader header) {
    ApiKeys apiKey = header.apiKey();
    hasSharedCorrelationIds |= apiKey == ApiKeys.API_VERSIONS && header.correlationId() > 0;
    if (apiKey == ApiKeys.PRODUCE
        || ((apiKey == ApiKeys.END_TXN || apiKey == ApiKeys.TXN_OFFSET_COMMIT)
            && !hasSharedCorrelationIds)) {
      behavior = behavior.identifyProducer(header);
    }
    hasEpochQuerySinceFetch =
        apiKey == ApiKeys.OFFSET_FOR_LEADER_EPOCH
            || (hasEpochQuerySinceFetch && apiKey != ApiKeys.FETCH);

    if (apiKey != ApiKeys.API_VERSIONS
        && apiKey != ApiKeys.SASL_HANDSHAKE
        && apiKey != ApiKeys.SASL_AUTHENTICATE) {
      requestCount++;
      isBootstrapConnection &= BOOTSTRAP_APIS.contains(apiKey);
    } else if (requestCount == 0
        && header.correlationId() >= 0
        && header.correlationId() <= MAX_BOOTSTRAP_CORRELATION_ID
        && !header.isBareToken()) {
      isBootstrapConnection = true;
    }
  }

  boolean isBootstrapConnection() {
    return isBootstrapConnection;
  }

  /**
   * Returns whether the connection should be closed once it is idle. The client never uses it again
   * and keeps it for nine minutes, in which a crash of this broker would close two connections.
   */
  boolean isRedundantAfterBootstrap() {
    return isBootstrapConnection && behavior.backsOffAfterSecondDisconnection();
  }

  /** Implements {@link RequestContext#getDataIdleNanos}. Must precede {@link #recordRequest}. */
  long updateDataIdleNanos(ApiKeys apiKey, long nowNanos) {
    if (requestCount == 0 || apiKey == ApiKeys.PRODUCE || apiKey == ApiKeys.FETCH) {
      lastDataRequestNanos = nowNanos;
    }
    return nowNanos - lastDataRequestNanos;
  }

  boolean hasEpochQuerySinceFetch() {
    return hasEpochQuerySinceFetch;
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
