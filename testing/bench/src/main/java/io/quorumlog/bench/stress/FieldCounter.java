package io.quorumlog.bench.stress;

import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.MessageUtil;

/**
 * Counts the fields of a request as {@code request.max.fields} does: each number and each length.
 */
final class FieldCounter extends ByteBufferAccessor {
  private int fieldCount;

  private FieldCounter(ByteBuffer body) {
    super(body);
  }

  static int countFields(ApiMessage request, short version) {
    var counter = new FieldCounter(MessageUtil.toByteBufferAccessor(request, version).buffer());
    ApiKeys.forId(request.apiKey()).messageType.newRequest().read(counter, version);
    return counter.fieldCount;
  }

  @Override
  public byte readByte() {
    fieldCount++;
    return super.readByte();
  }

  @Override
  public short readShort() {
    fieldCount++;
    return super.readShort();
  }

  @Override
  public int readInt() {
    fieldCount++;
    return super.readInt();
  }

  @Override
  public long readLong() {
    fieldCount++;
    return super.readLong();
  }

  @Override
  public double readDouble() {
    fieldCount++;
    return super.readDouble();
  }

  @Override
  public int readUnsignedVarint() {
    fieldCount++;
    return super.readUnsignedVarint();
  }
}
