package io.quorumlog.operations;

import io.quorumlog.common.Lists;
import io.quorumlog.common.StartupException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;

/** Ends the wait for moves of which none can continue, because their receivers lack disk space. */
final class PausedMoveCheck {
  /** Two checks must agree, because a checkpoint takes space for a short time. */
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(15);

  private final Admin admin;
  private long checkNanos = System.nanoTime();
  private Set<TopicPartition> pausedIds = Set.of();

  PausedMoveCheck(Admin admin) {
    this.admin = admin;
  }

  /** Throws a {@link StartupException} if the moves of all {@code partitionIds} stay paused. */
  void checkMoves(Set<TopicPartition> partitionIds) throws InterruptedException {
    if (System.nanoTime() - checkNanos < CHECK_INTERVAL.toNanos()) {
      return;
    }
    Set<Integer> fullIds = Set.of();
    try {
      fullIds = findBlockingBrokerIds(partitionIds);
    } catch (StartupException e) {
      // A move outlasts the failure of a receiver.
      if (!AdminCalls.isCausedBy(e, RetriableException.class)) {
        throw e;
      }
    }
    if (!fullIds.isEmpty() && pausedIds.equals(partitionIds)) {
      throw new StartupException(
          "the moves of %s are paused, because brokers %s lack disk space: repeat this command to plan them again, or free space there"
              .formatted(Lists.abbreviateList(partitionIds), Lists.abbreviateList(fullIds)));
    }
    pausedIds = fullIds.isEmpty() ? Set.of() : partitionIds;
    checkNanos = System.nanoTime();
  }

  /** Returns the receivers that lack space, or nothing if any of the moves can continue. */
  private Set<Integer> findBlockingBrokerIds(Set<TopicPartition> partitionIds)
      throws InterruptedException {
    List<Partition> partitions =
        ClusterState.readPartitions(
                admin, partitionIds.stream().map(TopicPartition::topic).distinct().toList())
            .stream()
            .filter(partition -> partitionIds.contains(partition.id()))
            .toList();
    Set<Integer> receiverIds =
        partitions.stream()
            .flatMap(partition -> partition.addedIds().stream())
            .collect(Collectors.toSet());
    DiskUsage usage = ClusterState.readBrokers(admin).readDiskUsage(admin, receiverIds);
    Set<Integer> fullIds = new TreeSet<>();
    for (Partition partition : partitions) {
      List<Integer> pausedReceiverIds = usage.listPausedReceiverIds(partition);
      if (pausedReceiverIds.isEmpty()) {
        return Set.of();
      }
      fullIds.addAll(pausedReceiverIds);
    }
    return fullIds;
  }
}
