package io.quorumlog.simulation.run;

import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.check.DurableMetadataLog;
import java.util.List;

/**
 * Checks on the disks that a voter set is replaced only once it would survive a controller's
 * rollback: a broker has synced it, or one voter more than a majority. Otherwise an election could
 * return to the set before it, whose majorities need not overlap with those of its successor.
 */
final class VoterChangeMonitor {
  private VoterChangeMonitor() {}

  static void install(SimulatedCluster cluster) {
    Simulator simulator = cluster.getSimulator();
    simulator.addEventListener(
        eventName -> {
          // The repair after a fork deletes brokers' metadata.
          if (eventName.equals("raft.voter_set_appended")
              && !cluster.getMetadataForks().hasForked()) {
            cluster.getControllers().stream()
                .filter(node -> node.getMachine().equals(simulator.getCurrentMachine()))
                .forEach(leader -> checkReplacedSet(cluster, leader));
          }
        });
  }

  private static void checkReplacedSet(SimulatedCluster cluster, ClusterNode leader) {
    DurableMetadataLog log = leader.readMetadataLog();
    if (log.voterSetEndOffset() == 0
        || cluster.getBrokers().stream().anyMatch(broker -> mayHaveSyncedSet(broker, log))) {
      return;
    }
    List<ClusterNode> holders =
        cluster.getControllers().stream()
            .filter(node -> log.voterIds().contains(node.getId()) && mayHaveSyncedSet(node, log))
            .toList();
    int voterCount = log.voterIds().size();
    if (holders.size() < Math.min(voterCount, voterCount / 2 + 2)) {
      throw cluster
          .getSimulator()
          .createFailure(
              "%s replaces the voters %s, but a rollback could drop that set: only %s have synced it"
                  .formatted(leader, log.voterIds(), holders),
              null);
    }
  }

  /** A disk with a fault may have held the set before. */
  private static boolean mayHaveSyncedSet(ClusterNode node, DurableMetadataLog leaderLog) {
    SimulatedDisk disk = node.getMachine().getDisk();
    long endOffset = leaderLog.voterSetEndOffset();
    return disk.wasCorrupted()
        || disk.getReplacementCount() > 0
        || node.readMetadataLog().containsPrefix(leaderLog.getEpoch(endOffset), endOffset);
  }
}
