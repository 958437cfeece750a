package io.quorumlog.verify.load;

import io.quorumlog.common.Endpoint;
import io.quorumlog.launcher.BrokerConnection;
import io.quorumlog.verify.history.Event;
import io.quorumlog.verify.history.History;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.protocol.Errors;

/**
 * What the clients of one run share: the history, the test topic, and the threads that they run on.
 */
final class LoadContext {
  static final int PARTITION_COUNT = 8;

  /**
   * Longer than most faults, so that a client sees what a paused broker answers when it resumes.
   */
  static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(8);

  final ClientThreads threads = new ClientThreads();
  final History history;
  final String bootstrapServers;
  final SortedMap<Integer, Endpoint> brokers;

  /** The test topic, and the prefix of every other topic and group of this run. */
  final String topic;

  private final AtomicInteger writerCount = new AtomicInteger();

  LoadContext(
      History history,
      String bootstrapServers,
      SortedMap<Integer, Endpoint> brokers,
      String topic) {
    this.history = history;
    this.bootstrapServers = bootstrapServers;
    this.brokers = brokers;
    this.topic = topic;
  }

  /** Returns a source of values that no other writer uses. */
  AtomicLong createValueSource() {
    return new AtomicLong((long) writerCount.incrementAndGet() << Integer.SIZE);
  }

  BrokerConnection createConnection(int brokerId) {
    return new BrokerConnection(Objects.requireNonNull(brokers.get(brokerId)), REQUEST_TIMEOUT);
  }

  /**
   * Returns a stock client's configuration, with timeouts short enough to leave a silent broker
   * within a fault.
   */
  Map<String, Object> createClientConfig(Map<String, Object> overrides) {
    Map<String, Object> config =
        new HashMap<>(
            Map.of(
                "bootstrap.servers",
                bootstrapServers,
                "request.timeout.ms",
                1500,
                "socket.connection.setup.timeout.ms",
                1000,
                "socket.connection.setup.timeout.max.ms",
                1000));
    config.putAll(overrides);
    return config;
  }

  static Event.Outcome classifyError(short errorCode) {
    return errorCode == Errors.NONE.code() ? Event.Outcome.ACKNOWLEDGED : Event.Outcome.REFUSED;
  }
}
