package io.quorumlog.simulation.replica;

import io.quorumlog.broker.BrokerNode;
import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.replication.Replica;
import io.quorumlog.simulated.SimulatedObjectStore;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.storage.ReadableLog;
import java.time.Duration;
import java.util.Objects;

/**
 * Checks that every ISR member could serve its remote records if it were elected: it knows their
 * epochs, and intact objects have them. It runs after each eviction and each deletion of an object.
 */
public record TierInvariants(SimulatedCluster cluster) {
  /** Checks {@code cluster} from now on. Its faults must stay within the fault model. */
  public static void install(SimulatedCluster cluster, SimulatedObjectStore store) {
    EvictionInvariant.install(cluster);
    var invariants = new TierInvariants(cluster);
    store.setDeletionListener(invariants::checkReplicas);
    cluster
        .getSimulator()
        .addEventListener(
            eventName -> {
              if (eventName.equals("tier.records_evicted")) {
                cluster.getSimulator().schedule(Duration.ZERO, invariants::checkReplicas);
              }
            });
  }

  private void checkReplicas() {
    ClusterImage image = cluster.getImage();
    for (ClusterNode node : cluster.getBrokers()) {
      BrokerNode broker = node.findBrokerNode();
      BrokerRegistration registration = image.getBroker(node.getId());
      // The state of an ended process may be ahead of its disk, but never behind it.
      if (broker == null
          || registration == null
          || registration.brokerEpoch() != broker.getBrokerEpoch()) {
        continue;
      }
      for (PartitionId id : image.listPartitionsOfBroker(node.getId())) {
        Replica replica = broker.getReplicas().getReplica(id);
        if (replica != null
            && replica.getLog().getRemoteOffsetCount() > 0
            && Objects.requireNonNull(image.getPartition(id)).isInSync(node.getId())) {
          checkLog(node, id, replica.getLog());
        }
      }
    }
  }

  private void checkLog(ClusterNode node, PartitionId id, ReadableLog log) {
    RemoteLog remote = RemoteLog.open(cluster, id);
    long coveredOffset = remote.findCoveredOffset(log);
    int firstEpoch = log.findEpochOfOffset(log.getEarliestOffset());
    if (coveredOffset < log.getStartOffset() || firstEpoch == ReadableLog.NO_EPOCH) {
      throw new AssertionError(
          "TierInvariants: %s has the remote offsets %d to %d of %s with firstEpoch=%d, but the intact objects end at %d: %s"
              .formatted(
                  node,
                  log.getEarliestOffset(),
                  log.getStartOffset(),
                  id,
                  firstEpoch,
                  coveredOffset,
                  remote.listObjects()));
    }
  }
}
