package io.quorumlog.dump;

import io.netty.buffer.ByteBuf;
import io.quorumlog.storage.BatchHeader;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/** Prints either the header of a record batch, or its records that pass {@code offsetFilter}. */
record BatchPrinter(RowPrinter printer, boolean printsBatches, LongPredicate offsetFilter) {
  void printBatch(ByteBuf bytes) {
    try {
      RecordBatch batch = MemoryRecords.readableRecords(bytes.nioBuffer().slice()).firstBatch();
      batch.ensureValid();
      if (printsBatches) {
        printer.printRow(describeBatch(batch));
        return;
      }
      try (var records = batch.streamingIterator(BufferSupplier.NO_CACHING)) {
        while (records.hasNext()) {
          Record record = records.next();
          if (offsetFilter.test(record.offset())) {
            printer.printRow(describeRecord(record));
          }
        }
      }
    } catch (KafkaException | IllegalArgumentException e) {
      printer.reportDamage(
          "cannot decode the batch with baseOffset=%d: %s"
              .formatted(bytes.getLong(BatchHeader.BASE_OFFSET), e.getMessage()));
    }
  }

  private static Row describeBatch(RecordBatch batch) {
    return Row.ofType("Batch")
        .addField("baseOffset", batch.baseOffset())
        .addField("lastOffset", batch.lastOffset())
        .addField("recordCount", batch.countOrNull())
        .addField("leaderEpoch", batch.partitionLeaderEpoch())
        .addField("producerId", batch.producerId())
        .addField("producerEpoch", batch.producerEpoch())
        .addField("baseSequence", batch.baseSequence())
        .addField("maxTimestamp", batch.maxTimestamp())
        .addField("compression", batch.compressionType())
        .addField("sizeBytes", batch.sizeInBytes())
        .addField("checksum", batch.checksum());
  }

  private static Row describeRecord(Record record) {
    List<Row> headers =
        Arrays.stream(record.headers())
            .map(
                header ->
                    new Row()
                        .addField("key", header.key())
                        .addBytes("value", Utils.wrapNullable(header.value())))
            .toList();
    return Row.ofType("Record")
        .addField("offset", record.offset())
        .addField("timestamp", record.timestamp())
        .addBytes("key", record.key())
        .addBytes("value", record.value())
        .addField("headers", headers);
  }
}
