package io.quorumlog.coordinator.api;

import io.quorumlog.protocol.RequestContext;

/** Recognizes a client library by the name in its ApiVersions request. */
public final class ClientLibraries {

  private ClientLibraries() {}

  public static boolean isLibrdkafka(RequestContext context) {
    String softwareName = context.getClientSoftwareName();
    return softwareName.contains("rdkafka") || softwareName.startsWith("confluent-kafka-");
  }
}
