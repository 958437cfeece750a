package io.quorumlog.metadata;

import io.quorumlog.common.wire.WireCodec;
import java.util.Arrays;

/** Writes what {@link PayloadReader} reads, into an array that grows. */
final class PayloadWriter {
  private static final int MAX_VARINT_BYTES = 10;

  private byte[] bytes;
  private int position;

  PayloadWriter(int expectedSizeBytes) {
    bytes = new byte[expectedSizeBytes];
  }

  void writeLong(long value) {
    if (bytes.length - position < MAX_VARINT_BYTES) {
      ensureRemaining(MAX_VARINT_BYTES);
    }
    long remaining = (value << 1) ^ (value >> 63);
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
    byte[] encoded = codec.encodeToBytes(value);
    ensureRemaining(encoded.length);
    System.arraycopy(encoded, 0, bytes, position, encoded.length);
    position += encoded.length;
  }

  byte[] copyBytes() {
    return Arrays.copyOf(bytes, position);
  }

  private void ensureRemaining(int byteCount) {
    if (bytes.length - position < byteCount) {
      bytes = Arrays.copyOf(bytes, position + Math.max(byteCount, position / 2));
    }
  }
}
