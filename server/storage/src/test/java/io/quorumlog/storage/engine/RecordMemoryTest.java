package io.quorumlog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.netty.buffer.Unpooled;
import io.quorumlog.storage.CompactionPolicy;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.ReadableLog.TimestampSearch;
import io.quorumlog.storage.StorageSettings;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The simulator runs workers on the test's thread, so its allocation covers a whole operation. */
class RecordMemoryTest {
  private static final int LARGE_FIELD_BYTES = 16 << 20;

  private final StoreHarness harness = new StoreHarness(1);
  private PartitionLog log;

  @BeforeEach
  void startStore() {
    harness.setValue(StorageSettings.WAL_FILE_BYTES, 1 << 20);
    harness.setValue(StorageSettings.CACHE_BYTES, 1 << 20);
    harness.setValue(StorageSettings.CHECKPOINT_BYTES, 32 << 20);
    harness.startStore();
    log = harness.openLog(0);
  }

  @Test
  void searchesTimestampWithoutAllocatingHeaders() {
    Header[] headers =
        Collections.nCopies(1_000_000, new RecordHeader("", null)).toArray(Header[]::new);
    appendCommitted(
        new SimpleRecord(5, new byte[1], new byte[1], headers), new SimpleRecord(7, new byte[1]));

    long allocatedBytes =
        measureAllocation(
            () ->
                assertThat(harness.findOffsetByTimestamp(log, 6))
                    .isEqualTo(new TimestampSearch.Found(1, 7, 0)));

    assertThat(allocatedBytes).isLessThan(LARGE_FIELD_BYTES);
  }

  @Test
  void compactsWithoutAllocatingKeysOrValues() {
    byte[] largeField = new byte[LARGE_FIELD_BYTES];
    byte[] similarKey = largeField.clone();
    similarKey[LARGE_FIELD_BYTES - 1] = 1;
    List<SimpleRecord> retained =
        List.of(
            new SimpleRecord(2, similarKey, largeField),
            new SimpleRecord(3, largeField, new byte[1]));
    appendCommitted(
        new SimpleRecord(1, largeField, largeField), retained.getFirst(), retained.getLast());
    harness.waitForCheckpoint();

    long allocatedBytes =
        measureAllocation(
            () -> {
              log.requestCompaction(new CompactionPolicy(1, Long.MAX_VALUE, Long.MIN_VALUE, 1, 0));
              harness.waitForCheckpoint();
            });

    List<Record> records = new ArrayList<>();
    MemoryRecords.readableRecords(Objects.requireNonNull(harness.readAll(log)).nioBuffer())
        .records()
        .forEach(records::add);
    assertThat(records).extracting(Record::offset).containsExactly(1L, 2L);
    assertThat(records.stream().map(SimpleRecord::new).toList()).isEqualTo(retained);
    assertThat(allocatedBytes).isLessThan(LARGE_FIELD_BYTES);
  }

  @Test
  void boundsMemoryOfWaitingTimestampSearches() {
    harness.appendSynced(0, 1, 200_000);
    log.advanceHighWatermark(1);
    int searchCount = 200;
    List<TimestampSearch> results = new ArrayList<>();

    long allocatedBytes =
        measureAllocation(
            () -> {
              for (int index = 0; index < searchCount; index++) {
                log.findOffsetByTimestamp(0, results::add);
              }
            });

    harness.simulator.waitUntil("all searches have ended", () -> results.size() == searchCount);
    assertThat(results).containsOnly(new TimestampSearch.Found(0, 0, 0));
    assertThat(allocatedBytes).isLessThan(4 << 20);
  }

  private void appendCommitted(SimpleRecord... records) {
    log.appendBatches(
        Unpooled.wrappedBuffer(
            MemoryRecords.withRecords(0, Compression.gzip().build(), 0, records).buffer()));
    harness.syncStore();
    log.advanceHighWatermark(log.getEndOffset());
  }

  private static long measureAllocation(Runnable operation) {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    operation.run();
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }
}
