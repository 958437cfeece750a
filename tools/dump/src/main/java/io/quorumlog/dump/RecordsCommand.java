package io.quorumlog.dump;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.StartupException;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.engine.StoredLogs;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints one log of a broker. */
@Command(
    name = "records",
    description = "Prints one partition's records from a broker's segments and write-ahead log.")
final class RecordsCommand extends DirectoryCommand {
  @Option(
      names = "--topic",
      required = true,
      paramLabel = "NAME|ID",
      description = "The topic's name, or its id as `dump partitions` prints it.")
  private String topic = "";

  @Option(
      names = "--partition",
      required = true,
      paramLabel = "INDEX",
      description = "The partition.")
  private int partitionIndex;

  @Option(names = "--batches", description = "Prints each batch's header instead of its records.")
  private boolean printsBatches;

  @Mixin private OffsetRange range = new OffsetRange();

  @Override
  void printRows(DataDirectory directory, RowPrinter printer) throws IOException {
    range.validateOptions();
    try (StoredLogs logs = directory.openLogs()) {
      ClusterImage image = directory.readLatestImage();
      StoredLogs.Summary log = findLog(logs, image, directory);
      printer.printRow(PartitionsCommand.describeLog(log, image));
      logs.visitBatches(
          log.partitionId(),
          range.fromOffset,
          batch -> {
            printBatch(batch, log.startOffset(), printer);
            return BatchHeader.getEndOffset(batch, 0) <= range.toOffset;
          });
    }
  }

  private StoredLogs.Summary findLog(StoredLogs logs, ClusterImage image, DataDirectory directory) {
    for (StoredLogs.Summary log : logs.listLogs()) {
      if (log.partitionId().partitionIndex() == partitionIndex
          && (topic.equals(PartitionsCommand.findTopicName(log, image))
              || topic.equals(log.partitionId().topicId().toString()))) {
        return log;
      }
    }
    throw new StartupException(
        "%s has no log of topic %s and partition %d; `quorumlog dump partitions` lists its logs"
            .formatted(directory.path(), topic, partitionIndex));
  }

  private void printBatch(ByteBuf bytes, long startOffset, RowPrinter printer) {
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
          if (record.offset() >= startOffset && range.containsOffset(record.offset())) {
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
