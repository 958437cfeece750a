package io.quorumlog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.config.Settings;
import io.quorumlog.replication.tick.TickInterval;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TickIntervalTest {
  @ParameterizedTest
  @CsvSource({"0, 0", "1200, 0", "3000, 1000", "5000, 4000", "6500, 8000", "100000, 8000"})
  void growsInPowersOfTwoWithLoad(int appendsPerSecond, long expectedMicros) {
    var interval = new TickInterval(ReplicationConfig.parseSettings(new Settings(Map.of())), 0);

    for (long second = 1; second <= 10; second++) {
      for (int count = 0; count < appendsPerSecond; count++) {
        interval.countAppend();
      }
      interval.adaptToLoad(second * 1_000_000_000);
    }

    assertThat(interval.getNanos()).isEqualTo(expectedMicros * 1000);
  }
}
