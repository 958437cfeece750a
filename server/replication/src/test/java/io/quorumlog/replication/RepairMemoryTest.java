package io.quorumlog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.PartitionId;
import io.quorumlog.runtime.MemoryBudget;
import io.quorumlog.runtime.Service;
import io.quorumlog.simulated.SimulatedDisk;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The bytes that a repair or a rebuild of many partitions has in flight. */
class RepairMemoryTest {
  private static final int PARTITION_COUNT = 30;

  private final TestCluster cluster =
      new TestCluster(
          1,
          2,
          Map.of(
              "log.wal.file.bytes",
              "4194304",
              "log.cache.retention.ms",
              "0",
              "log.checkpoint.interval.ms",
              "500"));
  private final List<PartitionId> partitionIds =
      cluster.createTopic(Collections.nCopies(PARTITION_COUNT, new int[] {1, 2}));

  /**
   * The round trip exceeds the monitor interval of 50 ms, so the leader reviews its ISR between the
   * follower's position and its first acknowledgement, whatever the monitor's phase. Otherwise the
   * follower could join first, and take over without an election.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 10, 20, 30, 40})
  void requestsFewRangesAtOnce(int restartDelayMillis) {
    for (PartitionId partitionId : partitionIds) {
      var batch = TestBatches.createBatch(1, -1, -1, 1, 700_000);
      assertThat(cluster.startAppend(1, partitionId, batch).waitForResult().error())
          .isEqualTo(Errors.NONE);
    }
    cluster.runMillis(3000);
    cluster.crashAndFence(2);
    SimulatedDisk disk = cluster.getMachine(1).getDisk();
    disk.listPaths().stream()
        .filter(path -> path.contains("segment"))
        .forEach(path -> disk.truncateFile(path, 100));
    partitionIds.forEach(partitionId -> assertThat(cluster.readBatches(1, partitionId)).isEmpty());

    Map<Long, Integer> bytesByInterval = measureLinkTraffic(Duration.ofMillis(30));
    cluster.runMillis(restartDelayMillis);
    cluster.restartBroker(2);
    cluster.runMillis(10_000);

    assertThat(cluster.getEventCount("range_repair_completed")).isEqualTo(PARTITION_COUNT);
    assertThat(Collections.max(bytesByInterval.values())).isLessThan(4 << 20);
    for (PartitionId partitionId : partitionIds) {
      // The damaged leader has resigned, and this cluster's controller holds no elections.
      assertThat(cluster.controller.getState(partitionId).isrMask()).isZero();
      cluster.controller.changePartition(partitionId, 1, 1);
      cluster.assertReplicasHold(partitionId, 1);
    }
  }

  @Test
  void sendsProducersOnlyAsFastAsTheFollowerCheckpointsThem() {
    int producerCount = 2000;
    for (PartitionId partitionId : partitionIds) {
      for (int producerId = 1; producerId < producerCount; producerId++) {
        cluster.startAppend(1, partitionId, TestBatches.createBatch(1, producerId, 0, 1, 0));
      }
      cluster.appendValues(partitionId, 1);
      Errors error =
          cluster
              .<Errors>callReplica(
                  1,
                  partitionId,
                  (replica, pending) ->
                      replica.deleteRecordsBefore(producerCount, pending::complete))
              .waitForResult();
      assertThat(error).isEqualTo(Errors.NONE);
    }
    cluster.crashAndFence(2);
    cluster.getMachine(2).getDisk().wipe();
    cluster.getMachine(2).setMemoryBudget(new MemoryBudget(32 << 20, 32 << 20));

    Map<Long, Integer> bytesByInterval = measureLinkTraffic(Duration.ofMillis(10));
    cluster.restartBroker(2);
    cluster.simulator.waitUntil("the rebuild starts", () -> cluster.getEventCount("log_reset") > 0);
    cluster.getMachine(2).getDisk().setStalled(true);
    cluster.runMillis(1000);

    // The headers of all partitions have 3.6 MB.
    assertThat(bytesByInterval.values().stream().mapToInt(Integer::intValue).sum())
        .isLessThan(1 << 20);
    cluster.getMachine(2).getDisk().setStalled(false);
    partitionIds.forEach(partitionId -> cluster.waitForIsr(partitionId, 1, 2));
  }

  /** Returns the bytes that the link will carry in each interval of half a round trip. */
  private Map<Long, Integer> measureLinkTraffic(Duration networkDelay) {
    Map<Long, Integer> bytesByInterval = new HashMap<>();
    cluster.simulator.getNetwork().setDelay(networkDelay, networkDelay);
    cluster
        .simulator
        .getNetwork()
        .addSendListener(
            (service, frame) -> {
              if (service == Service.REPLICATION) {
                bytesByInterval.merge(
                    cluster.simulator.getNanos() / networkDelay.toNanos(),
                    frame.length,
                    Integer::sum);
              }
            });
    return bytesByInterval;
  }
}
