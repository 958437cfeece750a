package io.quorumlog.protocol;

import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/** What the requests on one connection have revealed about its client. */
final class ClientProfile {
  private static final int MAX_SOFTWARE_NAME_LENGTH = 64;

  /** The identity in the last request that asked for it. */
  @Nullable ClientIdentity identity;

  private final ProducerProfile producerProfile;
  private String clientSoftwareName = "";
  private boolean lastRequestWasEpochQuery;

  private long requestCount;

  ClientProfile(ProducerProfile producerProfile) {
    this.producerProfile = producerProfile;
  }

  void recordRequest(ApiKeys apiKey) {
    lastRequestWasEpochQuery = apiKey == ApiKeys.OFFSET_FOR_LEADER_EPOCH;

    if (apiKey != ApiKeys.API_VERSIONS
        && apiKey != ApiKeys.SASL_HANDSHAKE
        && apiKey != ApiKeys.SASL_AUTHENTICATE) {
      requestCount++;
    }
  }

  boolean wasLastRequestEpochQuery() {
    return lastRequestWasEpochQuery;
  }

  String getClientSoftwareName() {
    return clientSoftwareName;
  }

  void setClientSoftwareName(String name) {
    clientSoftwareName = name.substring(0, Math.min(name.length(), MAX_SOFTWARE_NAME_LENGTH));
    producerProfile.setClientSoftwareName(name);
  }

  /** Returns the number of requests, without those of the handshake. */
  long getRequestCount() {
    return requestCount;
  }

  ProducerProfile getProducerProfile() {
    return producerProfile;
  }
}
