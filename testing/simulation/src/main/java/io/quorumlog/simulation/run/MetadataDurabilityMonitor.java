package io.quorumlog.simulation.run;

import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.check.DurableMetadataLog;
import io.quorumlog.simulation.check.QuorumDurability;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Compares the applied metadata with the synced contents of the disks, after every event. Whatever
 * any node has applied satisfies {@link QuorumDurability}, and a broker has synced every applied
 * entry that affects it.
 *
 * <p>A voter is exempt from a wipe or rollback until it is verified again. A corrupted disk is
 * exempt for the rest of the run, because its node may never notice the damage.
 */
final class MetadataDurabilityMonitor {
  private final Simulator simulator;
  private final List<NodeState> voters;
  private final List<NodeState> brokers;
  private final List<Integer> initialVoterIds;
  private long maxAppliedEndOffset;

  private MetadataDurabilityMonitor(SimulatedCluster cluster) {
    this.simulator = cluster.getSimulator();
    this.initialVoterIds = cluster.getVoters().stream().map(ClusterNode::getId).toList();
    this.voters = cluster.getControllers().stream().map(NodeState::new).toList();
    this.brokers = cluster.getBrokers().stream().map(NodeState::new).toList();
  }

  static void install(SimulatedCluster cluster) {
    var monitor = new MetadataDurabilityMonitor(cluster);
    cluster.getSimulator().addEventListener(monitor::handleEvent);
    cluster.getMetadataForks().addListener(() -> monitor.maxAppliedEndOffset = 0);
    cluster.getSimulator().addInvariantCheck(monitor::checkNodes);
  }

  private void handleEvent(String eventName) {
    if (eventName.equals("raft.voter_verified")) {
      for (NodeState voter : voters) {
        if (voter.node.getMachine().equals(simulator.getCurrentMachine())) {
          voter.verifiedReplacementCount = voter.disk.getReplacementCount();
          checkQuorum();
        }
      }
    }
  }

  private void checkNodes() {
    long previousEndOffset = maxAppliedEndOffset;
    boolean hasVoterSynced = false;
    for (NodeState broker : brokers) {
      if (updateAppliedOffset(broker) && !broker.disk.wasCorrupted()) {
        broker.refreshLog();
        if (broker.log.getEndOffset() < broker.node.getSyncRequiredEndOffset()) {
          throw simulator.createFailure(
              "%s has applied metadata that affects it up to endOffset=%d, but has synced only %s"
                  .formatted(broker.node, broker.node.getSyncRequiredEndOffset(), broker.log),
              null);
        }
      }
    }
    for (NodeState voter : voters) {
      updateAppliedOffset(voter);
      if (voter.refreshLog()) {
        voter.log = voter.log.withSnapshotVoters(voter.disk);
        hasVoterSynced = true;
      }
    }
    if (hasVoterSynced || maxAppliedEndOffset > previousEndOffset) {
      checkQuorum();
    }
  }

  /** Returns whether the node's applied end offset has changed. */
  private boolean updateAppliedOffset(NodeState state) {
    long previousEndOffset = state.appliedEndOffset;
    state.appliedEndOffset = state.node.getImage().getEndOffset();
    if (!state.node.holdsDroppedMetadata()) {
      maxAppliedEndOffset = Math.max(maxAppliedEndOffset, state.appliedEndOffset);
    }
    return state.appliedEndOffset != previousEndOffset;
  }

  private void checkQuorum() {
    Map<Integer, DurableMetadataLog> intactLogs = new TreeMap<>();
    voters.stream()
        .filter(NodeState::isIntact)
        .forEach(voter -> intactLogs.put(voter.node.getId(), voter.log));
    if (!QuorumDurability.isCommitted(maxAppliedEndOffset, intactLogs, initialVoterIds)) {
      throw simulator.createFailure(
          "metadata was applied up to endOffset=%d, but a voter that lacks it could be elected: the intact ones of %d voters have synced %s"
              .formatted(maxAppliedEndOffset, voters.size(), intactLogs),
          null);
    }
  }

  private static final class NodeState {
    final ClusterNode node;
    final SimulatedDisk disk;
    DurableMetadataLog log = DurableMetadataLog.parseFile(new byte[0]);
    long appliedEndOffset;
    int verifiedReplacementCount;
    private long parsedSyncCount;

    NodeState(ClusterNode node) {
      this.node = node;
      this.disk = node.getMachine().getDisk();
      this.appliedEndOffset = node.getImage().getEndOffset();
    }

    boolean isIntact() {
      return !disk.wasCorrupted() && disk.getReplacementCount() == verifiedReplacementCount;
    }

    /** Parses the log again if the disk has been synced since, and returns whether it has. */
    boolean refreshLog() {
      if (disk.getSyncCount() == parsedSyncCount) {
        return false;
      }
      parsedSyncCount = disk.getSyncCount();
      log = DurableMetadataLog.parseFile(disk.readDurableBytes(DurableMetadataLog.PATH));
      return true;
    }
  }
}
