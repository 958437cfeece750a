package io.quorumlog.broker.produce;

import io.netty.buffer.Unpooled;
import io.quorumlog.metadata.TopicCompression;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.Decompression;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Converts a valid batch to its topic's {@code compression.type}. The records' bytes and the
 * producer fields stay the same, so a retry is still recognized. Each thread needs its own
 * instance.
 */
final class Recompressor {
  private static final int CHUNK_BYTES = 16 << 10;

  private final BufferSupplier decompressionBuffers = BufferSupplier.create();
  private final byte[] chunk = new byte[CHUNK_BYTES];

  static boolean isNeeded(ByteBuffer batch, @Nullable TopicCompression target) {
    return target != null && getCodec(target).id != BatchValidator.getCompressionId(batch);
  }

  /** Returns the converted batch, or null if it has more than {@code maxBytes}. */
  @Nullable ByteBuffer convertBatch(
      ByteBuffer batch, TopicCompression target, int maxBytes, CodecMemory memory)
      throws IOException {
    var output = new ByteBufferOutputStream(batch.limit());
    output.write(batch.slice(0, BatchHeader.SIZE_BYTES));
    try (InputStream records =
            Decompression.LENIENT.openStream(
                CompressionType.forId(BatchValidator.getCompressionId(batch)),
                batch.slice(BatchHeader.SIZE_BYTES, batch.limit() - BatchHeader.SIZE_BYTES),
                decompressionBuffers);
        OutputStream compressor =
            createCompression(target, memory).wrapForOutput(output, RecordBatch.MAGIC_VALUE_V2)) {
      int length;
      do {
        length = records.readNBytes(chunk, 0, CHUNK_BYTES);
        compressor.write(chunk, 0, length);
      } while (length == CHUNK_BYTES && output.position() <= maxBytes);
    }
    ByteBuffer converted = output.buffer().flip();
    if (converted.limit() > maxBytes) {
      return null;
    }
    // A valid batch has no attribute other than its codec and the transactional flag.
    converted
        .putShort(
            BatchHeader.ATTRIBUTES,
            (short)
                (getCodec(target).id
                    | (batch.getShort(BatchHeader.ATTRIBUTES) & BatchHeader.TRANSACTIONAL_FLAG)))
        .putInt(BatchHeader.LENGTH, converted.limit() - BatchHeader.LEADER_EPOCH);
    return converted.putInt(
        BatchHeader.CRC, BatchHeader.computeChecksum(Unpooled.wrappedBuffer(converted), 0));
  }

  private static CompressionType getCodec(TopicCompression target) {
    return CompressionType.forName(target.codecName());
  }

  private static Compression createCompression(TopicCompression target, CodecMemory memory) {
    return switch (getCodec(target)) {
      case NONE, SNAPPY -> Compression.of(getCodec(target)).build();
      // Release 0.1.0 accepted level 0, which Kafka's codec refuses.
      case GZIP -> Compression.gzip().level(target.level() == 0 ? 1 : target.level()).build();
      case LZ4 -> Compression.lz4().level(target.level()).build();
      case ZSTD -> Compression.zstd().level(memory.limitZstdLevel(target.level())).build();
    };
  }
}
