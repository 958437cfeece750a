package io.quorumlog.simulation.run;

import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.check.DurableMetadataLog;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a run in the one case in which a single controller rollback is not survived: a witnessed
 * majority elects a voter that lacks a committed entry which the rollback erased, and at most one
 * of the winner's witnesses holds that entry. The case depends on later events, so {@link
 * DiskFaultBudget} could prevent it only by refusing many harmless rollbacks.
 */
final class ControllerRollbackLimit {
  private static final Logger LOG = LoggerFactory.getLogger(ControllerRollbackLimit.class);

  /** Unwinds a run that has left the fault model. */
  static final class ExceededException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** The log that {@code controller} had before a rollback. */
  private record FormerLog(ClusterNode controller, DurableMetadataLog log) {}

  /** An entry that {@code controller} has forgotten and an election has ignored. */
  private record DroppedEntry(ClusterNode controller, int epoch, long endOffset) {}

  private final SimulatedCluster cluster;
  private final Simulator simulator;

  /** A rollback counts until its controller is verified again. */
  private final List<FormerLog> formerLogs = new ArrayList<>();

  /** A former leader may still sync and commit one of these. */
  private final List<DroppedEntry> droppedEntries = new ArrayList<>();

  private long checkedSyncCount;
  private boolean isExceeded;

  ControllerRollbackLimit(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    simulator.addEventListener(this::handleEvent);
    simulator.addInvariantCheck(this::checkDroppedEntries);
  }

  /** Must be called before the disk of {@code node} is replaced. */
  void recordRollback(ClusterNode node) {
    if (cluster.getControllers().contains(node)) {
      formerLogs.add(new FormerLog(node, readLog(node)));
    }
  }

  private void handleEvent(String eventName) {
    if (eventName.equals("raft.voter_verified")) {
      formerLogs.removeIf(former -> isCurrentNode(former.controller()));
    } else if (eventName.equals("raft.elected_by_witnessed_majority")) {
      ClusterNode winner =
          cluster.getControllers().stream().filter(this::isCurrentNode).findFirst().orElseThrow();
      formerLogs.forEach(former -> checkElection(winner, former));
    }
  }

  private void checkElection(ClusterNode winner, FormerLog former) {
    DurableMetadataLog winnerLog = readLog(winner);
    DurableMetadataLog formerLog = former.log();
    // Then every entry that the winner lacks was rightly overwritten or never committed.
    if (formerLog.permitsVoteFor(winnerLog)) {
      return;
    }
    long endOffset = formerLog.startOffset();
    while (winnerLog.containsPrefix(formerLog.getEpoch(endOffset), endOffset)) {
      if (++endOffset > formerLog.getEndOffset()) {
        return;
      }
    }
    // Entries inside the former snapshot are committed, so the first missing one follows the
    // winner's.
    long holderCount = countHolders(winner, Math.min(endOffset, winnerLog.getEndOffset() + 1));
    if (holderCount <= 1) {
      var entry = new DroppedEntry(former.controller(), formerLog.getEpoch(endOffset), endOffset);
      LOG.info(
          "{} won with {} and without {}, holderCount={}", winner, winnerLog, entry, holderCount);
      droppedEntries.add(entry);
      isExceeded |= endOffset == formerLog.startOffset() || hasReachedMajority(entry, true);
    }
  }

  private void checkDroppedEntries() {
    if (droppedEntries.isEmpty()) {
      return;
    }
    long syncCount =
        cluster.getControllers().stream()
            .mapToLong(controller -> controller.getMachine().getDisk().getSyncCount())
            .sum();
    if (isExceeded
        || (syncCount != checkedSyncCount
            && droppedEntries.stream().anyMatch(entry -> hasReachedMajority(entry, false)))) {
      throw new ExceededException();
    }
    checkedSyncCount = syncCount;
  }

  /** After the election, a snapshot that covers the entry's offset may be of the new history. */
  private boolean hasReachedMajority(DroppedEntry entry, boolean countsSnapshots) {
    long otherCopyCount =
        cluster.getControllers().stream()
            .filter(controller -> !controller.equals(entry.controller()))
            .map(ControllerRollbackLimit::readLog)
            .filter(log -> countsSnapshots || log.startOffset() <= entry.endOffset())
            .filter(log -> log.containsPrefix(entry.epoch(), entry.endOffset()))
            .count();
    return otherCopyCount + 1 > cluster.getControllers().size() / 2;
  }

  /** Brokers store only committed entries, so the length of a log shows what it holds. */
  private long countHolders(ClusterNode winner, long endOffset) {
    return winner.getImage().getBrokers().stream()
        .filter(broker -> broker.state() != BrokerRegistration.State.FENCED)
        .filter(broker -> readLog(cluster.getBroker(broker.brokerId())).getEndOffset() >= endOffset)
        .count();
  }

  private boolean isCurrentNode(ClusterNode node) {
    return node.getMachine().equals(simulator.getCurrentMachine());
  }

  private static DurableMetadataLog readLog(ClusterNode node) {
    return DurableMetadataLog.parseFile(
        node.getMachine().getDisk().readDurableBytes(DurableMetadataLog.PATH));
  }
}
