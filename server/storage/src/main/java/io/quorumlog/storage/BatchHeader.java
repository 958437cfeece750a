package io.quorumlog.storage;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Positions of the fields of a record batch in Kafka's format v2, relative to the batch's first
 * byte.
 */
public final class BatchHeader {
  public static final int BASE_OFFSET = 0;
  public static final int LENGTH = 8;
  public static final int LEADER_EPOCH = 12;
  public static final int MAGIC = 16;
  public static final int CRC = 17;
  public static final int ATTRIBUTES = 21;
  public static final int LAST_OFFSET_DELTA = 23;
  public static final int BASE_TIMESTAMP = 27;
  public static final int MAX_TIMESTAMP = 35;
  public static final int PRODUCER_ID = 43;
  public static final int PRODUCER_EPOCH = 51;
  public static final int BASE_SEQUENCE = 53;
  public static final int RECORD_COUNT = 57;
  public static final int SIZE_BYTES = 61;

  public static final int TRANSACTIONAL_FLAG = 0x10;
  private static final int CONTROL_FLAG = 0x20;

  private BatchHeader() {}

  /** Returns whether the batch is a part of a transaction, or the marker of one. */
  public static boolean isTransactional(ByteBuf buffer, int batchIndex) {
    return (buffer.getShort(batchIndex + ATTRIBUTES) & TRANSACTIONAL_FLAG) != 0;
  }

  public static boolean isControl(ByteBuf buffer, int batchIndex) {
    return (buffer.getShort(batchIndex + ATTRIBUTES) & CONTROL_FLAG) != 0;
  }

  /** Returns the size of the batch at {@code batchIndex}, header included. */
  public static int getBatchSizeBytes(ByteBuf buffer, int batchIndex) {
    return LEADER_EPOCH + buffer.getInt(batchIndex + LENGTH);
  }

  /** Returns the offset after the last record of the batch at {@code batchIndex}. */
  public static long getEndOffset(ByteBuf buffer, int batchIndex) {
    return buffer.getLong(batchIndex + BASE_OFFSET)
        + buffer.getInt(batchIndex + LAST_OFFSET_DELTA)
        + 1;
  }

  /** Returns the sequence of the batch's last record. Sequences wrap from 2^31-1 to 0. */
  public static int getLastSequence(ByteBuf buffer, int batchIndex) {
    return (buffer.getInt(batchIndex + BASE_SEQUENCE)
            + buffer.getInt(batchIndex + LAST_OFFSET_DELTA))
        & Integer.MAX_VALUE;
  }

  /**
   * Computes the value that the CRC field must have. It covers neither the base offset nor the
   * leader epoch.
   */
  public static int computeChecksum(ByteBuf buffer, int batchIndex) {
    int sizeBytes = getBatchSizeBytes(buffer, batchIndex);
    ByteBuffer view = buffer.nioBuffer(batchIndex, sizeBytes);
    return computeChecksum(view, view.position(), sizeBytes);
  }

  /** Changes the position and the limit of {@code view}, so that many batches can share it. */
  public static int computeChecksum(ByteBuffer view, int batchIndex, int sizeBytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(view.limit(batchIndex + sizeBytes).position(batchIndex + ATTRIBUTES));
    return (int) checksum.getValue();
  }

  /** Returns the batch's largest timestamp, or -1 if compaction has removed all its records. */
  public static long getIndexedTimestamp(ByteBuf buffer, int batchIndex) {
    return buffer.getInt(batchIndex + RECORD_COUNT) == 0
        ? -1
        : buffer.getLong(batchIndex + MAX_TIMESTAMP);
  }
}
