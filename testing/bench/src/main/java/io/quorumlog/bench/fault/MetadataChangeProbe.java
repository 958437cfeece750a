package io.quorumlog.bench.fault;

import io.quorumlog.common.Endpoint;
import io.quorumlog.launcher.BrokerConnection;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.Errors;

/**
 * Times the first acknowledged change of a topic's configuration. Attempts overlap, so one that
 * waits for a timeout hides nothing. They use open connections to a few brokers, which have
 * validated such a change before, so the time includes no connection setup and no class loading.
 */
final class MetadataChangeProbe extends Probe {
  private static final int MAX_BROKER_COUNT = 4;

  /** Further attempts open their own connections, once this many are waiting. */
  private static final int CONNECTION_COUNT = 32;

  private static final byte TOPIC_RESOURCE_TYPE = 2;

  /** A permit lets one of the open connections make an attempt. */
  private final Semaphore attemptPermits = new Semaphore(0, true);

  private final String topicName;

  MetadataChangeProbe(List<Endpoint> brokers, String topicName) {
    this.topicName = topicName;
    int brokerCount = Math.min(MAX_BROKER_COUNT, brokers.size());
    // Brokers with adjacent ids share a machine.
    List<Endpoint> selected =
        IntStream.range(0, brokerCount)
            .mapToObj(index -> brokers.get(index * brokers.size() / brokerCount))
            .toList();
    for (Endpoint endpoint : selected) {
      startThread(() -> validateChange(endpoint));
    }
    for (int index = 0; index < CONNECTION_COUNT; index++) {
      addConnectedTask(selected.get(index % brokerCount), this::attemptWhenPermitted);
    }
    addTask(
        () -> {
          for (int attemptCount = 0; !recoveryNanos.isDone(); attemptCount++) {
            if (attemptPermits.availablePermits() == 0) {
              attemptPermits.release();
            } else {
              addConnectedTask(selected.get(attemptCount % brokerCount), this::attemptChange);
            }
            sleepUntilNextAttempt();
          }
        });
  }

  @Override
  String describeFailure() {
    return "no metadata change was acknowledged";
  }

  private void validateChange(Endpoint endpoint) throws IOException {
    try (BrokerConnection connection = new BrokerConnection(endpoint, TIMEOUT)) {
      sendChange(connection, true);
    }
  }

  private void attemptWhenPermitted(BrokerConnection connection)
      throws IOException, InterruptedException {
    while (!recoveryNanos.isDone()) {
      attemptPermits.acquire();
      attemptChange(connection);
    }
  }

  private void attemptChange(BrokerConnection connection) throws IOException {
    if (sendChange(connection, false)) {
      recoveryNanos.complete(System.nanoTime());
    }
  }

  /** Returns whether the change was acknowledged. */
  private boolean sendChange(BrokerConnection connection, boolean isValidationOnly)
      throws IOException {
    var resource =
        new IncrementalAlterConfigsRequestData.AlterConfigsResource()
            .setResourceType(TOPIC_RESOURCE_TYPE)
            .setResourceName(topicName);
    // A new value each time, because a controller need not commit a change that changes nothing.
    // The key has no effect on a topic that is not compacted.
    resource
        .configs()
        .add(
            new IncrementalAlterConfigsRequestData.AlterableConfig()
                .setName("delete.retention.ms")
                .setValue(Long.toString(ThreadLocalRandom.current().nextLong(1L << 32, 1L << 40))));
    var request = new IncrementalAlterConfigsRequestData().setValidateOnly(isValidationOnly);
    request.resources().add(resource);
    return connection
            .sendRequest(request, 1, IncrementalAlterConfigsResponseData.class)
            .responses()
            .getFirst()
            .errorCode()
        == Errors.NONE.code();
  }
}
