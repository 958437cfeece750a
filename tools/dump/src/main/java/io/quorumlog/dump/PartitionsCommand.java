package io.quorumlog.dump;

import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.storage.engine.StoredLogs;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

/** Lists a broker's logs. */
@Command(
    name = "partitions",
    description = "Lists the partition logs of a broker, with their offsets and sizes.")
final class PartitionsCommand extends DirectoryCommand {
  @Override
  void printRows(DataDirectory directory, RowPrinter printer) throws IOException {
    try (StoredLogs logs = directory.openLogs()) {
      ClusterImage image = directory.readLatestImage();
      logs.listLogs().forEach(log -> printer.printRow(describeLog(log, image)));
    }
  }

  static Row describeLog(StoredLogs.Summary log, ClusterImage image) {
    return Row.ofType("Log")
        .addField("topic", findTopicName(log, image))
        .addField("partition", log.partitionId().partitionIndex())
        .addField("startOffset", log.startOffset())
        .addField("highWatermark", log.highWatermark())
        .addField("endOffset", log.endOffset())
        .addField("lastLeaderEpoch", log.lastLeaderEpoch())
        .addField("sizeBytes", log.sizeBytes())
        .addField("damageMark", log.damage())
        .addField("topicId", log.partitionId().topicId());
  }

  static @Nullable String findTopicName(StoredLogs.Summary log, ClusterImage image) {
    TopicImage topic = image.getTopic(log.partitionId().topicId());
    return topic == null ? null : topic.getName();
  }
}
