package io.quorumlog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.MetadataRecord;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** A follower whose copy of a busy log takes longer than the interval between two compactions. */
class CompactedCatchUpTest {
  private static final int KEY_COUNT = 200;

  private final TestCluster cluster =
      new TestCluster(
          4,
          3,
          Map.of(
              "log.cache.retention.ms", "0",
              "log.checkpoint.interval.ms", "100",
              "log.retention.check.interval.ms", "100",
              "replica.chunk.bytes", "512",
              "replica.window.bytes", "8192"));
  private final PartitionId partition = cluster.createPartition(1, 2, 3);
  private int recordCount;

  @Test
  void rejoinsAlthoughCompactionOvertakesTheCopy() {
    startSlowCopy();
    // The slow follower joins one replica.lag.time.max.ms after its copy.
    appendForMillis(20_000);

    assertThat(cluster.getIsr(partition)).containsExactly(1, 2, 3);
    assertThat(cluster.getEventCount("snapshot_requested")).isEqualTo(1);
    assertThat(getCompactedOffset()).isGreaterThan(recordCount - 2L * KEY_COUNT);
  }

  @Test
  void resumesCompactionWhenTheOvertakenFollowerFails() {
    startSlowCopy();
    while (cluster.getEventCount("snapshot_sent") < 2) {
      assertThat(recordCount).isLessThan(10_000);
      appendForMillis(10);
    }
    cluster.crashAndFence(3);
    appendForMillis(3_000);

    assertThat(getCompactedOffset()).isGreaterThan(recordCount - 2L * KEY_COUNT);
  }

  private void startSlowCopy() {
    cluster.controller.commitRecords(
        List.of(
            new MetadataRecord.SetTopicConfig(
                partition.topicId(),
                Map.of(
                    "min.insync.replicas", "2",
                    "cleanup.policy", "compact",
                    "min.cleanable.dirty.ratio", "0.01",
                    "segment.ms", "1"))));
    cluster.getBroker(1).session().enableControllerClock();
    cluster.crashAndFence(3);
    appendForMillis(3_000);
    assertThat(getCompactedOffset()).isPositive();
    cluster.getMachine(3).getDisk().setSyncLatency(Duration.ofMillis(60), Duration.ofMillis(60));
    cluster.restartBroker(3);
  }

  /** Appends a record every 5 ms. Every other one has the same key, so compaction leaves gaps. */
  private void appendForMillis(int durationMillis) {
    for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 5) {
      byte[] key = {(byte) (recordCount % 2 == 0 ? 0 : recordCount % KEY_COUNT)};
      var record =
          new SimpleRecord(cluster.getBroker(1).loop().getWallClockMillis(), key, new byte[50]);
      cluster.startAppend(
          1,
          partition,
          Unpooled.copiedBuffer(MemoryRecords.withRecords(Compression.NONE, record).buffer()));
      recordCount++;
      cluster.runMillis(5);
    }
  }

  private long getCompactedOffset() {
    return cluster.getBroker(1).store().openLog(partition).getCompactedOffset();
  }
}
