package io.quorumlog.storage.state;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.common.PartitionId;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.MarkerBatch;
import java.util.List;
import java.util.UUID;

/**
 * The layout of one mutation in the WAL: type (int8), payload size (int32), topic id (16 bytes),
 * partition index (int32), value (int64) and the payload.
 */
public final class WalEntry {
  static final int TYPE = 0;
  public static final int PAYLOAD_SIZE = 1;
  static final int TOPIC_ID = 5;
  static final int PARTITION_INDEX = 21;
  static final int VALUE = 25;
  public static final int HEADER_BYTES = 33;

  /** The partition of an entry that concerns the whole store. */
  public static final PartitionId NO_PARTITION = new PartitionId(new UUID(0, 0), -1);

  /** The kinds of entries. The codes are stored. */
  public enum Type {
    /** The payload is one record batch, and the value is the high watermark before it. */
    BATCH(1),
    TRUNCATE(2),
    RESET(3),
    START_OFFSET(4),
    HIGH_WATERMARK(5),
    CAUGHT_UP_EPOCH(6),
    LOST_TAIL(7),
    UNREADABLE_RANGE(8),
    DELETE(9),
    LOSS_ACKNOWLEDGED(10),
    TOMBSTONE_HORIZON(11),
    REPAIRED(12),
    /** The payload is the header of a producer's batch that the log does not hold. */
    DELETED_BATCH(13),
    /** The value is the {@link SpillState#firstFileNumber} of the files that lack producers. */
    LOST_PRODUCERS(14),
    /** Discards the producer state. The value is the offset of the snapshot that replaces it. */
    SNAPSHOT_START(15),
    /** The payload is one {@link SnapshotChunk}, of a snapshot or of a {@link CommittedRun}. */
    SNAPSHOT_CHUNK(16),
    SNAPSHOT_ABANDONED(17),
    /** The payload is several batches, and the value is that of their {@link BatchBlock}. */
    BLOCK(41),
    /** The value is the start of a damaged offset range, and the payload its end (int64). */
    UNREADABLE_OFFSETS(24),
    /** Removes a range, in the layout of {@link #UNREADABLE_OFFSETS}. */
    REPAIRED_OFFSETS(25),
    /** The value is the {@link LogState#remoteStartOffset}. */
    REMOTE_START_OFFSET(40),
    /** The payload is the {@link LogState#remoteSummary}. */
    REMOTE_SUMMARY(42),
    /**
     * The value is the feature level of the later entries and files. A release without that level
     * stops here.
     */
    FEATURE_LEVEL(32);

    private static final List<Type> ALL = List.of(values());

    final byte code;

    Type(int code) {
      this.code = (byte) code;
    }

    static Type fromCode(byte code) {
      for (int index = 0; index < ALL.size(); index++) {
        if (ALL.get(index).code == code) {
          return ALL.get(index);
        }
      }
      throw new InvariantViolationException("unknown WAL entry type=" + code);
    }
  }

  private WalEntry() {}

  public static void writeHeader(
      ByteBuf output, Type type, PartitionId partitionId, long value, int payloadBytes) {
    output
        .writeByte(type.code)
        .writeInt(payloadBytes)
        .writeLong(partitionId.topicId().getMostSignificantBits())
        .writeLong(partitionId.topicId().getLeastSignificantBits())
        .writeInt(partitionId.partitionIndex())
        .writeLong(value);
  }

  /**
   * Returns how much of an entry replay needs: everything but the records of a batch that cannot be
   * a marker.
   */
  public static int getReplayedBytes(ByteBuf entries, int entryIndex) {
    int payloadBytes = entries.getInt(entryIndex + PAYLOAD_SIZE);
    if (payloadBytes == MarkerBatch.SIZE_BYTES) {
      return HEADER_BYTES + payloadBytes;
    }
    return HEADER_BYTES
        + Math.min(
            payloadBytes,
            entries.getByte(entryIndex + TYPE) == Type.SNAPSHOT_CHUNK.code
                ? SnapshotChunk.MAX_BYTES
                : BatchHeader.SIZE_BYTES);
  }

  static PartitionId getPartitionId(ByteBuf entries, int entryIndex) {
    return new PartitionId(
        new UUID(
            entries.getLong(entryIndex + TOPIC_ID),
            entries.getLong(entryIndex + TOPIC_ID + Long.BYTES)),
        entries.getInt(entryIndex + PARTITION_INDEX));
  }
}
