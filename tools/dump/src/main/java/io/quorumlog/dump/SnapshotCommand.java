package io.quorumlog.dump;

import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.ClusterImages;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.raft.log.StoredMetadataLog;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Prints a cluster image. */
@Command(
    name = "snapshot",
    description =
        "Prints the brokers, topics, partitions, users, ACLs and quotas in a node's snapshot.")
final class SnapshotCommand extends DirectoryCommand {
  @Option(
      names = "--replay",
      description = "Applies the entries after the snapshot that are known to be committed.")
  private boolean replaysEntries;

  @Override
  void printRows(DataDirectory directory, RowPrinter printer) throws IOException {
    StoredMetadataLog log = directory.readMetadataLog();
    ClusterImage image =
        ClusterImages.replayLog(
            log, replaysEntries ? log.commitOffset() : log.entries().getStartOffset());
    printer.printRow(
        Row.ofType("Snapshot")
            .addField("endOffset", image.getEndOffset())
            .addField("laterEntryCount", log.entries().getEndOffset() - image.getEndOffset())
            .addField("features", image.getFeatures())
            .addField("lastBrokerEpoch", image.getLastBrokerEpoch())
            .addField("voterSet", log.findVoters(image.getEndOffset())));
    image
        .getBrokers()
        .forEach(broker -> printer.printRow(Row.ofType("Broker").addComponents(broker)));
    printer.printRow(Row.ofType("BrokerConfigs").addComponents(image.getBrokerConfigs()));
    image
        .getSecurity()
        .listChanges()
        .forEach(change -> printer.printRow(Row.ofVariant((Record) change)));
    image.getTopics().forEach(topic -> printTopic(topic, printer));
  }

  private static void printTopic(TopicImage topic, RowPrinter printer) {
    printer.printRow(
        Row.ofType("Topic")
            .addField("topic", topic.getName())
            .addField("topicId", topic.getId())
            .addField("partitionCount", topic.getPartitionCount())
            .addField("configOverrides", topic.getConfig().overrides()));
    for (int index = 0; index < topic.getPartitionCount(); index++) {
      PartitionState partition = topic.getPartition(index);
      printer.printRow(
          Row.ofType("Partition")
              .addField("topic", topic.getName())
              .addField("partition", index)
              .addComponents(partition)
              .addField("isr", partition.selectReplicas(partition.isrMask())));
    }
  }
}
