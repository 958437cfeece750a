package io.quorumlog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.ReadableLog.TimestampSearch;
import io.quorumlog.storage.TestBatch;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MaxTimestampTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ignoresDeletedRecordOfFirstBatchInCopiedLog(boolean isCheckpointed) {
    StoreHarness harness = new StoreHarness(1);
    harness.startStore();
    PartitionLog log = harness.openLog(0);
    log.resetTo(1);
    log.appendBatches(new TestBatch(0, 0, -1, (short) -1, -1, List.of(90L, 10L, 30L), 1).encode());
    log.advanceHighWatermark(3);
    if (isCheckpointed) {
      harness.waitForCheckpoint();
    }

    assertThat(harness.<TimestampSearch>waitForResult(log::findMaxTimestamp))
        .isEqualTo(new TimestampSearch.Found(2, 30, 0));
  }
}
