package io.quorumlog.metadata;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.common.wire.StoredLevels;
import io.quorumlog.common.wire.Varints;
import io.quorumlog.common.wire.WireCodec;

/**
 * Reads the values of {@link WireCodec} and {@link Varints} from an array. Batches and snapshots
 * are decoded by code that is not yet optimized, where each byte of a {@link ByteBuf} costs several
 * calls. A read beyond the array throws {@link IndexOutOfBoundsException}.
 */
final class PayloadReader {
  private final byte[] bytes;
  private final int level;
  private int position;

  /** Starts behind the {@link StoredLevels} prefix of {@code bytes}. */
  PayloadReader(byte[] bytes) {
    this.bytes = bytes;
    ByteBuf input = Unpooled.wrappedBuffer(bytes);
    level = StoredLevels.readLevel(input);
    position = input.readerIndex();
  }

  /** Returns the feature level of the payload's format. */
  int getLevel() {
    return level;
  }

  int getPosition() {
    return position;
  }

  void setPosition(int newPosition) {
    position = newPosition;
  }

  int getRemainingByteCount() {
    return bytes.length - position;
  }

  int readInt() {
    int zigzag = bytes[position];
    if (zigzag >= 0) {
      position++;
    } else if (bytes[position + 1] >= 0) {
      zigzag = (zigzag & 0x7f) | (bytes[position + 1] << 7);
      position += 2;
    } else {
      return readLargeInt();
    }
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  private int readLargeInt() {
    long value = readLong();
    if (value != (int) value) {
      throw new MalformedMessageException("varint %d exceeds 32 bits".formatted(value));
    }
    return (int) value;
  }

  long readLong() {
    long zigzag = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      zigzag |= (bytes[position] & 0x7fL) << shift;
      if (bytes[position++] >= 0) {
        return (zigzag >>> 1) ^ -(zigzag & 1);
      }
    }
    throw new MalformedMessageException("unterminated varint at index " + position);
  }

  /** Reads an element count. Every element takes at least one byte, which bounds the allocation. */
  int readLength() {
    int length = readInt();
    if (length < 0 || length > getRemainingByteCount()) {
      throw new MalformedMessageException(
          "length=%d is outside the %d remaining bytes".formatted(length, getRemainingByteCount()));
    }
    return length;
  }

  int[] readInts() {
    int[] values = new int[readLength()];
    for (int index = 0; index < values.length; index++) {
      values[index] = readInt();
    }
    return values;
  }

  /** Reads half of a UUID. */
  long readFixedLong() {
    long value = 0;
    for (int index = position; index < position + Long.BYTES; index++) {
      value = (value << Byte.SIZE) | (bytes[index] & 0xff);
    }
    position += Long.BYTES;
    return value;
  }

  boolean readBoolean() {
    return bytes[position++] != 0;
  }

  <T> T readValue(WireCodec<T> codec) {
    ByteBuf input = Unpooled.wrappedBuffer(bytes).readerIndex(position);
    T value = codec.decode(input, level);
    position = input.readerIndex();
    return value;
  }
}
