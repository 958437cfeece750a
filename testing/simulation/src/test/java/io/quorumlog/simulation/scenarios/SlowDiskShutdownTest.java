package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulation.client.Acks;
import io.quorumlog.simulation.client.ProducerBatch;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A follower whose syncs take longer than the interval between writes shuts down. */
class SlowDiskShutdownTest {
  private static final Duration SYNC_LATENCY = Duration.ofMillis(30);
  private static final int WRITE_INTERVAL_MILLIS = 20;
  private static final int SHUTDOWN_TIMEOUT_MILLIS = 60_000;

  private final Scenario scenario =
      new Scenario(
          Scenario.createBuilder()
              .voterCount(3)
              .brokerCount(3)
              .setting("log.wal.file.bytes", 4 << 20)
              .setting("log.checkpoint.bytes", 4 << 20));

  @Test
  void exitsAfterWritesHaveEnded() {
    startShutdownUnderLoad();

    scenario.runForMillis(2000);

    assertThat(scenario.getMachine(3).isRunning()).isFalse();
  }

  @Test
  void exitsWhileWritesContinue() {
    startShutdownUnderLoad();

    produceForMillis(SHUTDOWN_TIMEOUT_MILLIS);

    assertThat(scenario.getMachine(3).isRunning()).isFalse();
  }

  private void startShutdownUnderLoad() {
    scenario.getDisk(3).setSyncLatency(SYNC_LATENCY, SYNC_LATENCY);
    produceForMillis(1000);
    scenario.cluster.getBroker(3).shutDown();
  }

  private void produceForMillis(int durationMillis) {
    for (int count = 0; count < durationMillis / WRITE_INTERVAL_MILLIS; count++) {
      List<String> values = List.of("value-" + scenario.simulator.getNanos());
      scenario.startProduce(
          1, new ProducerBatch(scenario.partition, values, 0, Acks.ALL, null), false);
      scenario.runForMillis(WRITE_INTERVAL_MILLIS);
    }
  }
}
