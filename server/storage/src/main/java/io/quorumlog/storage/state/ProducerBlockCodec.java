package io.quorumlog.storage.state;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.wire.Varints;

/**
 * Encodes or decodes the entries of one block in order. Most values are varints of their difference
 * from the previous entry or batch, so a producer with one batch takes about ten bytes.
 */
public final class ProducerBlockCodec {
  private final long[] previousBatch = new long[ProducerHistory.FIELD_COUNT];
  private long previousProducerId;
  private long previousAppendMillis;

  public void encodeEntry(StoredProducer producer, ByteBuf output) {
    Varints.writeLong(output, producer.producerId() - previousProducerId);
    Varints.writeLong(output, producer.lastAppendMillis() - previousAppendMillis);
    Varints.writeLong(output, producer.firstSequence());
    Varints.writeLong(output, producer.batchFields().length);
    previousProducerId = producer.producerId();
    previousAppendMillis = producer.lastAppendMillis();
    long[] fields = producer.batchFields();
    for (int index = 0; index < fields.length; index++) {
      int column = index % previousBatch.length;
      Varints.writeLong(output, fields[index] - previousBatch[column]);
      previousBatch[column] = fields[index];
    }
  }

  public StoredProducer decodeEntry(ByteBuf input) {
    previousProducerId += Varints.readLong(input);
    previousAppendMillis += Varints.readLong(input);
    int firstSequence = Varints.readInt(input);
    long[] fields = new long[Varints.readLength(input)];
    for (int index = 0; index < fields.length; index++) {
      int column = index % previousBatch.length;
      previousBatch[column] += Varints.readLong(input);
      fields[index] = previousBatch[column];
    }
    return new StoredProducer(previousProducerId, previousAppendMillis, firstSequence, fields);
  }
}
