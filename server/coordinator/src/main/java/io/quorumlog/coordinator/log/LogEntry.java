package io.quorumlog.coordinator.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.coordinator.state.OffsetsLogRecord;
import io.quorumlog.coordinator.state.PackedSubscriptions;
import io.quorumlog.storage.BatchHeader;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * A decoded record of an offsets partition. Each is stored as one uncompressed batch, without a
 * key.
 */
record LogEntry(long offset, int sizeBytes, OffsetsLogRecord record) {
  private static final WireCodec<OffsetsLogRecord> CODEC =
      WireCodec.forType(OffsetsLogRecord.class);

  static ByteBuf encodeBatch(OffsetsLogRecord record, int clusterLevel, long timestampMillis) {
    byte[] value = CODEC.encodeStored(PackedSubscriptions.packRecord(record), clusterLevel);
    return Unpooled.wrappedBuffer(
        MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(timestampMillis, null, value))
            .buffer());
  }

  /**
   * Decodes every record of {@code batches}.
   *
   * @throws MalformedMessageException if a record is not in a format that this version knows
   */
  static List<LogEntry> decodeEntries(ByteBuf batches) {
    List<LogEntry> entries = new ArrayList<>();
    for (Record stored : MemoryRecords.readableRecords(batches.nioBuffer()).records()) {
      if (!stored.hasValue()) {
        throw new MalformedMessageException(
            "record at offset=%d has no value".formatted(stored.offset()));
      }
      entries.add(
          new LogEntry(
              stored.offset(),
              BatchHeader.SIZE_BYTES + stored.sizeInBytes(),
              PackedSubscriptions.unpackRecord(
                  CODEC.decodeStored(Unpooled.wrappedBuffer(stored.value())))));
    }
    return entries;
  }
}
