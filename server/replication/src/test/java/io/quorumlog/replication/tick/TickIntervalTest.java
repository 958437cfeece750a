package io.quorumlog.replication.tick;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.config.Settings;
import io.quorumlog.replication.ReplicationConfig;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TickIntervalTest {
  @ParameterizedTest
  @CsvSource({
    "0, 2, 0",
    "1200, 8, 0",
    "3000, 2, 1000",
    "5000, 2, 4000",
    "6500, 2, 8000",
    "100000, 2, 8000",
    "5000, 4, 8000",
    "100000, 3, 16000"
  })
  void growsInPowersOfTwoWithLoadAndPeerCount(
      int appendsPerSecond, int peerCount, long expectedMicros) {
    var interval = new TickInterval(ReplicationConfig.parseSettings(new Settings(Map.of())), 0);

    for (long second = 1; second <= 10; second++) {
      for (int count = 0; count < appendsPerSecond; count++) {
        interval.countAppend();
      }
      interval.adaptToLoad(second * 1_000_000_000, peerCount);
    }

    assertThat(interval.getNanos()).isEqualTo(expectedMicros * 1000);
  }

  @ParameterizedTest
  @CsvSource({
    "100000, 4, 4, 16",
    "100000, 7, 7, 16",
    "100000, 9, 9, 32",
    "100000, 9, 6, 32",
    "100000, 9, 5, 16",
    "100000, 30, 30, 32",
    "100000, 40, 25, 64",
    "100000, 500, 500, 64",
    "3000, 500, 500, 8",
    "1000, 500, 500, 0"
  })
  void stretchesWithAckLatencyAndShrinksWithHysteresis(
      int appendsPerSecond, long firstLatencyMillis, long lastLatencyMillis, long expectedMillis) {
    var interval = new TickInterval(ReplicationConfig.parseSettings(new Settings(Map.of())), 0);

    for (long second = 1; second <= 100; second++) {
      for (int count = 0; count < appendsPerSecond; count++) {
        interval.countAppend();
      }
      interval.recordAckLatency(
          1_000_000 * (second <= 50 ? firstLatencyMillis : lastLatencyMillis));
      interval.adaptToLoad(second * 1_000_000_000, 4);
    }

    assertThat(interval.getNanos()).isEqualTo(expectedMillis * 1_000_000);
  }
}
