package io.quorumlog.metadata;

import io.quorumlog.raft.log.LogEntry;
import io.quorumlog.raft.log.Snapshot;
import io.quorumlog.raft.log.StoredMetadataLog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;

/** Creates and compares {@link ClusterImage}s. */
public final class ClusterImages {
  private ClusterImages() {}

  /** Returns the image at offset 0. */
  public static ClusterImage createEmpty() {
    return ColumnarImage.EMPTY;
  }

  /**
   * Like {@link #createEmpty}, but the successors index and report only the partitions of {@code
   * brokerId}.
   */
  public static ClusterImage createEmptyForBroker(int brokerId) {
    return ColumnarImage.createEmpty(BrokerPartitionIndex.createForBroker(brokerId));
  }

  /** Returns the image that {@code snapshot} holds. */
  public static ClusterImage decodeSnapshot(Snapshot snapshot) {
    return snapshot.getEndOffset() == 0
        ? createEmpty()
        : MetadataSnapshots.decode(snapshot.getEndOffset(), snapshot.bytes(), createEmpty());
  }

  /** Returns the image at {@code endOffset}, or an empty one if the snapshot is unreadable. */
  public static ClusterImage replayLog(StoredMetadataLog log, long endOffset) {
    Snapshot snapshot = log.snapshot();
    if (snapshot == null) {
      return createEmpty();
    }
    ClusterImage image = decodeSnapshot(snapshot);
    for (LogEntry entry : log.entries().readEntries(snapshot.getEndOffset(), endOffset)) {
      image =
          image
              .applyRecords(image.getEndOffset() + 1, MetadataBatches.decode(entry.payload()))
              .image();
    }
    return image;
  }

  /** Finds the difference between any two images. Topics that they share are skipped. */
  public static MetadataDelta compareImages(ClusterImage previous, ClusterImage image) {
    Set<Integer> changedBrokerIds = new TreeSet<>();
    previous.getBrokers().forEach(broker -> changedBrokerIds.add(broker.brokerId()));
    image.getBrokers().forEach(broker -> changedBrokerIds.add(broker.brokerId()));
    changedBrokerIds.removeIf(
        brokerId ->
            BrokerRegistration.areEquivalent(
                previous.getBroker(brokerId), image.getBroker(brokerId)));

    var changedPartitions = new PartitionList.Builder();
    List<UUID> reconfiguredTopicIds = new ArrayList<>();
    for (TopicImage topic :
        image.getTopics().stream().sorted(Comparator.comparing(TopicImage::getId)).toList()) {
      TopicImage previousTopic = previous.getTopic(topic.getId());
      if (topic.equals(previousTopic)) {
        continue;
      }
      for (int index = 0; index < ((ColumnarTopic) topic).getChunkCount(); index++) {
        PartitionChunk previousChunk = ColumnarTopic.findChunk(previousTopic, index);
        PartitionChunk chunk = ColumnarTopic.findChunk(topic, index);
        long coveredMask =
            ((ColumnarImage) image).brokerIndex.findCoveredRows(previousChunk, chunk);
        if (coveredMask != 0) {
          changedPartitions.addRows(
              topic.getId(), index, coveredMask & chunk.findChangedRows(previousChunk));
        }
      }
      if (previousTopic != null && !previousTopic.getConfig().equals(topic.getConfig())) {
        reconfiguredTopicIds.add(topic.getId());
      }
    }
    List<UUID> deletedTopicIds =
        previous.getTopics().stream()
            .map(TopicImage::getId)
            .filter(topicId -> image.getTopic(topicId) == null)
            .sorted()
            .toList();
    return new MetadataDelta(
        previous,
        image,
        List.copyOf(changedBrokerIds),
        changedPartitions.buildList(),
        List.copyOf(reconfiguredTopicIds),
        deletedTopicIds);
  }
}
