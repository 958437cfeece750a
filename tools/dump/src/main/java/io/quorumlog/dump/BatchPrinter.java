package io.quorumlog.dump;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.TransactionMarker;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.MarkerBatch;
import io.quorumlog.storage.RecordReader;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * Prints either the header of a record batch, or its records that pass {@code offsetFilter}.
 *
 * @param outcomeFinder describes the transaction of a transactional batch
 */
record BatchPrinter(
    RowPrinter printer,
    boolean printsBatches,
    LongPredicate offsetFilter,
    Function<RecordBatch, String> outcomeFinder) {
  BatchPrinter(RowPrinter printer, boolean printsBatches, LongPredicate offsetFilter) {
    this(printer, printsBatches, offsetFilter, _ -> "unknown");
  }

  void printBatch(ByteBuf bytes) {
    try {
      RecordBatch batch = MemoryRecords.readableRecords(bytes.nioBuffer().slice()).firstBatch();
      batch.ensureValid();
      if (printsBatches) {
        printer.printRow(describeBatch(batch));
        return;
      }
      if (MarkerBatch.isMarker(bytes, bytes.readerIndex())) {
        if (offsetFilter.test(batch.baseOffset())) {
          printer.printRow(
              describeMarker(batch, MarkerBatch.decodeMarker(bytes, bytes.readerIndex())));
        }
        return;
      }
      String outcome = batch.isTransactional() ? outcomeFinder.apply(batch) : null;
      try (var records = new RecordReader(bytes.slice(bytes.readerIndex(), batch.sizeInBytes()))) {
        while (records.readNextRecord()) {
          if (offsetFilter.test(records.getOffset())) {
            Row row = describeRecord(records);
            printer.printRow(
                outcome == null
                    ? row
                    : row.addField("producerId", batch.producerId())
                        .addField("transaction", outcome));
          }
        }
      }
    } catch (IOException
        | KafkaException
        | IllegalArgumentException
        | IndexOutOfBoundsException
        | BufferUnderflowException e) {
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

  private static Row describeMarker(RecordBatch batch, TransactionMarker marker) {
    return Row.ofType("Marker")
        .addField("offset", batch.baseOffset())
        .addField("timestamp", batch.maxTimestamp())
        .addField("producerId", marker.producerId())
        .addField("producerEpoch", marker.producerEpoch())
        .addField("transactionNumber", marker.transactionNumber())
        .addField("isCommit", marker.isCommit());
  }

  /** The row holds one copy of the record's bytes, and no object for a header. */
  private static Row describeRecord(RecordReader record) throws IOException {
    ByteBuffer fields = ByteBuffer.allocate(record.getFields().available());
    record.getFields().readNBytes(fields.array(), 0, fields.capacity());
    Row row =
        Row.ofType("Record")
            .addField("offset", record.getOffset())
            .addField("timestamp", record.getTimestampMillis())
            .addBytes("key", readBytes(fields, record.getKeyBytes()))
            .addBytes("value", readField(fields));
    int headerCount = ByteUtils.readVarint(fields);
    ByteBuffer headers = fields.slice();
    // Damage must show before the row's line has begun.
    for (int index = 0; index < headerCount; index++) {
      describeHeader(fields);
    }
    StreamedValue headerList =
        (output, serializers) -> {
          output.writeStartArray();
          for (int index = 0; index < headerCount; index++) {
            describeHeader(headers).getFields().serialize(output, serializers);
          }
          output.writeEndArray();
        };
    return row.addField("headers", headerList);
  }

  private static Row describeHeader(ByteBuffer fields) {
    ByteBuffer key = readField(fields);
    return new Row()
        .addField("key", key == null ? null : StreamedValue.ofText(key))
        .addBytes("value", readField(fields));
  }

  private static @Nullable ByteBuffer readField(ByteBuffer fields) {
    return readBytes(fields, ByteUtils.readVarint(fields));
  }

  private static @Nullable ByteBuffer readBytes(ByteBuffer fields, int sizeBytes) {
    if (sizeBytes < 0) {
      return null;
    }
    ByteBuffer bytes = fields.slice(fields.position(), sizeBytes);
    fields.position(fields.position() + sizeBytes);
    return bytes;
  }
}
