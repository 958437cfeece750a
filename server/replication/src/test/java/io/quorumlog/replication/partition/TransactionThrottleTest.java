package io.quorumlog.replication.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.storage.LogStore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransactionThrottleTest {
  private static final int PARTITIONS_AT_FULL_LOAD = 10_000;
  private static final int STEP_MILLIS = 250;
  private static final int DEFAULT_TRANSACTION_TIMEOUT_MILLIS = 60_000;

  /**
   * All producers start together, and run one transaction after another. In each step, each asks
   * for a tenth of its partitions.
   */
  @ParameterizedTest
  @CsvSource({"50, 300", "500, 100", "2000, 20", "10, 4000"})
  void everyTransactionEndsWithinItsTimeoutDuringOverload(int producerCount, int partitionCount) {
    var throttle = new TransactionThrottle();
    int[] openCounts = new int[producerCount];
    int[] transactionNumbers = new int[producerCount];
    int[] startMillis = new int[producerCount];
    int totalOpenCount = 0;
    for (int nowMillis = 0;
        nowMillis < 3 * DEFAULT_TRANSACTION_TIMEOUT_MILLIS;
        nowMillis += STEP_MILLIS) {
      for (int producerId = 0; producerId < producerCount; producerId++) {
        if (openCounts[producerId] == partitionCount) {
          throttle.removeTransaction(producerId, transactionNumbers[producerId]++);
          totalOpenCount -= partitionCount;
          openCounts[producerId] = 0;
          startMillis[producerId] = nowMillis;
        }
        assertThat(nowMillis - startMillis[producerId])
            .isLessThan(DEFAULT_TRANSACTION_TIMEOUT_MILLIS);
        int targetCount = Math.min(partitionCount, openCounts[producerId] + partitionCount / 10);
        while (openCounts[producerId] < targetCount
            && throttle.admitTransaction(
                producerId,
                transactionNumbers[producerId],
                100 * totalOpenCount / PARTITIONS_AT_FULL_LOAD,
                TimeUnit.MILLISECONDS.toNanos(nowMillis),
                nowMillis)) {
          openCounts[producerId]++;
          totalOpenCount++;
        }
      }
      assertThat(100 * totalOpenCount / PARTITIONS_AT_FULL_LOAD)
          .isLessThan(LogStore.MAX_TRANSACTION_LOAD_PERCENT);
    }
  }
}
