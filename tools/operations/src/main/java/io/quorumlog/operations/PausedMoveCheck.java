package io.quorumlog.operations;

import io.quorumlog.common.Lists;
import io.quorumlog.common.StartupException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;

/**
 * Ends the wait for moves of which none can continue, because their receivers lack disk space or
 * their brokers are down.
 */
final class PausedMoveCheck {
  static final Duration CHECK_INTERVAL = Duration.ofSeconds(15);

  /** Consecutive checks must agree, because a checkpoint takes space for a short time. */
  private static final int FULL_BROKER_CHECK_COUNT = 2;

  /** These span a minute, so that the restart of a broker does not end the wait. */
  private static final int DOWN_BROKER_CHECK_COUNT = 5;

  /** The brokers for which the moves of all {@code partitionIds} wait. */
  private record Pause(
      Set<TopicPartition> partitionIds, Set<Integer> fullIds, Set<Integer> downIds) {
    static final Pause NONE = new Pause(Set.of(), Set.of(), Set.of());

    String describeReasons() {
      List<String> reasons = new ArrayList<>();
      if (!fullIds.isEmpty()) {
        reasons.add(
            "brokers %s lack disk space: repeat this command to plan them again, or free space there"
                .formatted(Lists.abbreviateList(fullIds)));
      }
      if (!downIds.isEmpty()) {
        reasons.add(
            "brokers %s are down: start them, and repeat this command. A decommission plans the moves to a broker that stays down again"
                .formatted(Lists.abbreviateList(downIds)));
      }
      return "the moves of %s are paused, because %s"
          .formatted(Lists.abbreviateList(partitionIds), String.join("; and because ", reasons));
    }
  }

  private final Admin admin;
  private final Duration checkInterval;
  private long checkNanos = System.nanoTime();
  private Pause lastPause = Pause.NONE;
  private int agreeingCheckCount;

  PausedMoveCheck(Admin admin, Duration checkInterval) {
    this.admin = admin;
    this.checkInterval = checkInterval;
  }

  /** Throws a {@link StartupException} if the moves of all {@code partitionIds} stay paused. */
  void checkMoves(Set<TopicPartition> partitionIds) throws InterruptedException {
    if (System.nanoTime() - checkNanos < checkInterval.toNanos()) {
      return;
    }
    Pause pause = Pause.NONE;
    try {
      pause = findPause(partitionIds);
    } catch (StartupException e) {
      // A move outlasts the failure of a request.
      if (!AdminCalls.isCausedBy(e, RetriableException.class)) {
        throw e;
      }
    }
    boolean agrees =
        pause.partitionIds.equals(lastPause.partitionIds)
            && pause.downIds.equals(lastPause.downIds);
    agreeingCheckCount = agrees ? agreeingCheckCount + 1 : 1;
    if (!pause.equals(Pause.NONE)
        && agreeingCheckCount
            >= (pause.downIds.isEmpty() ? FULL_BROKER_CHECK_COUNT : DOWN_BROKER_CHECK_COUNT)) {
      throw new StartupException(pause.describeReasons());
    }
    lastPause = pause;
    checkNanos = System.nanoTime();
  }

  private Pause findPause(Set<TopicPartition> partitionIds) throws InterruptedException {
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
    ClusterState state = ClusterState.readBrokers(admin);
    DiskUsage usage = state.readDiskUsage(admin, receiverIds);
    Set<Integer> fullIds = new TreeSet<>();
    Set<Integer> downIds = new TreeSet<>();
    for (Partition partition : partitions) {
      List<Integer> pausedReceiverIds = usage.listPausedReceiverIds(partition);
      List<Integer> awaitedDownIds =
          listAwaitedIds(partition).stream().filter(id -> !state.isRunning(id)).toList();
      if (!pausedReceiverIds.isEmpty()) {
        fullIds.addAll(pausedReceiverIds);
      } else if (!awaitedDownIds.isEmpty()) {
        downIds.addAll(awaitedDownIds);
      } else {
        return Pause.NONE;
      }
    }
    return partitions.isEmpty() ? Pause.NONE : new Pause(partitionIds, fullIds, downIds);
  }

  /**
   * A move waits for a leader, then for its receivers, and then for enough of the other targets to
   * be in sync.
   */
  private static List<Integer> listAwaitedIds(Partition partition) {
    if (partition.leaderId() < 0) {
      return partition.replicaIds();
    }
    List<Integer> laggingIds =
        partition.targetIds().stream().filter(id -> !partition.isrIds().contains(id)).toList();
    List<Integer> receiverIds = laggingIds.stream().filter(partition.addedIds()::contains).toList();
    return receiverIds.isEmpty() ? laggingIds : receiverIds;
  }
}
