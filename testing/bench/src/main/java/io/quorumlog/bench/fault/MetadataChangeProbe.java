package io.quorumlog.bench.fault;

import io.quorumlog.common.Endpoint;
import io.quorumlog.launcher.BrokerConnection;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.Errors;

/**
 * Times the first acknowledged change of a topic's configuration. Attempts overlap and rotate over
 * the brokers, so one that waits for a timeout hides nothing.
 */
final class MetadataChangeProbe extends Probe {
  private static final long MIN_ATTEMPT_INTERVAL_NANOS = 5_000_000;
  private static final int ELAPSED_TIME_PER_INTERVAL = 20;
  private static final byte TOPIC_RESOURCE_TYPE = 2;

  MetadataChangeProbe(List<Endpoint> brokers, String topicName) {
    addTask(
        () -> {
          long startNanos = System.nanoTime();
          for (int brokerIndex = ThreadLocalRandom.current().nextInt(brokers.size());
              !recoveryNanos.isDone();
              brokerIndex++) {
            Endpoint endpoint = brokers.get(brokerIndex % brokers.size());
            addTask(() -> changeConfiguration(endpoint, topicName));
            Thread.sleep(
                Duration.ofNanos(
                    Math.max(
                        MIN_ATTEMPT_INTERVAL_NANOS,
                        (System.nanoTime() - startNanos) / ELAPSED_TIME_PER_INTERVAL)));
          }
        });
  }

  @Override
  String describeFailure() {
    return "no metadata change was acknowledged";
  }

  private void changeConfiguration(Endpoint endpoint, String topicName) throws IOException {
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
    var request = new IncrementalAlterConfigsRequestData();
    request.resources().add(resource);
    try (BrokerConnection connection = new BrokerConnection(endpoint, TIMEOUT)) {
      if (connection
              .sendRequest(request, 1, IncrementalAlterConfigsResponseData.class)
              .responses()
              .getFirst()
              .errorCode()
          == Errors.NONE.code()) {
        recoveryNanos.complete(System.nanoTime());
      }
    }
  }
}
