package io.quorumlog.bench.cluster;

import io.quorumlog.common.Endpoint;
import io.quorumlog.launcher.BrokerConnection;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.common.message.DescribeQuorumResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to any broker. It stays with one broker until a request fails, so that successive
 * answers do not go back in time. Not thread-safe.
 */
public final class ClusterClient implements Closeable {
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(500);
  private static final Duration LONG_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_SHORT_TOPIC_COUNT = 100;
  private static final int MAX_ATTEMPT_COUNT = 30;
  private static final Duration RETRY_BACKOFF = Duration.ofMillis(10);

  private interface Request<T> {
    T sendTo(BrokerConnection connection) throws IOException;
  }

  private final List<BrokerConnection> connections;
  private int brokerIndex;

  public ClusterClient(String bootstrapServers) {
    this(Arrays.stream(bootstrapServers.split(",", -1)).map(Endpoint::parse).toList());
  }

  public ClusterClient(List<Endpoint> brokers) {
    connections =
        brokers.stream().map(endpoint -> new BrokerConnection(endpoint, SHORT_TIMEOUT)).toList();
    brokerIndex = ThreadLocalRandom.current().nextInt(connections.size());
  }

  /** Returns the metadata of {@code topicNames}, or of all topics for null. */
  public MetadataResponseData fetchMetadata(@Nullable List<String> topicNames) throws IOException {
    return sendRequest(
        topicNames != null && topicNames.size() <= MAX_SHORT_TOPIC_COUNT
            ? SHORT_TIMEOUT
            : LONG_TIMEOUT,
        connection -> connection.fetchMetadata(topicNames));
  }

  public DescribeQuorumResponseData.PartitionData describeQuorum() throws IOException {
    return sendRequest(SHORT_TIMEOUT, BrokerConnection::describeQuorum);
  }

  public InitProducerIdResponseData initProducerId() throws IOException {
    return sendRequest(
        LONG_TIMEOUT,
        connection -> {
          var response =
              connection.sendRequest(
                  new InitProducerIdRequestData().setTransactionalId(null),
                  4,
                  InitProducerIdResponseData.class);
          if (response.errorCode() != Errors.NONE.code()) {
            throw new IOException("InitProducerId failed: " + Errors.forCode(response.errorCode()));
          }
          return response;
        });
  }

  @Override
  public void close() throws IOException {
    for (BrokerConnection connection : connections) {
      connection.close();
    }
  }

  private <T> T sendRequest(Duration timeout, Request<T> request) throws IOException {
    for (int attemptCount = 1; ; attemptCount++) {
      BrokerConnection connection = connections.get(brokerIndex);
      try {
        connection.connect().setSoTimeout(Math.toIntExact(timeout.toMillis()));
        return request.sendTo(connection);
      } catch (IOException e) {
        connection.close();
        brokerIndex = (brokerIndex + 1) % connections.size();
        if (attemptCount == MAX_ATTEMPT_COUNT) {
          throw e;
        }
        LockSupport.parkNanos(RETRY_BACKOFF.toNanos());
      }
    }
  }
}
