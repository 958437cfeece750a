package io.quorumlog.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import io.quorumlog.runtime.MemoryBudget;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.CompactionPolicy;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.ZstdFraming;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.compress.Lz4BlockOutputStream;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Batches whose records compress only with other codec parameters than the default ones. */
class CompactionExpansionTest {
  /** The limit of a batch that compaction encodes is an eighth of this. */
  private static final int HEAP_BYTES = 16 << 20;

  private static final int LZ4_BLOCK_SIZE_ID_OF_4_MIB = 7;

  private final StoreHarness harness = new StoreHarness(1);
  private PartitionLog log;

  @BeforeEach
  void startStore() {
    harness.machine.setMemoryBudget(new MemoryBudget(HEAP_BYTES, 1L << 30));
    harness.setValue(StorageSettings.WAL_FILE_BYTES, 4 << 20);
    harness.setValue(StorageSettings.CACHE_BYTES, 4 << 20);
    harness.setValue(StorageSettings.CHECKPOINT_BYTES, 32 << 20);
    harness.startStore();
    log = harness.openLog(0);
  }

  @Test
  void compactsZstdBatchWithLongWindow() {
    SimpleRecord[] records = createRecords(12, 400_000, 2_200_000);

    compactBatch(encodeBatch(Compression.zstd().level(12).build(), records));

    assertLogHoldsRecordsFrom(1, records);
  }

  /** A broker with {@code HEAP_BYTES} can copy the result. */
  @Test
  void expandsNeitherBatchNorWindowWithLargeHeap() {
    harness.machine.setMemoryBudget(new MemoryBudget(1 << 30, 1L << 30));
    SimpleRecord[] records = createRecords(12, 400_000, 2_200_000);

    compactBatch(encodeBatch(Compression.zstd().level(12).build(), records));

    assertLogHoldsRecordsFrom(1, records);
    ByteBuf frames = Objects.requireNonNull(harness.readAll(log)).skipBytes(BatchHeader.SIZE_BYTES);
    assertThat(ZstdFraming.fitsWindow(frames.nioBuffer(), ZstdFraming.STANDARD_WINDOW_BYTES))
        .isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "each attempt fills the scratch file before it finds that the records do not fit",
      withExceptions = AssertionError.class)
  void writesNoScratchFileAgainWhileFreeSpaceIsUnchanged() {
    harness.disk.setCapacityBytes(
        harness.settings.get(StorageSettings.MIN_FREE_BYTES) + (64L << 20));
    compactBatchWithWindowAboveLimit();
    long writtenBytes = harness.disk.getTotalWrittenBytes();

    runCompaction();

    assertThat(harness.disk.getTotalWrittenBytes() - writtenBytes).isLessThan(HEAP_BYTES / 8);
  }

  @Test
  void compactsLz4BatchWithLargeBlocks() throws IOException {
    SimpleRecord[] records = createRecords(100, 60_000, 60_000);
    ByteBuf plain = encodeBatch(Compression.NONE, records);
    ByteBuf batch = Unpooled.buffer().writeBytes(plain, BatchHeader.SIZE_BYTES);
    try (OutputStream output =
        new Lz4BlockOutputStream(
            new ByteBufOutputStream(batch),
            LZ4_BLOCK_SIZE_ID_OF_4_MIB,
            CompressionType.LZ4.maxLevel(),
            false,
            false)) {
      plain.readBytes(output, plain.readableBytes());
    }

    compactBatch(finishBatch(batch, CompressionType.LZ4));

    assertLogHoldsRecordsFrom(1, records);
  }

  @Test
  void keepsBatchThatNoEncodingFitsUntilTheHeapIsLarger() {
    // The 36 MB of retained records do not fit the disk either.
    harness.disk.setCapacityBytes(
        harness.settings.get(StorageSettings.MIN_FREE_BYTES) + (64L << 20));
    SimpleRecord[] records = compactBatchWithWindowAboveLimit();
    assertLogHoldsRecordsFrom(0, records);

    harness.machine.setMemoryBudget(new MemoryBudget(128 << 20, 1L << 30));
    runCompaction();
    assertThat(readRecords()).hasSize(records.length - 1);
  }

  @Test
  void compactsBatchThatABrokerWithMoreMemoryAccepted() {
    assertLogHoldsRecordsFrom(1, compactBatchWithWindowAboveLimit());
    assertThat(harness.sumFileBytes("segment")).isLessThan(HEAP_BYTES / 8);
  }

  private SimpleRecord[] compactBatchWithWindowAboveLimit() {
    SimpleRecord[] records = createRecords(5, 700_000, 9_000_000);
    compactBatch(encodeBatch(Compression.zstd().level(20).build(), records));
    return records;
  }

  /** All records have the same value, and the second supersedes the first. */
  private static SimpleRecord[] createRecords(int recordCount, int randomBytes, int valueBytes) {
    byte[] prefix = new byte[randomBytes];
    new Random(1).nextBytes(prefix);
    byte[] value = Arrays.copyOf(prefix, valueBytes);
    return IntStream.range(0, recordCount)
        .mapToObj(index -> new SimpleRecord(1, new byte[] {(byte) Math.max(1, index)}, value))
        .toArray(SimpleRecord[]::new);
  }

  private static ByteBuf encodeBatch(Compression compression, SimpleRecord[] records) {
    return Unpooled.wrappedBuffer(MemoryRecords.withRecords(0, compression, 0, records).buffer());
  }

  private static ByteBuf finishBatch(ByteBuf batch, CompressionType codec) {
    batch.setShort(BatchHeader.ATTRIBUTES, codec.id);
    batch.setInt(BatchHeader.LENGTH, batch.writerIndex() - BatchHeader.LEADER_EPOCH);
    return batch.setInt(BatchHeader.CRC, BatchHeader.computeChecksum(batch, 0));
  }

  private void compactBatch(ByteBuf batch) {
    assertThat(batch.readableBytes()).isLessThan(1 << 20);
    log.appendBatches(batch);
    harness.syncStore();
    log.advanceHighWatermark(log.getEndOffset());
    harness.waitForCheckpoint();
    runCompaction();
  }

  private void runCompaction() {
    log.requestCompaction(new CompactionPolicy(1, Long.MAX_VALUE, Long.MIN_VALUE, 1, 0));
    harness.waitForCheckpoint();
  }

  private void assertLogHoldsRecordsFrom(int firstIndex, SimpleRecord[] records) {
    assertThat(log.getSizeBytes()).isLessThanOrEqualTo(HEAP_BYTES / 8);
    assertThat(readRecords()).isEqualTo(List.of(records).subList(firstIndex, records.length));
  }

  private List<SimpleRecord> readRecords() {
    List<SimpleRecord> records = new ArrayList<>();
    MemoryRecords.readableRecords(Objects.requireNonNull(harness.readAll(log)).nioBuffer())
        .records()
        .forEach(stored -> records.add(new SimpleRecord(stored)));
    return records;
  }
}
