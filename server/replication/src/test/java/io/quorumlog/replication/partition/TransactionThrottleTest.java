package io.quorumlog.replication.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.storage.LogStore;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransactionThrottleTest {
  private static final int PARTITIONS_AT_FULL_LOAD = 10_000;
  private static final int STEP_MILLIS = 250;
  private static final int DEFAULT_TRANSACTION_TIMEOUT_MILLIS = 60_000;

  /** All producers start together, and each asks for a tenth of its partitions in each step. */
  @ParameterizedTest
  @CsvSource({"50, 300", "500, 100", "2000, 20", "10, 4000"})
  void everyTransactionOfABurstEndsWithinItsTimeout(int producerCount, int partitionCount) {
    var throttle = new TransactionThrottle();
    int[] openCounts = new int[producerCount];
    int totalOpenCount = 0;
    for (int nowMillis = 0; nowMillis < DEFAULT_TRANSACTION_TIMEOUT_MILLIS; nowMillis += STEP_MILLIS) {
      for (int producerId = 0; producerId < producerCount; producerId++) {
        if (openCounts[producerId] == partitionCount) {
          totalOpenCount -= partitionCount;
          openCounts[producerId] = -1;
        }
        for (int count = 0;
            count < partitionCount / 10
                && openCounts[producerId] >= 0
                && openCounts[producerId] < partitionCount;
            count++) {
          int loadPercent = 100 * totalOpenCount / PARTITIONS_AT_FULL_LOAD;
          assertThat(loadPercent).isLessThanOrEqualTo(LogStore.MAX_TRANSACTION_LOAD_PERCENT);
          if (throttle.admitTransaction(producerId, 1, loadPercent, TimeUnit.MILLISECONDS.toNanos(nowMillis))) {
            openCounts[producerId]++;
            totalOpenCount++;
          }
        }
      }
    }

    assertThat(Arrays.stream(openCounts).filter(count -> count >= 0).count()).as("unfinished transactions").isZero();
  }
}
