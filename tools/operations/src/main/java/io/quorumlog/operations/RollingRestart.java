package io.quorumlog.operations;

import io.quorumlog.common.BrokerIds;
import io.quorumlog.common.StartupException;
import io.quorumlog.protocol.admin.BrokerStatus;
import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.QuorumInfo;
import org.jspecify.annotations.Nullable;

/**
 * Restarts nodes in turn, each once it is safe to stop. The active controller comes after the
 * standbys, so that there is one election.
 *
 * @param maxBrokerCount the most brokers of one rack that restart together, or null for one of each
 *     cell
 */
public record RollingRestart(
    StopCheck check, Restarter restarter, @Nullable Integer maxBrokerCount, Progress progress) {
  private static final Duration NO_TIMEOUT = ChronoUnit.FOREVER.getDuration();

  /**
   * The longest wait for a batch's leaderships before the next batch stops. A slow broker, or a
   * raised {@code leader.failback.delay.ms}, must not stop the restart.
   */
  private static final Duration FAILBACK_TIMEOUT = Duration.ofSeconds(20);

  /** Stops and starts processes. */
  @FunctionalInterface
  public interface Restarter {
    /** Returns once the old processes have exited and new ones have been started. */
    void restartNodes(Set<Integer> nodeIds) throws IOException, InterruptedException;

    /** Runs before each stop check and during each wait. It may block, or fail the restart. */
    default void checkRestartedNodes() throws InterruptedException {}
  }

  /**
   * Restarts {@code selectedIds}, or all running nodes if it is empty, and waits for balanced
   * leadership.
   */
  public void restartNodes(Set<Integer> selectedIds) throws IOException, InterruptedException {
    Admin admin = check.admin();
    // This also refuses unknown ids before anything is stopped.
    check.findUnsafeReasons(selectedIds);
    Set<Integer> brokerIds =
        selectIds(
            OperationsClient.readBrokers(admin, Set.of()).values(),
            broker ->
                broker.isActive()
                    ? selectedIds.isEmpty() || BrokerIds.sharesNode(broker.brokerId(), selectedIds)
                    : selectedIds.contains(broker.brokerId()));
    restartControllers(nodeId -> selectedIds.isEmpty() || selectedIds.contains(nodeId));
    restartBrokers(brokerIds, selectedIds, progress::reportStep);
    if (selectedIds.isEmpty()) {
      restartRemainingBrokers(brokerIds);
    } else {
      waitForPreferredLeaders(brokerIds, NO_TIMEOUT);
    }
  }

  void restartControllers(Predicate<Integer> isSelected) throws IOException, InterruptedException {
    QuorumInfo quorum = StopCheck.readQuorum(check.admin());
    for (int voterId :
        quorum.voters().stream()
            .map(QuorumInfo.ReplicaState::replicaId)
            .filter(isSelected)
            .sorted(Comparator.comparing(voterId -> voterId == quorum.leaderId()))
            .toList()) {
      restartOnceSafe(Set.of(voterId));
      waitForVoter(voterId);
    }
  }

  /** Restarts the brokers that run and are not in {@code restartedIds}. Fails if others remain. */
  private void restartRemainingBrokers(Set<Integer> restartedIds)
      throws IOException, InterruptedException {
    while (true) {
      waitForPreferredLeaders(restartedIds, NO_TIMEOUT);
      Map<Integer, BrokerStatus> remaining = OperationsClient.readBrokers(check.admin(), Set.of());
      remaining
          .values()
          .removeIf(
              broker ->
                  restartedIds.contains(broker.brokerId())
                      || (broker.isActive()
                          && BrokerIds.sharesNode(broker.brokerId(), restartedIds)));
      if (remaining.isEmpty()) {
        return;
      }
      Set<Integer> activeIds = selectIds(remaining.values(), BrokerStatus::isActive);
      if (activeIds.isEmpty()
          && remaining.keySet().stream().allMatch(id -> BrokerIds.sharesNode(id, restartedIds))) {
        throw new StartupException(
            "brokers %s are still fenced after the restart of their nodes: replace their disks, or decommission them. All other nodes are done"
                .formatted(remaining.keySet()));
      }
      if (activeIds.isEmpty()) {
        throw new StartupException(
            "brokers %s are fenced, and have not been restarted: pass their ids to restart them, or decommission them. All other nodes are done"
                .formatted(remaining.keySet()));
      }
      restartBrokers(activeIds, Set.of(), progress::reportStep);
      restartedIds.addAll(activeIds);
    }
  }

  /**
   * Restarts those of {@code brokerIds} that stay registered, rack by rack, each with the other
   * brokers of its node. A fenced broker may be frozen or stopped on purpose, so it is awaited
   * unless it is in {@code selectedIds}.
   */
  void restartBrokers(
      Set<Integer> brokerIds, Set<Integer> selectedIds, Consumer<String> countOutput)
      throws IOException, InterruptedException {
    Set<Integer> pendingIds = new TreeSet<>(brokerIds);
    pendingIds.addAll(
        selectIds(
            OperationsClient.readBrokers(check.admin(), Set.of()).values(),
            broker -> broker.isActive() && BrokerIds.sharesNode(broker.brokerId(), brokerIds)));
    int totalCount = pendingIds.size();
    while (!pendingIds.isEmpty()) {
      List<BrokerStatus> candidates =
          readRegisteredBrokers(pendingIds).stream()
              .filter(broker -> broker.isActive() || selectedIds.contains(broker.brokerId()))
              .toList();
      if (!candidates.isEmpty()) {
        Set<Integer> batchIds = RestartBatches.selectBatch(candidates, maxBrokerCount);
        pendingIds.removeIf(brokerId -> BrokerIds.sharesNode(brokerId, batchIds));
        restartOnceSafe(batchIds);
        waitForBrokers(batchIds);
        if (!pendingIds.isEmpty()) {
          // A broker without leaderships would get those of the next batch all at once, before its
          // code is compiled (journal/returning-rack-copy.md).
          waitForPreferredLeaders(batchIds, FAILBACK_TIMEOUT);
        }
        countOutput.accept(
            "%d of %d brokers are done.".formatted(totalCount - pendingIds.size(), totalCount));
      } else if (!pendingIds.isEmpty()) {
        waitForNextPoll(
            "brokers %s were fenced before their restart: start or decommission them"
                .formatted(pendingIds));
      }
    }
  }

  void restartOnceSafe(Set<Integer> nodeIds) throws IOException, InterruptedException {
    restarter.checkRestartedNodes();
    for (List<String> reasons = check.findUnsafeReasons(nodeIds);
        !reasons.isEmpty();
        reasons = check.findUnsafeReasons(nodeIds)) {
      waitForNextPoll(
          "it is not safe to stop %s: %s".formatted(nodeIds, String.join("; ", reasons)));
    }
    progress.reportStep("Restarting " + nodeIds);
    restarter.restartNodes(nodeIds);
  }

  private void waitForVoter(int voterId) throws InterruptedException {
    long restartNanos = System.nanoTime();
    while (true) {
      long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - restartNanos);
      if (StopCheck.listCurrentVoters(StopCheck.readQuorum(check.admin()), elapsedMillis)
          .contains(voterId)) {
        return;
      }
      waitForNextPoll("controller %d has not caught up".formatted(voterId));
    }
  }

  /**
   * Removes those from {@code brokerIds}, which must not be empty, that are no longer registered.
   */
  private Collection<BrokerStatus> readRegisteredBrokers(Set<Integer> brokerIds)
      throws InterruptedException {
    Map<Integer, BrokerStatus> brokers = OperationsClient.readBrokers(check.admin(), brokerIds);
    Set<Integer> unregisteredIds = new TreeSet<>(brokerIds);
    unregisteredIds.removeAll(brokers.keySet());
    if (brokerIds.removeAll(unregisteredIds)) {
      progress.reportStep("Brokers %s have been unregistered.".formatted(unregisteredIds));
    }
    return brokers.values();
  }

  void waitForBrokers(Set<Integer> restartedIds) throws InterruptedException {
    Set<Integer> brokerIds = new TreeSet<>(restartedIds);
    while (!brokerIds.isEmpty()) {
      Collection<BrokerStatus> brokers = readRegisteredBrokers(brokerIds);
      Set<Integer> startingIds = selectIds(brokers, broker -> !broker.isActive());
      List<BrokerStatus> laggingBrokers =
          brokers.stream().filter(broker -> broker.laggingPartitionCount() > 0).toList();
      Set<Integer> laggingIds = selectIds(laggingBrokers, _ -> true);
      if (!startingIds.isEmpty()) {
        waitForNextPoll("brokers %s are starting".formatted(startingIds));
      } else if (laggingBrokers.isEmpty()) {
        return;
      } else if (laggingBrokers.stream().allMatch(BrokerStatus::refusesReplicatedBatches)) {
        progress.reportStep("Brokers %s lack disk space to catch up.".formatted(laggingIds));
        return;
      } else {
        waitForNextPoll(
            "brokers %s lag in %d partitions%s"
                .formatted(
                    laggingIds,
                    laggingBrokers.stream().mapToInt(BrokerStatus::laggingPartitionCount).sum(),
                    BrokerStatus.formatSlowestCatchUp(laggingBrokers)));
      }
    }
  }

  /**
   * Waits until {@code brokerIds} lead the partitions that prefer them, or lack disk space. Returns
   * those that do not after {@code timeout}.
   */
  Set<Integer> waitForPreferredLeaders(Set<Integer> brokerIds, Duration timeout)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    Set<Integer> awaitedIds = brokerIds;
    while (!awaitedIds.isEmpty()) {
      List<BrokerStatus> brokers =
          OperationsClient.readBrokers(check.admin(), awaitedIds).values().stream()
              .filter(broker -> broker.missingLeadershipCount() > 0)
              .toList();
      if (brokers.isEmpty()) {
        break;
      }
      awaitedIds = selectIds(brokers, _ -> true);
      int partitionCount = brokers.stream().mapToInt(BrokerStatus::missingLeadershipCount).sum();
      if (brokers.stream().allMatch(BrokerStatus::refusesProducers)) {
        progress.reportStep(
            "Brokers %s lack disk space, so other replicas lead %d of their partitions."
                .formatted(awaitedIds, partitionCount));
        break;
      }
      if (Duration.ofNanos(System.nanoTime() - startNanos).compareTo(timeout) > 0) {
        return awaitedIds;
      }
      waitForNextPoll(
          "%d partitions have yet to return to their preferred leaders".formatted(partitionCount));
    }
    return Set.of();
  }

  private void waitForNextPoll(String status) throws InterruptedException {
    progress.waitForNextPoll(status);
    restarter.checkRestartedNodes();
  }

  private static Set<Integer> selectIds(
      Collection<BrokerStatus> brokers, Predicate<BrokerStatus> condition) {
    return brokers.stream()
        .filter(condition)
        .map(BrokerStatus::brokerId)
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
