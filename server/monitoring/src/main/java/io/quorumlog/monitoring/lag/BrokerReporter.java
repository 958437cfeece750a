package io.quorumlog.monitoring.lag;

import io.netty.buffer.ByteBuf;
import io.quorumlog.broker.BrokerNode;
import io.quorumlog.common.PartitionId;
import io.quorumlog.coordinator.state.StoredGroup;
import io.quorumlog.monitoring.lag.BrokerReport.GroupOffsets;
import io.quorumlog.monitoring.lag.BrokerReport.LedPartition;
import io.quorumlog.replication.Replica;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.Service;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/**
 * Reports a broker's high watermarks and committed offsets to a controller. Runs on the broker's
 * loop.
 */
public final class BrokerReporter implements ConnectionHandler {
  /** Keeps a report within a few milliseconds of the loop's time. */
  private static final int MAX_OFFSET_COUNT = 100_000;

  private final BrokerNode broker;
  private final int brokerId;
  private final Connection connection;

  private BrokerReporter(BrokerNode broker, int brokerId, Connection connection) {
    this.broker = broker;
    this.brokerId = brokerId;
    this.connection = connection;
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
    List<GroupOffsets> groups = new ArrayList<>();
    boolean isComplete = collectGroups(groups);
    connection.sendMessage(
        BrokerReport.CODEC, new BrokerReport(collectPartitions(), groups, isComplete));
  }

  @Override
  public void handleWritable() {
    connection.setReadEnabled(true);
  }

  @Override
  public void handleClose(CloseReason reason) {}

  private List<LedPartition> collectPartitions() {
    List<LedPartition> partitions = new ArrayList<>();
    for (PartitionId partitionId :
        broker.getMetadataView().getImage().listPartitionsOfBroker(brokerId)) {
      Replica replica = broker.getReplicas().getReplica(partitionId);
      if (replica != null && replica.isLeader()) {
        partitions.add(
            new LedPartition(
                partitionId,
                replica.getLog().getStartOffset(),
                replica.getLog().getHighWatermark()));
      }
    }
    return partitions;
  }

  /** Returns whether all groups were added. */
  private boolean collectGroups(List<GroupOffsets> groups) {
    List<StoredGroup> storedGroups = broker.getCoordinator().listStoredGroups();
    if (storedGroups == null) {
      return false;
    }
    int offsetCount = 0;
    for (StoredGroup group : storedGroups) {
      for (UUID topicId : group.getTopicIds()) {
        if (offsetCount >= MAX_OFFSET_COUNT) {
          return false;
        }
        int[] indexes = group.listPartitionIndexes(topicId);
        long[] offsets =
            Arrays.stream(indexes)
                .mapToLong(index -> group.getOffset(topicId, index).offset())
                .toArray();
        groups.add(new GroupOffsets(group.getGroupId(), topicId, indexes, offsets));
        offsetCount += indexes.length;
      }
    }
    return true;
  }
}
