package io.quorumlog.broker.produce;

import io.netty.buffer.ByteBuf;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.RecordReader;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.function.BooleanSupplier;

/**
 * Whether a produced batch has the keys, values and headers of a stored one. Timestamps and codecs
 * do not count, because a retry may be encoded again.
 */
enum RecordComparison {
  EQUAL,
  DIFFERENT,
  /** Deletion or compaction has removed records of the stored batch, and the others are equal. */
  REMOVED,
  /** The stored batch cannot be read or decoded. */
  UNREADABLE;

  private static final int CHUNK_BYTES = 4096;

  /** Decodes {@code batch} only if {@code isDecodable}, which bounds the codec's memory. */
  static RecordComparison compareBatches(
      ByteBuf batch, ByteBuf stored, BooleanSupplier isDecodable) {
    if (haveEqualPayloads(batch, stored)) {
      return EQUAL;
    }
    if (!isDecodable.getAsBoolean()) {
      return DIFFERENT;
    }
    try (var records = new RecordReader(batch);
        var storedRecords = new RecordReader(stored)) {
      while (storedRecords.readNextRecord()) {
        long recordIndex = storedRecords.getOffset() - stored.getLong(BatchHeader.BASE_OFFSET);
        while (records.getRecordIndex() < recordIndex) {
          if (!records.readNextRecord()) {
            return DIFFERENT;
          }
        }
        if (!haveEqualFields(records, storedRecords)) {
          return DIFFERENT;
        }
      }
      return stored.getInt(BatchHeader.RECORD_COUNT) == batch.getInt(BatchHeader.RECORD_COUNT)
          ? EQUAL
          : REMOVED;
    } catch (IOException | RuntimeException | LinkageError _) {
      return UNREADABLE;
    }
  }

  static boolean haveEqualPayloads(ByteBuf batch, ByteBuf stored) {
    return slicePayload(batch).equals(slicePayload(stored));
  }

  private static ByteBuf slicePayload(ByteBuf batch) {
    return batch.slice(BatchHeader.SIZE_BYTES, batch.writerIndex() - BatchHeader.SIZE_BYTES);
  }

  private static boolean haveEqualFields(RecordReader record, RecordReader storedRecord)
      throws IOException {
    InputStream fields = record.getFields();
    InputStream storedFields = storedRecord.getFields();
    if (record.getKeyBytes() != storedRecord.getKeyBytes()
        || fields.available() != storedFields.available()) {
      return false;
    }
    while (fields.available() > 0) {
      int sizeBytes = Math.min(fields.available(), CHUNK_BYTES);
      if (!Arrays.equals(fields.readNBytes(sizeBytes), storedFields.readNBytes(sizeBytes))) {
        return false;
      }
    }
    return true;
  }
}
