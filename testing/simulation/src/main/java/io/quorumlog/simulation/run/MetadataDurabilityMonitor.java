package io.quorumlog.simulation.run;

import io.netty.buffer.Unpooled;
import io.quorumlog.common.wire.StoredLevels;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.raft.log.QuorumState;
import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.check.DurableMetadataLog;
import io.quorumlog.simulation.check.QuorumDurability;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Compares the applied metadata with the synced contents of the disks, after every event. Whatever
 * any node has applied satisfies {@link QuorumDurability} and survives one rollback. A change is
 * acknowledged only after it is applied, so this covers every acknowledgement.
 *
 * <p>A voter is exempt from a wipe or rollback until it is verified again. A corrupted disk is
 * exempt for the rest of the run, because its node may never notice the damage.
 */
final class MetadataDurabilityMonitor {
  private static final WireCodec<QuorumState> STATE_CODEC = WireCodec.forType(QuorumState.class);

  private final Simulator simulator;
  private final List<NodeState> voters;
  private final List<NodeState> brokers;
  private final List<Integer> initialVoterIds;
  private final Map<ClusterNode, NodeState> statesByNode = new HashMap<>();
  private long maxAppliedEndOffset;

  private MetadataDurabilityMonitor(SimulatedCluster cluster) {
    this.simulator = cluster.getSimulator();
    this.initialVoterIds = cluster.getVoters().stream().map(ClusterNode::getId).toList();
    this.voters = cluster.getControllers().stream().map(NodeState::new).toList();
    this.brokers = cluster.getBrokers().stream().map(NodeState::new).toList();
    Stream.concat(voters.stream(), brokers.stream())
        .forEach(state -> statesByNode.put(state.node, state));
  }

  static void install(SimulatedCluster cluster) {
    var monitor = new MetadataDurabilityMonitor(cluster);
    cluster.getSimulator().addEventListener(monitor::handleEvent);
    monitor.voters.forEach(monitor::refreshVoter);
    cluster.addNodeCheck(monitor::checkNode);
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

  private void checkNode(ClusterNode node) {
    NodeState state = Objects.requireNonNull(statesByNode.get(node));
    long previousEndOffset = maxAppliedEndOffset;
    maxAppliedEndOffset = Math.max(maxAppliedEndOffset, node.getImage().getEndOffset());
    if (maxAppliedEndOffset > previousEndOffset) {
      voters.forEach(this::refreshVoter);
      checkQuorum();
      checkRollbackTolerance();
    } else if (voters.contains(state) && refreshVoter(state)) {
      checkQuorum();
    }
  }

  /** Returns whether the voter's disk has been synced since the last call. */
  private boolean refreshVoter(NodeState voter) {
    DurableMetadataLog previousLog = voter.log;
    if (!voter.refreshLog()) {
      return false;
    }
    voter.log = voter.log.withSnapshotVoters(voter.disk);
    if (!voter.log.voterIds().equals(previousLog.voterIds())
        || !voter.log.witnessIds().equals(previousLog.witnessIds())) {
      voter.logBeforeLastChange = previousLog.voterIds().isEmpty() ? voter.log : previousLog;
    }
    return true;
  }

  /**
   * The members may be changing, so either of the last two sets of a controller may have committed
   * the entry.
   */
  private void checkRollbackTolerance() {
    Set<Integer> holderIds = new TreeSet<>();
    for (NodeState voter : voters) {
      if (!voter.isIntact() || voter.log.getEndOffset() >= maxAppliedEndOffset) {
        holderIds.add(voter.node.getId());
      }
    }
    if (survivesRollback(holderIds)) {
      return;
    }
    for (NodeState broker : brokers) {
      if (!broker.isIntact() || broker.readWitnessedEndOffset() >= maxAppliedEndOffset) {
        holderIds.add(broker.node.getId());
      }
    }
    if (!survivesRollback(holderIds)) {
      throw simulator.createFailure(
          "metadata was applied up to endOffset=%d, but one rollback could lose it: only nodeIds=%s have stored it"
              .formatted(maxAppliedEndOffset, holderIds),
          null);
    }
  }

  private boolean survivesRollback(Set<Integer> holderIds) {
    return voters.stream()
        .filter(voter -> holderIds.contains(voter.node.getId()) && !voter.log.voterIds().isEmpty())
        .flatMap(voter -> Stream.of(voter.log, voter.logBeforeLastChange))
        .anyMatch(log -> QuorumDurability.survivesRollback(log, holderIds::contains));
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
    DurableMetadataLog log = DurableMetadataLog.EMPTY;
    DurableMetadataLog logBeforeLastChange = log;
    int verifiedReplacementCount;
    private long parsedSyncCount;

    NodeState(ClusterNode node) {
      this.node = node;
      this.disk = node.getMachine().getDisk();
    }

    long readWitnessedEndOffset() {
      byte[] fileBytes = disk.readDurableBytes("metadata/quorum-state");
      // The format version precedes the value.
      return fileBytes.length == 0
          ? 0
          : STATE_CODEC
              .decode(
                  Unpooled.wrappedBuffer(fileBytes).skipBytes(Integer.BYTES),
                  StoredLevels.IMPLICIT_LEVEL)
              .witnessedPosition()
              .endOffset();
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
      log = node.readMetadataLog();
      return true;
    }
  }
}
