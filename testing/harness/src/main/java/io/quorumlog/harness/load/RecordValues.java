package io.quorumlog.harness.load;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;

/**
 * Creates and parses record values. A value holds a checksum, its partition index, its producer,
 * that producer's sequence number in the partition, its scheduled send time, and seeded text.
 */
public final class RecordValues {
  public static final int HEADER_BYTES = 24;

  private static final int PARTITION_POSITION = 4;
  private static final int PRODUCER_POSITION = 8;
  private static final int SEQUENCE_POSITION = 12;
  private static final int SCHEDULED_TIME_POSITION = 16;
  private static final int TEXT_POOL_BYTES = 4 << 20;

  /** Four bits of entropy per byte, so that an entropy coder halves the text. */
  private static final int ALPHABET_SIZE = 16;

  private final byte[] textPool;
  private final int minBytes;
  private final int maxBytes;

  public RecordValues(int minBytes, int maxBytes, SplittableRandom random) {
    this.minBytes = minBytes;
    this.maxBytes = maxBytes;
    textPool = new byte[TEXT_POOL_BYTES + maxBytes];
    for (int index = 0; index < textPool.length; index++) {
      textPool[index] = (byte) ('a' + random.nextInt(ALPHABET_SIZE));
    }
  }

  public byte[] createValue(
      int partitionIndex,
      int producerIndex,
      int sequence,
      long scheduledNanos,
      SplittableRandom random) {
    int textPosition = random.nextInt(TEXT_POOL_BYTES);
    byte[] value =
        Arrays.copyOfRange(
            textPool, textPosition, textPosition + random.nextInt(minBytes, maxBytes + 1));
    ByteBuffer buffer =
        ByteBuffer.wrap(value)
            .putInt(PARTITION_POSITION, partitionIndex)
            .putInt(PRODUCER_POSITION, producerIndex)
            .putInt(SEQUENCE_POSITION, sequence)
            .putLong(SCHEDULED_TIME_POSITION, scheduledNanos);
    buffer.putInt(0, computeChecksum(buffer));
    return value;
  }

  /** Returns whether {@code value} is complete and was created for {@code partitionIndex}. */
  public static boolean isIntact(ByteBuffer value, int partitionIndex) {
    return value.remaining() >= HEADER_BYTES
        && value.getInt(value.position()) == computeChecksum(value)
        && value.getInt(value.position() + PARTITION_POSITION) == partitionIndex;
  }

  public static int getProducerIndex(ByteBuffer value) {
    return value.getInt(value.position() + PRODUCER_POSITION);
  }

  public static int getSequence(ByteBuffer value) {
    return value.getInt(value.position() + SEQUENCE_POSITION);
  }

  public static long getScheduledNanos(ByteBuffer value) {
    return value.getLong(value.position() + SCHEDULED_TIME_POSITION);
  }

  private static int computeChecksum(ByteBuffer value) {
    CRC32C checksum = new CRC32C();
    checksum.update(
        value.slice(value.position() + PARTITION_POSITION, value.remaining() - PARTITION_POSITION));
    return (int) checksum.getValue();
  }
}
