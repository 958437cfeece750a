package io.quorumlog.monitoring.lag;

import io.netty.buffer.ByteBuf;
import io.quorumlog.broker.BrokerNode;
import io.quorumlog.common.PartitionId;
import io.quorumlog.coordinator.state.StoredGroup;
import io.quorumlog.coordinator.state.TopicOffsets;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.monitoring.lag.BrokerReport.GroupOffsets;
import io.quorumlog.monitoring.lag.BrokerReport.LedPartition;
import io.quorumlog.replication.Replica;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.Service;
import io.quorumlog.storage.ReadableLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * Reports a broker's high watermarks and committed offsets to a controller. Runs on the broker's
 * loop.
 */
public final class BrokerReporter implements ConnectionHandler {
  /** Keeps a page within about a millisecond of the loop's time. */
  private static final int MAX_PAGE_ROW_COUNT = 10_000;

  /** What a partition, or a group's topic, costs in rows of one offset. */
  private static final int ENTRY_ROW_COUNT = 10;

  /** The encoded size of one offset. Each of a group's topics repeats the group's id. */
  private static final int ROW_BYTES = 12;

  private final BrokerNode broker;
  private final Connection connection;
  private final Iterator<PartitionId> remainingPartitions;
  private final ArrayDeque<StoredGroup> remainingGroups = new ArrayDeque<>();

  /** The topics of the last removed group that no page has reported yet. */
  private final ArrayDeque<GroupOffsets> remainingTopics = new ArrayDeque<>();

  /** The offsets partition of {@link #remainingGroups}. */
  private int offsetsPartitionIndex;

  private BrokerReporter(BrokerNode broker, int brokerId, Connection connection) {
    this.broker = broker;
    this.connection = connection;
    remainingPartitions =
        broker.getMetadataView().getImage().listPartitionsOfBroker(brokerId).iterator();
  }

  public static void serveReports(BrokerNode broker, int brokerId) {
    broker
        .getLoop()
        .getNetwork()
        .serve(Service.MONITORING, connection -> new BrokerReporter(broker, brokerId, connection));
  }

  @Override
  public void handleFrame(ByteBuf frame) {
    connection.setReadEnabled(connection.isWritable());
    connection.sendMessage(BrokerReport.CODEC, collectPage());
  }

  @Override
  public void handleWritable() {
    connection.setReadEnabled(true);
  }

  @Override
  public void handleClose(CloseReason reason) {}

  private BrokerReport collectPage() {
    List<LedPartition> partitions = new ArrayList<>();
    List<GroupOffsets> groups = new ArrayList<>();
    List<Integer> completedIndexes = new ArrayList<>();
    TopicImage offsetsTopic =
        broker.getMetadataView().getImage().getTopic(TopicImage.OFFSETS_TOPIC_NAME);
    int rowCount = 0;
    while (rowCount < MAX_PAGE_ROW_COUNT && hasRemainingEntries()) {
      rowCount += ENTRY_ROW_COUNT;
      if (hasRemainingOffsets()) {
        if (remainingTopics.isEmpty()) {
          collectOffsets(remainingGroups.remove());
        } else {
          GroupOffsets topic = remainingTopics.remove();
          groups.add(topic);
          rowCount += topic.offsets().length + topic.groupId().length() / ROW_BYTES;
        }
        if (!hasRemainingOffsets()) {
          completedIndexes.add(offsetsPartitionIndex);
        }
        continue;
      }
      PartitionId partitionId = remainingPartitions.next();
      Replica replica = broker.getReplicas().getReplica(partitionId);
      if (replica != null && replica.isLeader() && replica.isHighWatermarkCurrent()) {
        ReadableLog log = replica.getLog();
        partitions.add(
            new LedPartition(
                partitionId,
                log.getEarliestOffset(),
                log.getStableOffset(),
                log.getHighWatermark(),
                log.getOpenTransactionAgeMillis()));
        if (offsetsTopic != null && offsetsTopic.getId().equals(partitionId.topicId())) {
          startOffsetsPartition(partitionId.partitionIndex(), completedIndexes);
        }
      }
    }
    return new BrokerReport(partitions, groups, completedIndexes, !hasRemainingEntries());
  }

  private boolean hasRemainingEntries() {
    return hasRemainingOffsets() || remainingPartitions.hasNext();
  }

  private boolean hasRemainingOffsets() {
    return !remainingTopics.isEmpty() || !remainingGroups.isEmpty();
  }

  private void startOffsetsPartition(int partitionIndex, List<Integer> completedIndexes) {
    List<StoredGroup> groups = broker.getCoordinator().listStoredGroups(partitionIndex);
    if (groups != null) {
      offsetsPartitionIndex = partitionIndex;
      remainingGroups.addAll(groups);
      if (groups.isEmpty()) {
        completedIndexes.add(partitionIndex);
      }
    }
  }

  private void collectOffsets(StoredGroup group) {
    for (TopicOffsets topic : group.takeSnapshots()) {
      remainingTopics.add(
          new GroupOffsets(
              group.getGroupId(), topic.topicId(), topic.partitionIndexes(), topic.offsets()));
    }
    for (String topicName : broker.getCoordinator().listSubscribedTopics(group.getGroupId())) {
      TopicImage topic = broker.getMetadataView().getImage().getTopic(topicName);
      if (topic != null && !group.getTopicIds().contains(topic.getId())) {
        remainingTopics.add(
            new GroupOffsets(group.getGroupId(), topic.getId(), new int[0], new long[0]));
      }
    }
  }
}
