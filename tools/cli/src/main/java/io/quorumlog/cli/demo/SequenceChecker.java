package io.quorumlog.cli.demo;

/** Checks that the records of a {@link RecordStream} arrive once and in order in each partition. */
public final class SequenceChecker {
  private final long[] nextOffsets;
  private long verifiedCount;

  public SequenceChecker(int partitionCount) {
    nextOffsets = new long[partitionCount];
  }

  /**
   * Checks one delivered record. A group may deliver a record again after a rebalance, at the same
   * offset.
   *
   * @throws IllegalStateException if a record is missing, duplicated in the log or out of order
   */
  public void checkRecord(int partitionIndex, long offset, long number) {
    long expectedNumber = offset * nextOffsets.length + partitionIndex;
    if (offset > nextOffsets[partitionIndex] || number != expectedNumber) {
      throw new IllegalStateException(
          "partition %d: expected offset %d next and number %d at offset %d, got number %d"
              .formatted(
                  partitionIndex, nextOffsets[partitionIndex], expectedNumber, offset, number));
    }
    if (offset == nextOffsets[partitionIndex]) {
      nextOffsets[partitionIndex]++;
      verifiedCount++;
    }
  }

  public long getVerifiedCount() {
    return verifiedCount;
  }
}
