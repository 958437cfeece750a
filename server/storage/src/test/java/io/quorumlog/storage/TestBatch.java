package io.quorumlog.storage;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;

/** The description of a record batch, from which its bytes follow. */
public record TestBatch(
    long baseOffset,
    int leaderEpoch,
    long producerId,
    short producerEpoch,
    int baseSequence,
    List<Long> timestamps,
    int valueBytes) {
  /** Returns a batch with one record and no producer. */
  public static TestBatch createPlain(long baseOffset, int leaderEpoch, int valueBytes) {
    return new TestBatch(
        baseOffset, leaderEpoch, -1, (short) -1, -1, List.of(baseOffset), valueBytes);
  }

  public static ByteBuf encodeAll(List<TestBatch> batches) {
    ByteBuf output = Unpooled.buffer().writeZero(3).skipBytes(3);
    batches.forEach(batch -> output.writeBytes(batch.encode()));
    return output;
  }

  public long getEndOffset() {
    return baseOffset + timestamps.size();
  }

  public int getLastSequence() {
    return (baseSequence + timestamps.size() - 1) & Integer.MAX_VALUE;
  }

  public ByteBuf encode() {
    SplittableRandom random =
        new SplittableRandom(31 * baseOffset + timestamps.hashCode() + leaderEpoch);
    ByteBuffer buffer = ByteBuffer.allocate(100 + timestamps.size() * (valueBytes + 30));
    try (var builder =
        MemoryRecords.builder(
            buffer,
            RecordBatch.MAGIC_VALUE_V2,
            Compression.NONE,
            TimestampType.CREATE_TIME,
            baseOffset,
            RecordBatch.NO_TIMESTAMP,
            producerId,
            producerEpoch,
            baseSequence,
            false,
            leaderEpoch)) {
      for (long timestamp : timestamps) {
        byte[] value = new byte[valueBytes];
        random.nextBytes(value);
        builder.append(timestamp, null, value);
      }
      return Unpooled.wrappedBuffer(builder.build().buffer());
    }
  }
}
