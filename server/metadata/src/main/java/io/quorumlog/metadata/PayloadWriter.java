package io.quorumlog.metadata;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.wire.StoredLevels;
import io.quorumlog.common.wire.WireCodec;
import java.util.Arrays;
import java.util.function.Consumer;

/** Writes what {@link PayloadReader} reads, into an array that grows. */
final class PayloadWriter {
  private static final int MAX_VARINT_BYTES = 10;
  private static final int COUNTER_BUFFER_BYTES = 4096;

  private final int level;
  private byte[] bytes;
  private int position;

  /** Whether a full array is reused, so that only the size of the output is kept. */
  private boolean discardsBytes;

  private int discardedByteCount;

  /**
   * Starts the payload of a cluster at {@code clusterLevel} with its {@link StoredLevels} prefix.
   */
  PayloadWriter(int expectedSizeBytes, int clusterLevel) {
    bytes = new byte[expectedSizeBytes];
    level = StoredLevels.getFormatLevel(clusterLevel);
    ByteBuf prefix = Unpooled.buffer(MAX_VARINT_BYTES);
    StoredLevels.writeLevel(prefix, level);
    writeBytes(prefix);
  }

  /** Returns the feature level of the payload's format. */
  int getLevel() {
    return level;
  }

  /** Runs {@code encoder} twice, so that its output is the only large array. */
  static byte[] encodeWithoutCopy(int clusterLevel, Consumer<PayloadWriter> encoder) {
    var counter = new PayloadWriter(COUNTER_BUFFER_BYTES, clusterLevel);
    counter.discardsBytes = true;
    encoder.accept(counter);
    var output =
        new PayloadWriter(
            Math.addExact(counter.discardedByteCount, counter.position), clusterLevel);
    encoder.accept(output);
    return output.bytes;
  }

  void writeLong(long value) {
    long remaining = (value << 1) ^ (value >> 63);
    if (bytes.length - position < MAX_VARINT_BYTES) {
      ensureRemaining(Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(remaining | 1), 7));
    }
    for (; (remaining & ~0x7fL) != 0; remaining >>>= 7) {
      bytes[position++] = (byte) (remaining | 0x80);
    }
    bytes[position++] = (byte) remaining;
  }

  void writeInts(int[] values) {
    writeLong(values.length);
    for (int value : values) {
      writeLong(value);
    }
  }

  void writeFixedLong(long value) {
    ensureRemaining(Long.BYTES);
    for (int shift = Long.SIZE - Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
      bytes[position++] = (byte) (value >>> shift);
    }
  }

  void writeBoolean(boolean value) {
    ensureRemaining(1);
    bytes[position++] = (byte) (value ? 1 : 0);
  }

  <T> void writeValue(WireCodec<T> codec, T value) {
    ByteBuf encoded = Unpooled.buffer();
    codec.encode(value, level, encoded);
    writeBytes(encoded);
  }

  private void writeBytes(ByteBuf source) {
    int length = source.readableBytes();
    ensureRemaining(length);
    source.readBytes(bytes, position, length);
    position += length;
  }

  byte[] copyBytes() {
    return Arrays.copyOf(bytes, position);
  }

  private void ensureRemaining(int byteCount) {
    if (discardsBytes) {
      discardedByteCount = Math.addExact(discardedByteCount, position);
      position = 0;
    }
    if (bytes.length - position < byteCount) {
      bytes = Arrays.copyOf(bytes, position + Math.max(byteCount, position / 2));
    }
  }
}
