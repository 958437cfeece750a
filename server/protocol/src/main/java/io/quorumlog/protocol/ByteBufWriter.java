package io.quorumlog.protocol;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.wire.Varints;
import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.Message;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.protocol.Writable;

/** Lets Kafka's codecs write to a {@link ByteBuf}. */
public final class ByteBufWriter implements Writable {
  private final ByteBuf output;

  public ByteBufWriter(ByteBuf output) {
    this.output = output;
  }

  /** Appends {@code message}, encoded at {@code version}, to {@code output}. */
  public static void writeMessage(ByteBuf output, Message message, short version) {
    // The size pass fills the cache from which the write pass takes encoded strings.
    ObjectSerializationCache cache = new ObjectSerializationCache();
    output.ensureWritable(message.size(cache, version));
    message.write(new ByteBufWriter(output), cache, version);
  }

  @Override
  public void writeByte(byte value) {
    output.writeByte(value);
  }

  @Override
  public void writeShort(short value) {
    output.writeShort(value);
  }

  @Override
  public void writeInt(int value) {
    output.writeInt(value);
  }

  @Override
  public void writeLong(long value) {
    output.writeLong(value);
  }

  @Override
  public void writeDouble(double value) {
    output.writeDouble(value);
  }

  @Override
  public void writeByteArray(byte[] bytes) {
    output.writeBytes(bytes);
  }

  @Override
  public void writeByteBuffer(ByteBuffer bytes) {
    output.writeBytes(bytes.duplicate());
  }

  @Override
  public void writeUnsignedVarint(int value) {
    Varints.writeUnsignedLong(output, Integer.toUnsignedLong(value));
  }

  @Override
  public void writeVarint(int value) {
    writeVarlong(value);
  }

  @Override
  public void writeVarlong(long value) {
    Varints.writeLong(output, value);
  }
}
