package io.quorumlog.simulation;

import io.netty.buffer.Unpooled;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.raft.log.QuorumState;
import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.check.DurableMetadataLog;
import io.quorumlog.simulation.check.History;
import io.quorumlog.simulation.check.Observation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Notices the elections that may drop committed metadata: those by a witnessed majority while a
 * controller's rollback is not repaired. It fails the run if a broker has acted on a dropped entry.
 * Otherwise the run continues, and the checks ignore the images of the nodes that hold such entries
 * until those nodes halt.
 */
public final class MetadataForks {
  /** Entries up to {@code lastOldEpoch} that {@code winnerLog} lacks may be dropped. */
  private record Fork(DurableMetadataLog winnerLog, int lastOldEpoch) {}

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final History history;
  private final Set<SimulatedMachine> rolledBackMachines = new HashSet<>();
  private final List<Fork> forks = new ArrayList<>();
  private final List<Runnable> listeners = new ArrayList<>();

  /** The highest end offset that a registered broker has applied. */
  private long actedEndOffset;

  MetadataForks(SimulatedCluster cluster, Simulator simulator, History history) {
    this.cluster = cluster;
    this.simulator = simulator;
    this.history = history;
    simulator.addEventListener(this::handleEvent);
  }

  /** A controller's rollback permits forks until that controller is verified again. */
  public void recordRollback(ClusterNode controller) {
    rolledBackMachines.add(controller.getMachine());
  }

  public boolean hasForked() {
    return !forks.isEmpty();
  }

  /**
   * Returns whether an election has dropped the entry of {@code epoch} that ends at {@code
   * endOffset}.
   */
  public boolean isEntryDropped(int epoch, long endOffset) {
    return forks.stream()
        .anyMatch(
            fork ->
                epoch <= fork.lastOldEpoch() && !fork.winnerLog().containsPrefix(epoch, endOffset));
  }

  /** Runs {@code listener} after each fork. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  /**
   * Returns whether a controller's rollback lasts, or a controller's disk holds entries that it has
   * made the quorum drop.
   */
  public boolean isRollbackInEffect() {
    return !rolledBackMachines.isEmpty() || hasForkedController();
  }

  /** Returns whether a controller's disk holds entries that an election has dropped. */
  public boolean hasForkedController() {
    return hasForked()
        && cluster.getControllers().stream()
            .map(ClusterNode::readMetadataLog)
            .anyMatch(
                log -> forks.stream().anyMatch(fork -> isDropped(fork, log, log.getEndOffset())));
  }

  void recordActedOffset(long endOffset) {
    actedEndOffset = Math.max(actedEndOffset, endOffset);
  }

  boolean hasAppliedDroppedEntry(ClusterNode node) {
    if (forks.isEmpty()) {
      return false;
    }
    DurableMetadataLog log = node.readMetadataLog();
    return forks.stream().anyMatch(fork -> isDropped(fork, log, node.getImage().getEndOffset()));
  }

  private static boolean isDropped(Fork fork, DurableMetadataLog log, long appliedEndOffset) {
    // A controller can apply an entry before its own sync.
    long endOffset = Math.clamp(appliedEndOffset, log.startOffset(), log.getEndOffset());
    // A later leader can restore dropped entries, but they count again only once it has committed
    // its own.
    return log.getEpoch(endOffset) <= fork.lastOldEpoch()
        && (appliedEndOffset > fork.winnerLog().getEndOffset()
            || !fork.winnerLog().containsPrefix(log.getEpoch(endOffset), endOffset));
  }

  private void handleEvent(String eventName) {
    if (eventName.equals("raft.voter_verified")) {
      rolledBackMachines.remove(simulator.getCurrentMachine());
    } else if (eventName.equals("raft.elected_by_witnessed_majority")
        && !rolledBackMachines.isEmpty()) {
      cluster.getControllers().stream()
          .filter(node -> node.getMachine().equals(simulator.getCurrentMachine()))
          .forEach(this::recordFork);
    }
  }

  private void recordFork(ClusterNode winner) {
    int lastOldEpoch =
        cluster.getNodes().stream()
            .mapToInt(node -> node.readMetadataLog().epochs().getLast())
            .max()
            .orElseThrow();
    // The winner leads with the log in its memory, which a later bit flip does not shorten.
    SimulatedDisk disk = winner.getMachine().getDisk();
    // The format version precedes the value.
    QuorumState state =
        WireCodec.forType(QuorumState.class)
            .decode(
                Unpooled.wrappedBuffer(disk.readDurableBytesWithoutFlips("metadata/quorum-state"))
                    .skipBytes(Integer.BYTES));
    if (state.epoch() < lastOldEpoch) {
      // Its votes were delayed until a later leader existed, so it may drop nothing.
      return;
    }
    Fork fork =
        new Fork(
            DurableMetadataLog.parseFile(
                disk.readDurableBytesWithoutFlips(DurableMetadataLog.PATH)),
            lastOldEpoch);
    forks.add(fork);
    for (ClusterNode node : cluster.getNodes()) {
      long appliedEndOffset = node.getImage().getEndOffset();
      if (node.isRegisteredBroker() && isDropped(fork, node.readMetadataLog(), appliedEndOffset)) {
        throw simulator.createFailure(
            "%s won with %s, but %s has acted on metadata up to endOffset=%d"
                .formatted(winner, fork.winnerLog(), node, appliedEndOffset),
            null);
      }
      node.updateDroppedMetadata();
    }
    history.recordObservation(new Observation.MetadataForked(actedEndOffset));
    listeners.forEach(Runnable::run);
  }
}
