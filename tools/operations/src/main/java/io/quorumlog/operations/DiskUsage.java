package io.quorumlog.operations;

import io.quorumlog.storage.StorageSettings;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.LogDirDescription;
import org.apache.kafka.clients.admin.ReplicaInfo;
import org.apache.kafka.common.TopicPartition;

/** The free space and the replica sizes of running brokers. */
final class DiskUsage {
  /** A plan leaves this part of the space for copies to new records and storage overhead. */
  private static final double RESERVED_SHARE = 0.1;

  /** How much more each broker can store before its copies pause. */
  private final Map<Integer, Long> headroomBytesByBrokerId = new HashMap<>();

  private final Map<Integer, Map<TopicPartition, ReplicaInfo>> replicasByBrokerId = new HashMap<>();
  private final Set<Integer> refusingBrokerIds = new HashSet<>();
  private final Set<Integer> nearlyFullBrokerIds = new HashSet<>();

  void addBroker(int brokerId, LogDirDescription directory, long minFreeBytes) {
    replicasByBrokerId.put(brokerId, directory.replicaInfos());
    directory
        .usableBytes()
        .ifPresent(
            usableBytes ->
                headroomBytesByBrokerId.put(
                    brokerId, Math.max(0, usableBytes - minFreeBytes) - minFreeBytes / 2));
    if (StorageSettings.isDiskFull(directory.usableBytes().orElse(Long.MAX_VALUE), minFreeBytes)) {
      refusingBrokerIds.add(brokerId);
    }
    if (directory.usableBytes().orElse(Long.MAX_VALUE) < minFreeBytes) {
      nearlyFullBrokerIds.add(brokerId);
    }
  }

  /** Such a broker accepts no writes as a leader, but may still follow. */
  boolean refusesProducers(int brokerId) {
    return nearlyFullBrokerIds.contains(brokerId);
  }

  /** Returns the brokers that have answered. */
  Set<Integer> getBrokerIds() {
    return replicasByBrokerId.keySet();
  }

  /** Such a broker leaves an ISR at the partition's next write. */
  boolean refusesReplicatedBatches(int brokerId) {
    return refusingBrokerIds.contains(brokerId);
  }

  /** Returns whether {@code brokerId} is known to have too little space to receive a replica. */
  boolean isFull(int brokerId) {
    return headroomBytesByBrokerId.getOrDefault(brokerId, Long.MAX_VALUE) <= 0;
  }

  /** Returns the receivers of a move of {@code partition} whose copy waits for space. */
  List<Integer> listPausedReceiverIds(Partition partition) {
    return partition.addedIds().stream()
        .filter(
            id ->
                isFull(id)
                    && partition.targetIds().contains(id)
                    && !partition.isrIds().contains(id))
        .toList();
  }

  /**
   * Returns how much a plan may copy to each broker, after the unfinished copies of {@code
   * partitions}. A negative value excludes the broker.
   */
  Map<Integer, Long> computeAvailableBytes(List<Partition> partitions) {
    Map<Integer, Long> availableBytes = new HashMap<>(headroomBytesByBrokerId);
    availableBytes.replaceAll(
        (brokerId, bytes) -> isFull(brokerId) ? -1 : (long) (bytes * (1 - RESERVED_SHARE)));
    for (Partition partition : partitions) {
      for (int brokerId : partition.targetIds()) {
        if (!partition.isrIds().contains(brokerId)) {
          long missingBytes = getSizeBytes(partition) - getReplicaBytes(partition, brokerId);
          availableBytes.computeIfPresent(brokerId, (_, bytes) -> bytes - missingBytes);
        }
      }
    }
    return availableBytes;
  }

  /** Returns the size of the largest replica on a running broker. */
  long getSizeBytes(Partition partition) {
    return partition.replicaIds().stream()
        .mapToLong(brokerId -> getReplicaBytes(partition, brokerId))
        .max()
        .orElse(0);
  }

  private long getReplicaBytes(Partition partition, int brokerId) {
    ReplicaInfo replica = replicasByBrokerId.getOrDefault(brokerId, Map.of()).get(partition.id());
    return replica == null ? 0 : replica.size();
  }
}
