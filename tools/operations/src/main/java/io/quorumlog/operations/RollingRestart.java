package io.quorumlog.operations;

import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.QuorumInfo;
import org.apache.kafka.common.Node;

/**
 * Restarts nodes in turn, each once it is safe to stop. The active controller comes after the
 * standbys, so that there is one election.
 *
 * @param maxBrokerCount the most brokers of one rack that restart together
 */
public record RollingRestart(
    StopCheck check, Restarter restarter, int maxBrokerCount, Progress progress) {
  /** Stops and starts processes. */
  @FunctionalInterface
  public interface Restarter {
    /** Returns once the old processes have exited and new ones have been started. */
    void restartNodes(Set<Integer> nodeIds) throws IOException, InterruptedException;
  }

  /**
   * Restarts {@code selectedIds}, or all running nodes if it is empty, and waits for balanced
   * leadership.
   */
  public void restartNodes(Set<Integer> selectedIds) throws IOException, InterruptedException {
    Admin admin = check.admin();
    // This also refuses unknown ids before anything is stopped.
    check.findUnsafeReasons(selectedIds);
    Predicate<Integer> isSelected = nodeId -> selectedIds.isEmpty() || selectedIds.contains(nodeId);
    ClusterState initialState = ClusterState.readBrokers(admin);
    Set<Integer> brokerIds =
        initialState.brokersById().keySet().stream()
            .filter(selectedIds.isEmpty() ? initialState::isRunning : selectedIds::contains)
            .collect(Collectors.toCollection(TreeSet::new));
    QuorumInfo quorum = StopCheck.readQuorum(admin);
    for (int voterId :
        quorum.voters().stream()
            .map(QuorumInfo.ReplicaState::replicaId)
            .filter(isSelected)
            .sorted(Comparator.comparing(voterId -> voterId == quorum.leaderId()))
            .toList()) {
      restartOnceSafe(Set.of(voterId));
      waitForVoter(voterId);
    }
    restartBrokers(brokerIds, selectedIds);
    if (selectedIds.isEmpty()) {
      restartRemainingBrokers(brokerIds);
    } else {
      waitForPreferredLeaders();
    }
  }

  /** Restarts the brokers that run and are not in {@code restartedIds}, and names the others. */
  private void restartRemainingBrokers(Set<Integer> restartedIds)
      throws IOException, InterruptedException {
    while (true) {
      waitForPreferredLeaders();
      ClusterState state = ClusterState.readBrokers(check.admin());
      Set<Integer> remainingIds = new TreeSet<>(state.brokersById().keySet());
      remainingIds.removeAll(restartedIds);
      List<Integer> runningIds = remainingIds.stream().filter(state::isRunning).toList();
      if (runningIds.isEmpty()) {
        if (!remainingIds.isEmpty()) {
          progress.reportStep(
              "Brokers %s are fenced, and have not been restarted.".formatted(remainingIds));
        }
        return;
      }
      restartBrokers(runningIds, Set.of());
      restartedIds.addAll(runningIds);
    }
  }

  /**
   * Restarts those of {@code brokerIds} that stay registered, rack by rack. A fenced broker may be
   * frozen or stopped on purpose, so it is awaited unless it is in {@code selectedIds}.
   */
  private void restartBrokers(Collection<Integer> brokerIds, Set<Integer> selectedIds)
      throws IOException, InterruptedException {
    Set<Integer> pendingIds = new TreeSet<>(brokerIds);
    ClusterState state = ClusterState.readState(check.admin());
    while (true) {
      pendingIds.retainAll(state.brokersById().keySet());
      if (pendingIds.isEmpty()) {
        return;
      }
      NavigableMap<String, List<Integer>> brokerIdsByRack =
          state.brokersById().values().stream()
              .filter(broker -> pendingIds.contains(broker.id()))
              .filter(broker -> !broker.isFenced() || selectedIds.contains(broker.id()))
              .collect(
                  Collectors.groupingBy(
                      broker -> String.valueOf(broker.rack()),
                      TreeMap::new,
                      Collectors.mapping(Node::id, Collectors.toList())));
      if (brokerIdsByRack.isEmpty()) {
        progress.waitForNextPoll(
            "brokers %s were fenced before their restart: start or decommission them"
                .formatted(pendingIds));
        state = ClusterState.readState(check.admin());
      } else {
        Set<Integer> nextIds =
            selectUnrelatedBrokers(state, brokerIdsByRack.firstEntry().getValue());
        pendingIds.removeAll(nextIds);
        restartOnceSafe(nextIds);
        state = waitForBrokers(nextIds);
      }
    }
  }

  /** Returns the first candidate, and others that share no partition with it or each other. */
  private Set<Integer> selectUnrelatedBrokers(ClusterState state, List<Integer> candidateIds) {
    Set<Integer> brokerIds = new TreeSet<>();
    Set<Integer> peerIds = new HashSet<>();
    for (int brokerId : candidateIds) {
      if (brokerIds.size() < maxBrokerCount && !peerIds.contains(brokerId)) {
        brokerIds.add(brokerId);
        state.partitions().stream()
            .map(Partition::replicaIds)
            .filter(replicaIds -> replicaIds.contains(brokerId))
            .forEach(peerIds::addAll);
      }
    }
    return brokerIds;
  }

  private void restartOnceSafe(Set<Integer> nodeIds) throws IOException, InterruptedException {
    for (List<String> reasons = check.findUnsafeReasons(nodeIds);
        !reasons.isEmpty();
        reasons = check.findUnsafeReasons(nodeIds)) {
      progress.waitForNextPoll(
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
      progress.waitForNextPoll("controller %d has not caught up".formatted(voterId));
    }
  }

  private void removeUnregisteredBrokers(Set<Integer> brokerIds, ClusterState state) {
    Set<Integer> unregisteredIds = new TreeSet<>(brokerIds);
    unregisteredIds.removeAll(state.brokersById().keySet());
    if (brokerIds.removeAll(unregisteredIds)) {
      progress.reportStep("Brokers %s have been unregistered.".formatted(unregisteredIds));
    }
  }

  private ClusterState waitForBrokers(Set<Integer> restartedIds) throws InterruptedException {
    Set<Integer> brokerIds = new TreeSet<>(restartedIds);
    while (true) {
      ClusterState state = ClusterState.readBrokers(check.admin());
      removeUnregisteredBrokers(brokerIds, state);
      if (brokerIds.stream().allMatch(state::isRunning)) {
        break;
      }
      progress.waitForNextPoll("brokers %s are starting".formatted(brokerIds));
    }
    while (true) {
      ClusterState state = ClusterState.readState(check.admin());
      removeUnregisteredBrokers(brokerIds, state);
      List<Integer> laggingIds =
          state.partitions().stream()
              .flatMap(
                  partition ->
                      brokerIds.stream()
                          .filter(
                              id ->
                                  partition.replicaIds().contains(id)
                                      && !partition.addedIds().contains(id)
                                      && !partition.isrIds().contains(id)))
              .toList();
      if (brokerIds.stream().allMatch(state::isRunning)) {
        if (laggingIds.isEmpty()) {
          return state;
        }
        Set<Integer> awaitedIds = new TreeSet<>(laggingIds);
        DiskUsage usage = state.readDiskUsage(check.admin(), awaitedIds);
        if (awaitedIds.stream().allMatch(usage::refusesReplicatedBatches)) {
          progress.reportStep("Brokers %s lack disk space to catch up.".formatted(awaitedIds));
          return state;
        }
      }
      progress.waitForNextPoll(
          "brokers %s lag in %d partitions".formatted(brokerIds, laggingIds.size()));
    }
  }

  private void waitForPreferredLeaders() throws InterruptedException {
    while (true) {
      ClusterState state = ClusterState.readState(check.admin());
      List<Integer> awaitedIds =
          state.partitions().stream()
              .filter(
                  partition ->
                      !partition.hasPreferredLeader()
                          && partition.isrIds().contains(partition.replicaIds().getFirst()))
              .map(partition -> partition.replicaIds().getFirst())
              .toList();
      if (awaitedIds.isEmpty()) {
        return;
      }
      if (state
          .readFullBrokerIds(check.admin(), new TreeSet<>(awaitedIds))
          .containsAll(awaitedIds)) {
        progress.reportStep(
            "Brokers %s lack disk space, so other replicas lead %d of their partitions."
                .formatted(new TreeSet<>(awaitedIds), awaitedIds.size()));
        return;
      }
      progress.waitForNextPoll(
          "%d partitions have yet to return to their preferred leaders"
              .formatted(awaitedIds.size()));
    }
  }
}
