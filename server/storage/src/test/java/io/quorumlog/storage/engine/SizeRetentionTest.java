package io.quorumlog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.TestBatch;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The start offset that {@code retention.bytes} permits, for every limit up to the log's size. */
class SizeRetentionTest {
  private final StoreHarness harness = new StoreHarness(1);

  /** Each batch has one record. The log ends with 5 batches in the WAL, and 3 uncommitted ones. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5})
  void keepsAtLeastTheLimitOfCommittedBytes(int checkpointCount) {
    harness.startStore();
    PartitionLog log = harness.openLog(0);
    List<TestBatch> committed = new ArrayList<>();
    for (int index = 0; index < checkpointCount; index++) {
      committed.addAll(harness.appendCheckpointed(0, 4, 100 + 70 * index));
    }
    int checkpointedCount = committed.size();
    committed.addAll(harness.appendSynced(0, 5, 50));
    log.advanceHighWatermark(committed.size());
    harness.appendSynced(0, 3, 200);

    long retentionBytes = 0;
    for (int offset = committed.size(); offset >= 0; offset--) {
      long suffixBytes =
          TestBatch.encodeAll(committed.subList(offset, committed.size())).readableBytes();
      // A segment's batches are removed only in whole extents.
      long minOffset = offset >= checkpointedCount ? offset : 0;
      for (; retentionBytes <= suffixBytes; retentionBytes++) {
        assertThat(log.findOffsetRetainingBytes(retentionBytes))
            .as("retentionBytes=%d", retentionBytes)
            .isBetween(minOffset, (long) offset);
      }
    }
    assertThat(log.findOffsetRetainingBytes(retentionBytes)).isZero();
  }
}
