package io.quorumlog.simulation.run;

import io.quorumlog.metadata.PartitionState;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import java.util.Arrays;
import java.util.List;

/**
 * Derives from the faults alone which partitions must accept writes. It applies to partitions with
 * three replicas and a minimum ISR of two, all of which were in sync when the faults began.
 */
final class AvailabilityRule {
  private final SimulatedCluster cluster;

  /** The running brokers that reach a member of a working quorum. */
  private final List<ClusterNode> connectedBrokers;

  private final boolean canChangeMetadata;

  /** Captures the current faults of {@code cluster}. */
  AvailabilityRule(SimulatedCluster cluster) {
    this.cluster = cluster;
    List<ClusterNode> quorum = findConnectedControllers();
    List<ClusterNode> brokers = cluster.getBrokers();
    this.connectedBrokers =
        brokers.stream()
            .filter(broker -> quorum.stream().anyMatch(voter -> areConnected(broker, voter)))
            .toList();
    int majority = cluster.getControllers().size() / 2 + 1;
    // Controllers that reach at most half of the brokers must assume that the fault is theirs.
    this.canChangeMetadata =
        2 * connectedBrokers.size() > brokers.size()
            && (quorum.size() > majority || (quorum.size() == majority && hasWitnesses(quorum)));
  }

  /** Returns whether two replicas reach each other and the quorum. */
  boolean mustBeWritable(PartitionState state) {
    if (!canChangeMetadata) {
      return false;
    }
    List<ClusterNode> replicas =
        Arrays.stream(state.replicas())
            .mapToObj(cluster::getBroker)
            .filter(connectedBrokers::contains)
            .toList();
    return replicas.stream()
        .anyMatch(first -> replicas.stream().anyMatch(second -> canFormIsr(state, first, second)));
  }

  /**
   * Any two of the three original replicas include one with every committed record. A replica that
   * a reassignment has added starts empty, so it needs a partner from the ISR or ELR.
   */
  private boolean canFormIsr(PartitionState state, ClusterNode first, ClusterNode second) {
    int pairMask = state.getReplicaBit(first.getId()) | state.getReplicaBit(second.getId());
    return !first.equals(second)
        && areConnected(first, second)
        && ((pairMask & state.getAddedMask()) == 0
            || (pairMask & (state.isrMask() | state.elrMask())) != 0);
  }

  /** Returns the largest group of controllers that all reach each other and no further one. */
  private List<ClusterNode> findConnectedControllers() {
    List<ClusterNode> largestGroup = List.of();
    for (ClusterNode controller : cluster.getControllers()) {
      List<ClusterNode> group = listReachableControllers(controller);
      if (group.size() > largestGroup.size()
          && group.stream().allMatch(member -> listReachableControllers(member).equals(group))) {
        largestGroup = group;
      }
    }
    return largestGroup;
  }

  private List<ClusterNode> listReachableControllers(ClusterNode controller) {
    return cluster.getControllers().stream()
        .filter(other -> areConnected(controller, other))
        .toList();
  }

  /** A bare majority needs most witnesses, which it has if the faults spare all racks but one. */
  private boolean hasWitnesses(List<ClusterNode> quorum) {
    List<ClusterNode> faultyBrokers =
        cluster.getBrokers().stream()
            .filter(broker -> !quorum.stream().allMatch(voter -> areConnected(broker, voter)))
            .toList();
    return faultyBrokers.size() <= 1
        || (cluster.getBrokers().size() >= 6
            && cluster.getTopology().racks().stream()
                .anyMatch(rack -> rack.containsAll(faultyBrokers)));
  }

  private boolean areConnected(ClusterNode first, ClusterNode second) {
    return isRunning(first.getMachine())
        && isRunning(second.getMachine())
        && (first.equals(second)
            || cluster
                .getSimulator()
                .getNetwork()
                .isLinkUp(first.getMachine(), second.getMachine()));
  }

  private static boolean isRunning(SimulatedMachine machine) {
    return machine.isRunning() && !machine.isPaused();
  }
}
