package io.quorumlog.storage.segment;

import io.quorumlog.common.PartitionId;
import java.nio.ByteBuffer;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The index entry of consecutive batches of one partition in a segment. Each entry has its own
 * checksum, so a search reads single entries and damage stays local.
 *
 * @param checksum the CRC-32C of the batches
 * @param isFirst proves that no earlier entry of the segment, even a damaged one, belongs to the
 *     partition. It is the sign bit of the stored size, which older segments never set
 * @param isLast the same for later entries, in the sign bit of the stored end offset
 */
public record SegmentBlock(
    PartitionId partitionId,
    long endOffset,
    long maxTimestampMillis,
    long fileOffset,
    int sizeBytes,
    int checksum,
    boolean isFirst,
    boolean isLast) {
  public static final int ENCODED_BYTES = 56;
  private static final int CHECKED_BYTES = ENCODED_BYTES - Integer.BYTES;

  /** Returns whether a later entry of the segment may belong to {@code otherId}. */
  public boolean mayPrecedeBlockOf(PartitionId otherId) {
    return partitionId.equals(otherId) ? !isLast : partitionId.compareTo(otherId) < 0;
  }

  /** Returns whether an earlier entry of the segment may belong to {@code otherId}. */
  public boolean mayFollowBlockOf(PartitionId otherId) {
    return partitionId.equals(otherId) ? !isFirst : partitionId.compareTo(otherId) > 0;
  }

  SegmentBlock withBoundaries(boolean isFirstBlock, boolean isLastBlock) {
    return new SegmentBlock(
        partitionId,
        endOffset,
        maxTimestampMillis,
        fileOffset,
        sizeBytes,
        checksum,
        isFirstBlock,
        isLastBlock);
  }

  void encode(ByteBuffer output) {
    int startIndex = output.position();
    output
        .putLong(partitionId.topicId().getMostSignificantBits())
        .putLong(partitionId.topicId().getLeastSignificantBits())
        .putInt(partitionId.partitionIndex())
        .putLong(isLast ? endOffset | Long.MIN_VALUE : endOffset)
        .putLong(maxTimestampMillis)
        .putLong(fileOffset)
        .putInt(isFirst ? sizeBytes | Integer.MIN_VALUE : sizeBytes)
        .putInt(checksum);
    output.putInt(computeChecksum(output.slice(startIndex, CHECKED_BYTES)));
  }

  /** Decodes the entry that fills {@code input}, or returns null if it is damaged. */
  static @Nullable SegmentBlock decode(ByteBuffer input) {
    if (input.getInt(CHECKED_BYTES) != computeChecksum(input.slice(0, CHECKED_BYTES))) {
      return null;
    }
    PartitionId partitionId =
        new PartitionId(new UUID(input.getLong(), input.getLong()), input.getInt());
    long endOffsetField = input.getLong();
    long maxTimestampMillis = input.getLong();
    long fileOffset = input.getLong();
    int sizeField = input.getInt();
    return new SegmentBlock(
        partitionId,
        endOffsetField & Long.MAX_VALUE,
        maxTimestampMillis,
        fileOffset,
        sizeField & Integer.MAX_VALUE,
        input.getInt(),
        sizeField < 0,
        endOffsetField < 0);
  }

  static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
