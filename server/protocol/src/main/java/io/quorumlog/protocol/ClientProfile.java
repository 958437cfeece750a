package io.quorumlog.protocol;

import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/** What the requests on one connection have revealed about its client. */
final class ClientProfile {
  private static final int MAX_SOFTWARE_NAME_LENGTH = 64;

  /** The identity in the last request that asked for it. */
  @Nullable ClientIdentity identity;

  private final ProducerProfile producerProfile = new ProducerProfile();
  private String clientSoftwareName = "";
  private boolean lastRequestWasEpochQuery;
  private boolean hasFetched;

  void recordRequest(ApiKeys apiKey) {
    lastRequestWasEpochQuery = apiKey == ApiKeys.OFFSET_FOR_LEADER_EPOCH;
    hasFetched |= apiKey == ApiKeys.FETCH;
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

  boolean hasFetched() {
    return hasFetched;
  }

  ProducerProfile getProducerProfile() {
    return producerProfile;
  }
}
