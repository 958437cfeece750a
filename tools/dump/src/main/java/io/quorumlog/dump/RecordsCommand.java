package io.quorumlog.dump;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.StartupException;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.engine.StoredLogs;
import java.io.IOException;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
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

  @Option(
      names = "--producers",
      description =
          "Prints instead the batches whose retries the partition recognizes, for its latest idempotent producers.")
  private boolean printsProducers;

  @Mixin private OffsetRange range = new OffsetRange();

  @Override
  void printRows(DataDirectory directory, RowPrinter printer) throws IOException {
    range.validateOptions();
    try (StoredLogs logs = directory.openLogs()) {
      ClusterImage image = directory.readLatestImage();
      StoredLogs.Summary log = findLog(logs, image, directory);
      printer.printRow(PartitionsCommand.describeLog(log, image));
      if (printsProducers) {
        printProducerBatches(logs.readProducerBatches(log.partitionId()), printer);
        return;
      }
      var batches =
          new BatchPrinter(
              printer,
              printsBatches,
              offset -> offset >= log.startOffset() && range.containsOffset(offset),
              batch ->
                  logs.findOutcome(log.partitionId(), batch.producerId(), batch.lastOffset())
                      .name()
                      .toLowerCase(Locale.ROOT));
      logs.visitBatches(
          log.partitionId(),
          range.fromOffset,
          batch -> {
            batches.printBatch(batch);
            return BatchHeader.getEndOffset(batch, 0) <= range.toOffset;
          });
    }
  }

  /** A batch can be both in memory and in a file, so {@code headers} may repeat it. */
  private void printProducerBatches(ByteBuf headers, RowPrinter printer) {
    Map<Long, Row> rowsByOffset = new TreeMap<>();
    while (headers.isReadable()) {
      ByteBuf header = headers.readSlice(BatchHeader.SIZE_BYTES);
      long baseOffset = header.getLong(BatchHeader.BASE_OFFSET);
      if (range.containsOffset(baseOffset)) {
        rowsByOffset.put(
            baseOffset,
            Row.ofType("ProducerBatch")
                .addField("baseOffset", baseOffset)
                .addField("producerId", header.getLong(BatchHeader.PRODUCER_ID))
                .addField("producerEpoch", header.getShort(BatchHeader.PRODUCER_EPOCH))
                .addField("baseSequence", header.getInt(BatchHeader.BASE_SEQUENCE))
                .addField("lastSequence", BatchHeader.getLastSequence(header, 0)));
      }
    }
    rowsByOffset.values().forEach(printer::printRow);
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
}
