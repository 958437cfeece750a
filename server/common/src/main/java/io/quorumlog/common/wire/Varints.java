package io.quorumlog.common.wire;

import io.netty.buffer.ByteBuf;

/** Zigzag variable-length integers: values near zero, including -1, take one byte. */
public final class Varints {
  private Varints() {}

  public static void writeLong(ByteBuf output, long value) {
    writeUnsignedLong(output, encodeZigzag(value));
  }

  /** Appends {@code value} in ten bytes, whatever its magnitude. */
  public static void writePaddedLong(ByteBuf output, long value) {
    long zigzag = encodeZigzag(value);
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      output.writeByte((int) ((zigzag >>> shift) & 0x7f) | (shift + 7 < Long.SIZE ? 0x80 : 0));
    }
  }

  private static long encodeZigzag(long value) {
    return (value << 1) ^ (value >> 63);
  }

  /**
   * Appends {@code value} without the zigzag step, in seven-bit groups, least significant first.
   */
  public static void writeUnsignedLong(ByteBuf output, long value) {
    long remaining = value;
    while ((remaining & ~0x7fL) != 0) {
      output.writeByte((int) (remaining & 0x7f) | 0x80);
      remaining >>>= 7;
    }
    output.writeByte((int) remaining);
  }

  public static long readLong(ByteBuf input) {
    long zigzag = 0;
    for (int shift = 0; shift < Long.SIZE && input.isReadable(); shift += 7) {
      byte next = input.readByte();
      zigzag |= (long) (next & 0x7f) << shift;
      if (next >= 0) {
        return (zigzag >>> 1) ^ -(zigzag & 1);
      }
    }
    throw new MalformedMessageException("unterminated varint at index " + input.readerIndex());
  }

  public static int readInt(ByteBuf input) {
    long value = readLong(input);
    if (value != (int) value) {
      throw new MalformedMessageException("varint %d exceeds 32 bits".formatted(value));
    }
    return (int) value;
  }

  /** Reads an element count. Every element takes at least one byte, which bounds the allocation. */
  public static int readLength(ByteBuf input) {
    int length = readInt(input);
    if (length < 0 || length > input.readableBytes()) {
      throw new MalformedMessageException(
          "length=%d is outside the %d remaining bytes".formatted(length, input.readableBytes()));
    }
    return length;
  }
}
