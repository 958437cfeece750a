package io.quorumlog.bench.fault;

import io.quorumlog.bench.load.StockDriver;
import java.time.Duration;
import java.util.Collections;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;

/**
 * Times when no stock producer's metadata names a failed broker as the leader of a partition any
 * more.
 */
final class ReroutingProbe extends Probe {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  /**
   * One Metadata response covers all topics of a producer, so one {@code partition} stands for the
   * others.
   */
  ReroutingProbe(StockDriver driver, TopicPartition partition, Set<Integer> failedBrokerIds) {
    addTask(
        () -> {
          while (!Collections.disjoint(driver.listKnownLeaderIds(partition), failedBrokerIds)) {
            Thread.sleep(POLL_INTERVAL);
          }
          recoveryNanos.complete(System.nanoTime());
        });
  }

  @Override
  String describeFailure() {
    return "a stock producer still addressed a failed broker";
  }
}
