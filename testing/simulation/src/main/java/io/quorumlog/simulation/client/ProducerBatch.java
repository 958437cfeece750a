package io.quorumlog.simulation.client;

import io.quorumlog.simulation.check.KeyedValue;
import io.quorumlog.simulation.check.Observation;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;

/**
 * Records that are sent together. The key carries each unique value, and the body is padding. A
 * {@link KeyedValue} has its id in a header instead.
 *
 * @param firstSequence null unless the producer is idempotent
 */
public record ProducerBatch(
    TopicPartition partition,
    List<String> values,
    int paddingBytes,
    Acks acks,
    Observation.@Nullable ProducerSequence firstSequence,
    CompressionType compressionType) {
  /** Creates an uncompressed batch. */
  public ProducerBatch(
      TopicPartition partition,
      List<String> values,
      int paddingBytes,
      Acks acks,
      Observation.@Nullable ProducerSequence firstSequence) {
    this(partition, values, paddingBytes, acks, firstSequence, CompressionType.NONE);
  }

  MemoryRecords encode(long timestampMillis) {
    SimpleRecord[] records =
        values.stream()
            .map(value -> createRecord(value, timestampMillis))
            .toArray(SimpleRecord[]::new);
    Compression compression = Compression.of(compressionType).build();
    return firstSequence == null
        ? MemoryRecords.withRecords(compression, records)
        : MemoryRecords.withIdempotentRecords(
            compression, firstSequence.producerId(), (short) 0, firstSequence.sequence(), records);
  }

  Observation.@Nullable ProducerSequence getSequence(int recordIndex) {
    return firstSequence == null
        ? null
        : new Observation.ProducerSequence(
            firstSequence.producerId(), firstSequence.sequence() + recordIndex);
  }

  private SimpleRecord createRecord(String value, long timestampMillis) {
    KeyedValue keyed = KeyedValue.parse(value);
    if (keyed == null) {
      return new SimpleRecord(
          timestampMillis, value.getBytes(StandardCharsets.UTF_8), createPadding());
    }
    return new SimpleRecord(
        timestampMillis,
        keyed.key().getBytes(StandardCharsets.UTF_8),
        keyed.isTombstone() ? null : createPadding(),
        new Header[] {new RecordHeader(keyed.id(), null)});
  }

  /** Not zeros, which a lost sector would reproduce. */
  private byte[] createPadding() {
    byte[] padding = new byte[paddingBytes];
    Arrays.fill(padding, (byte) 'p');
    return padding;
  }
}
