package io.quorumlog.raft.voter;

import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps empty controllers from creating a second cluster. Their disks look the same in a new
 * cluster and in one that has lost them, so the other nodes decide: the brokers of a new cluster
 * are empty too, and any node with a cluster id proves that a cluster exists.
 */
final class GenesisGuard {
  private static final Logger LOG = LoggerFactory.getLogger(GenesisGuard.class);

  private final VoterContext context;
  private boolean hasEmptyBroker;
  private boolean hasExistingCluster;

  GenesisGuard(VoterContext context) {
    this.context = context;
    if (isEmpty()) {
      LOG.info(
          "This controller has no cluster id. It joins the cluster of the other controllers, or creates one once all of them and a broker run on empty directories");
    }
  }

  void recordBroker(int brokerId, @Nullable UUID clusterId) {
    if (clusterId == null) {
      hasEmptyBroker = true;
    } else {
      recordExistingCluster(brokerId, clusterId);
    }
  }

  /** A listed voter refuses a genesis itself, and its id may come from one that was interrupted. */
  void recordController(int controllerId, UUID clusterId) {
    if (!context.getVoters().containsVoter(controllerId)) {
      recordExistingCluster(controllerId, clusterId);
    }
  }

  /**
   * The wait lets the nodes of an existing cluster connect, since one of its brokers may be empty.
   */
  boolean mayVoteForGenesis() {
    return isEmpty()
        && !hasExistingCluster
        && context.clock().getNanos() >= context.timing().witnessConnectWaitNanos();
  }

  boolean mayProposeGenesis() {
    return hasEmptyBroker && mayVoteForGenesis();
  }

  /** Returns whether all voters run on empty disks, so that only a broker is missing. */
  boolean isWaitingForFirstBroker() {
    return !hasEmptyBroker
        && mayVoteForGenesis()
        && !context.directory().hasAnyClusterIdReport()
        && context.getVoters().getIds().stream()
            .allMatch(id -> id == context.nodeId() || context.transport().isConnected(id));
  }

  private void recordExistingCluster(int nodeId, UUID clusterId) {
    if (isEmpty() && !hasExistingCluster) {
      hasExistingCluster = true;
      context.runtime().countEvent("raft.genesis_vetoed");
      LOG.warn(
          "This controller is empty, but nodeId={} belongs to clusterId={}. It creates no new cluster, and waits for controllers that have that cluster's data",
          nodeId,
          clusterId);
    }
  }

  private boolean isEmpty() {
    return context.log().getState().clusterId() == null;
  }
}
