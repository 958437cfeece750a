package io.quorumlog.metadata;

import java.math.BigInteger;
import java.util.List;

/**
 * The partitions that may still have remote records from before the tier was disabled with
 * deletion, although it has been enabled again. They evict nothing until their leaders have deleted
 * those.
 *
 * @param orderId the metadata offset of the enabling, so that a late report clears no later order
 * @param partitionMask has the bit of each such partition's index
 */
public record PendingDeletion(long orderId, BigInteger partitionMask) {
  /** The override that stores it. Like the order itself, clients can neither read nor set it. */
  public static final String KEY = "internal.remote.deletion.pending";

  private static final int MASK_RADIX = 32;

  public static PendingDeletion createForAllPartitions(long orderId, int partitionCount) {
    return new PendingDeletion(
        orderId, BigInteger.ONE.shiftLeft(partitionCount).subtract(BigInteger.ONE));
  }

  static PendingDeletion parseValue(String value) {
    int separatorIndex = value.indexOf(':');
    return new PendingDeletion(
        Long.parseLong(value.substring(0, separatorIndex)),
        new BigInteger(value.substring(separatorIndex + 1), MASK_RADIX));
  }

  public String formatValue() {
    return orderId + ":" + partitionMask.toString(MASK_RADIX);
  }

  public boolean containsPartition(int partitionIndex) {
    return partitionIndex >= 0 && partitionMask.testBit(partitionIndex);
  }

  public PendingDeletion removePartitions(List<Integer> partitionIndexes) {
    BigInteger mask = partitionMask;
    for (int partitionIndex : partitionIndexes) {
      mask = containsPartition(partitionIndex) ? mask.clearBit(partitionIndex) : mask;
    }
    return new PendingDeletion(orderId, mask);
  }
}
