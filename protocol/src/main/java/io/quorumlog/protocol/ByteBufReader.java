package io.quorumlog.protocol;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.wire.MalformedMessageException;
import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.Readable;

/**
 * Lets Kafka's codecs read from a {@link ByteBuf}. A length is checked against the remaining bytes
 * before anything is allocated for it.
 */
public final class ByteBufReader implements Readable {
  private final ByteBuf input;

  public ByteBufReader(ByteBuf input) {
    this.input = input;
  }

  @Override
  public byte readByte() {
    return input.readByte();
  }

  @Override
  public short readShort() {
    return input.readShort();
  }

  @Override
  public int readInt() {
    return input.readInt();
  }

  @Override
  public long readLong() {
    return input.readLong();
  }

  @Override
  public double readDouble() {
    return input.readDouble();
  }

  @Override
  public byte[] readArray(int length) {
    byte[] bytes = new byte[checkLength(length)];
    input.readBytes(bytes);
    return bytes;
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
    for (int fieldCount = checkLength(readUnsignedVarint()); fieldCount > 0; fieldCount--) {
      readUnsignedVarint();
      input.skipBytes(checkLength(readUnsignedVarint()));
    }
  }

  private long readUnsignedVarlong(int bitCount) {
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
