package io.quorumlog.broker;

import static io.quorumlog.broker.BrokerFixture.TOPIC;
import static io.quorumlog.broker.TestRequests.createBatch;
import static io.quorumlog.broker.TestRequests.mutateBatch;
import static io.quorumlog.broker.TestRequests.readLog;
import static io.quorumlog.broker.TestRequests.readValues;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.RecordReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Batches whose compressed data has empty streams or blocks in the middle of a record. */
class ConcatenatedStreamsTest extends ProduceFixture {
  private static final List<String> VALUES = List.of("first", "second");
  private static final int SPLIT_INDEX = 8;
  private static final int LZ4_HEADER_BYTES = 7;

  @ParameterizedTest
  @CsvSource({"gzip,0", "gzip,100", "snappy,0", "snappy,100", "zstd,30000"})
  void acceptsStreamsThatJavaConsumerReads(String codec, int emptyStreamCount) throws IOException {
    var batch = createSplitBatch(codec, compressBytes(codec, new byte[0]), emptyStreamCount);

    assertThat(produceBatch(TOPIC, batch)).isEqualTo(Errors.NONE);
    assertThat(readValues(readLog(broker.getReplica(0)))).isEqualTo(VALUES);
  }

  @ParameterizedTest
  @CsvSource({"gzip,101", "gzip,45000", "snappy,101", "snappy,45000"})
  void refusesTooManyConsecutiveEmptyStreams(String codec, int emptyStreamCount)
      throws IOException {
    var batch = createSplitBatch(codec, compressBytes(codec, new byte[0]), emptyStreamCount);

    assertThat(produceBatch(TOPIC, batch)).isEqualTo(Errors.INVALID_RECORD);
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "snappy", "zstd"})
  void readsStoredBatchWithAnyEmptyStreamCount(String codec) throws IOException {
    var batch = createSplitBatch(codec, compressBytes(codec, new byte[0]), 500_000);

    assertThat(readOffsets(batch)).containsExactly(0L, 1L);
  }

  /** The single-byte read of snappy-java, which older Java consumers use, recurses for each. */
  @ParameterizedTest
  @CsvSource({"100,NONE", "101,INVALID_RECORD", "150000,INVALID_RECORD"})
  void limitsButReadsEmptySnappyBlocks(int blockCount, Errors expected) throws IOException {
    var batch = createSplitBatch("snappy", HexFormat.of().parseHex("0000000100"), blockCount);

    assertThat(produceBatch(TOPIC, batch)).isEqualTo(expected);
    assertThat(readOffsets(batch)).containsExactly(0L, 1L);
  }

  /** The Java consumer takes an empty block for the end of the data. */
  @ParameterizedTest
  @ValueSource(ints = {1, 150_000})
  void refusesButReadsEmptyLz4BlocksBeforeRecords(int blockCount) throws IOException {
    byte[] emptyBlocks = HexFormat.of().parseHex("0100000000".repeat(blockCount));
    int blockIndex = BatchHeader.SIZE_BYTES + LZ4_HEADER_BYTES;
    var batch =
        mutateBatch(
            createBatch("lz4", VALUES),
            bytes -> {
              byte[] blocks =
                  ByteBufUtil.getBytes(bytes, blockIndex, bytes.writerIndex() - blockIndex);
              bytes.writerIndex(blockIndex).writeBytes(emptyBlocks).writeBytes(blocks);
            });

    assertThat(produceBatch(TOPIC, batch)).isEqualTo(Errors.INVALID_RECORD);
    assertThatThrownBy(() -> readValues(batch))
        .isInstanceOfAny(InvalidRecordException.class, IllegalArgumentException.class);
    assertThat(readOffsets(batch)).containsExactly(0L, 1L);
  }

  /** Compresses the records as two streams with {@code fillerCount} fillers between them. */
  private MemoryRecords createSplitBatch(String codec, byte[] filler, int fillerCount)
      throws IOException {
    MemoryRecords uncompressed = createBatch("none", VALUES);
    byte[] records =
        ByteBufUtil.getBytes(
            Unpooled.wrappedBuffer(uncompressed.buffer()).skipBytes(BatchHeader.SIZE_BYTES));
    byte[] firstStream = compressBytes(codec, Arrays.copyOf(records, SPLIT_INDEX));
    byte[] lastStream =
        compressBytes(codec, Arrays.copyOfRange(records, SPLIT_INDEX, records.length));
    return mutateBatch(
        uncompressed,
        bytes -> {
          bytes.setShort(BatchHeader.ATTRIBUTES, CompressionType.forName(codec).id);
          bytes.writerIndex(BatchHeader.SIZE_BYTES).writeBytes(firstStream);
          for (int index = 0; index < fillerCount; index++) {
            bytes.writeBytes(filler);
          }
          bytes.writeBytes(lastStream);
        });
  }

  private static byte[] compressBytes(String codec, byte[] data) throws IOException {
    var output = new ByteBufferOutputStream(64);
    try (var compressor =
        Compression.of(codec).build().wrapForOutput(output, RecordBatch.MAGIC_VALUE_V2)) {
      compressor.write(data);
    }
    return ByteBufUtil.getBytes(Unpooled.wrappedBuffer(output.buffer().flip()));
  }

  private static List<Long> readOffsets(MemoryRecords batch) throws IOException {
    List<Long> offsets = new ArrayList<>();
    try (var records = new RecordReader(Unpooled.wrappedBuffer(batch.buffer()))) {
      while (records.readNextRecord()) {
        offsets.add(records.getOffset());
      }
    }
    return offsets;
  }
}
