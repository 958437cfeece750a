package io.quorumlog.fuzz;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.wire.Varints;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The source of a target's decisions. Once its bytes are consumed, every decision is the first
 * option.
 */
final class FuzzInput {
  private static final long[] BOUNDARY_VALUES = {
    -1,
    -2,
    -3,
    31,
    32,
    127,
    255,
    1000,
    4096,
    30_000,
    Short.MAX_VALUE,
    Short.MIN_VALUE,
    1 << 20,
    1 << 30,
    Integer.MAX_VALUE,
    Integer.MAX_VALUE - 1,
    Integer.MIN_VALUE,
    Long.MAX_VALUE,
    Long.MAX_VALUE - 1,
    Long.MIN_VALUE
  };

  private final byte[] bytes;
  private int index;

  FuzzInput(byte[] bytes) {
    this.bytes = bytes;
  }

  static byte[] generateBytes(long seed) {
    byte[] bytes = new byte[2048];
    new SplittableRandom(seed).nextBytes(bytes);
    return bytes;
  }

  boolean hasBytes() {
    return index < bytes.length;
  }

  /** Returns a value from 0 to {@code bound - 1}. */
  int readIndex(int bound) {
    long value = 0;
    for (long range = 1; range < bound; range <<= Byte.SIZE) {
      value = value << Byte.SIZE | (hasBytes() ? bytes[index++] & 0xff : 0);
    }
    return (int) (value % bound);
  }

  /** Returns true for about one in {@code count} random inputs. */
  boolean readOneIn(int count) {
    return readIndex(count) == count - 1;
  }

  <T> T readChoice(List<T> choices) {
    return choices.get(readIndex(choices.size()));
  }

  /** Returns a number that is usually small, often at a type's boundary and sometimes arbitrary. */
  long readNumber() {
    return switch (readIndex(8)) {
      case 5 -> -1;
      case 6 -> BOUNDARY_VALUES[readIndex(BOUNDARY_VALUES.length)];
      case 7 -> ByteBuffer.wrap(readBytes(Long.BYTES)).getLong() >> readIndex(Long.SIZE);
      default -> readIndex(4);
    };
  }

  byte[] readBytes(int length) {
    byte[] result = new byte[length];
    for (int resultIndex = 0; resultIndex < length; resultIndex++) {
      result[resultIndex] = (byte) readIndex(256);
    }
    return result;
  }

  /** Returns a copy of {@code original} with one change at or after {@code startIndex}. */
  byte[] mutateBytes(byte[] original, int startIndex) {
    int position = startIndex + readIndex(Math.max(1, original.length - startIndex));
    ByteBuf output = Unpooled.buffer().writeBytes(original, 0, position);
    int kind = readIndex(9);
    switch (kind) {
      case 0 ->
          output.writeByte(
              (position < original.length ? original[position] : 0) ^ (1 << readIndex(Byte.SIZE)));
      case 1, 2 -> output.writeByte((int) readNumber());
      case 3 -> output.writeInt((int) readNumber());
      case 4 -> output.writeLong(readNumber());
      case 5, 6 -> Varints.writeLong(output, readNumber());
      case 7 -> output.writeBytes(readBytes(readIndex(16)));
      default -> {
        return ByteBufUtil.getBytes(output);
      }
    }
    // A varint or an insertion replaces one byte, whatever its own length.
    int resumeIndex = Math.min(original.length, kind >= 5 ? position + 1 : output.writerIndex());
    return ByteBufUtil.getBytes(
        output.writeBytes(original, resumeIndex, original.length - resumeIndex));
  }
}
