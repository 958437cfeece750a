package io.quorumlog.protocol;

import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/** What the requests on one connection have revealed about its client. */
final class ClientProfile {

  /** The identity in the last request that asked for it. */
  @Nullable ClientIdentity identity;

  private final WrittenTopics writtenTopics;
  private ClientBehavior behavior = ClientBehavior.UNNAMED;
  private boolean lastRequestWasEpochQuery;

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
    }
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
