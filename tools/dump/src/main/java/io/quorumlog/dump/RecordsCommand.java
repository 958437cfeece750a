package io.quorumlog.dump;

import io.quorumlog.common.StartupException;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.engine.StoredLogs;
import java.io.IOException;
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
      var batches =
          new BatchPrinter(
              printer,
              printsBatches,
              offset -> offset >= log.startOffset() && range.containsOffset(offset));
      logs.visitBatches(
          log.partitionId(),
          range.fromOffset,
          batch -> {
            batches.printBatch(batch);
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
}
