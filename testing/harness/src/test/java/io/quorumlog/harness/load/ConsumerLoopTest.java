package io.quorumlog.harness.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.junit.jupiter.api.Test;

class ConsumerLoopTest {
  private final Violations violations = new Violations();
  private final MockConsumer<byte[], ByteBuffer> consumer = new MockConsumer<>("earliest");

  @Test
  void reportsIdleTimeout() throws InterruptedException {
    var loop = new ConsumerLoop("reader", consumer, Duration.ZERO, _ -> true, violations);
    loop.startWithIdleTimeout(Duration.ofMillis(20));
    loop.waitUntilStopped();

    assertThat(violations.getDescriptions()).containsExactly("reader received no record for 20 ms");
    assertThat(consumer.closed()).isTrue();
  }

  @Test
  void reportsNoIdleTimeoutIfHandlerEndsLoop() throws InterruptedException {
    var loop = new ConsumerLoop("reader", consumer, Duration.ZERO, _ -> false, violations);
    loop.startWithIdleTimeout(Duration.ZERO);
    loop.waitUntilStopped();

    assertThat(violations.getDescriptions()).isEmpty();
  }
}
