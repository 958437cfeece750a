package io.quorumlog.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.quorumlog.common.wire.MalformedMessageException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.apache.kafka.common.protocol.Readable;

/**
 * Lets Kafka's codecs read from a {@link ByteBuf}. A length is checked against the remaining bytes
 * before anything is allocated for it.
 */
public final class ByteBufReader implements Readable {
  private final ByteBuf input;
  private final int maxFieldCount;
  private int fieldCount;
  private int copiedBytes;
  private Runnable largeInputCheck = () -> {};

  public ByteBufReader(ByteBuf input) {
    this(input, Integer.MAX_VALUE);
  }

  /** Limits the number of fields, because a field of one byte can become an object of a hundred. */
  ByteBufReader(ByteBuf input, int maxFieldCount) {
    this.input = input;
    this.maxFieldCount = maxFieldCount;
  }

  @Override
  public byte readByte() {
    countField();
    return input.readByte();
  }

  @Override
  public short readShort() {
    countField();
    return input.readShort();
  }

  @Override
  public int readInt() {
    countField();
    return input.readInt();
  }

  @Override
  public long readLong() {
    countField();
    return input.readLong();
  }

  @Override
  public double readDouble() {
    countField();
    return input.readDouble();
  }

  @Override
  public byte[] readArray(int length) {
    byte[] bytes = new byte[checkLength(length)];
    input.readBytes(bytes);
    copiedBytes += length;
    return bytes;
  }

  /**
   * Refuses a string that no response could carry: each invalid UTF-8 byte grows to three bytes.
   */
  @Override
  public String readString(int length) {
    String text = new String(readArray(length), StandardCharsets.UTF_8);
    if (length > Short.MAX_VALUE / 3 && ByteBufUtil.utf8Bytes(text) > Short.MAX_VALUE) {
      throw new MalformedMessageException(
          "a string of length=%d is too long for a response".formatted(length));
    }
    return text;
  }

  /** Returns a view of the input, not a copy. */
  @Override
  public ByteBuffer readByteBuffer(int length) {
    ByteBuffer view = input.nioBuffer(input.readerIndex(), checkLength(length));
    input.skipBytes(length);
    return view;
  }

  @Override
  public int readUnsignedVarint() {
    return (int) readUnsignedVarlong(Integer.SIZE);
  }

  @Override
  public int readVarint() {
    int zigZag = readUnsignedVarint();
    return (zigZag >>> 1) ^ -(zigZag & 1);
  }

  @Override
  public long readVarlong() {
    long zigZag = readUnsignedVarlong(Long.SIZE);
    return (zigZag >>> 1) ^ -(zigZag & 1);
  }

  @Override
  public int remaining() {
    return input.readableBytes();
  }

  @Override
  public Readable slice() {
    return new ByteBufReader(input.slice());
  }

  /** Skips the tagged fields (KIP-482) that end a structure in a flexible version. */
  public void skipTaggedFields() {
    for (int tagCount = checkLength(readUnsignedVarint()); tagCount > 0; tagCount--) {
      readUnsignedVarint();
      input.skipBytes(checkLength(readUnsignedVarint()));
    }
  }

  /**
   * Runs {@code check} once the input proves to have more fields than {@link KeyCollisionGuard}
   * ignores.
   */
  void setLargeInputCheck(Runnable check) {
    largeInputCheck = check;
  }

  int getFieldCount() {
    return fieldCount;
  }

  /** Returns the total size of the strings and byte arrays that have been read. */
  int getCopiedBytes() {
    return copiedBytes;
  }

  void countField() {
    if (++fieldCount == KeyCollisionGuard.MAX_UNCHECKED_FIELD_COUNT) {
      largeInputCheck.run();
    }
    if (fieldCount > maxFieldCount) {
      throw new WorkLimitException(
          "the request exceeds request.max.fields=%d".formatted(maxFieldCount));
    }
  }

  private long readUnsignedVarlong(int bitCount) {
    countField();
    long value = 0;
    for (int shift = 0; shift < bitCount; shift += 7) {
      byte next = input.readByte();
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new MalformedMessageException("varint exceeds %d bits".formatted(bitCount));
  }

  private int checkLength(int length) {
    if (length < 0 || length > input.readableBytes()) {
      throw new MalformedMessageException(
          "length=%d is outside the remaining %d bytes".formatted(length, input.readableBytes()));
    }
    return length;
  }
}
