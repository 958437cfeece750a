package io.quorumlog.replication.partition;

import io.quorumlog.common.Timing;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.replication.ReplicationEnvironment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Watches a log that has lost producer state until it is repaired. A new copy from another leader
 * restores the most, so the state is rebuilt from the log's own batches only if no other replica is
 * in sync to take over. An incomplete rebuild waits until a write needs it, or a follower does and
 * no member of the ELR can take over.
 */
final class ProducerRepair {
  private static final Logger LOG = LoggerFactory.getLogger(ProducerRepair.class);

  private final ReplicationEnvironment environment;
  private final PartitionReplica replica;
  private boolean isStopped;
  private boolean hasLoggedWait;

  ProducerRepair(ReplicationEnvironment environment, PartitionReplica replica) {
    this.environment = environment;
    this.replica = replica;
  }

  void stop() {
    isStopped = true;
  }

  void checkProgress() {
    if (isStopped) {
      return;
    }
    if (!replica.getLog().hasLostProducers()) {
      replica.completeProducerRepair();
      return;
    }
    PartitionState state = replica.getState();
    if (state.leaderId() == environment.brokerId() && Integer.bitCount(state.isrMask()) == 1) {
      if (!(replica.getLog().mayRebuildOmitProducers() && replica.canAwaitSuccessor())) {
        // Another replica may yet supply an unreadable batch, and with it a producer.
        replica.getLog().requestProducerRebuild(state.replicas().length == 1);
      } else if (!hasLoggedWait && state.elrMask() != 0) {
        hasLoggedWait = true;
        LOG.warn(
            "Partition {} has lost producer state, and waits for one of the brokers {}, which have it. To go on without them, and store some retries again, decommission them or set min.insync.replicas=1",
            replica.getPartitionId(),
            state.selectReplicas(state.elrMask()));
      }
    }
    environment.loop().schedule(Timing.POLL_INTERVAL_NANOS, this::checkProgress);
  }
}
