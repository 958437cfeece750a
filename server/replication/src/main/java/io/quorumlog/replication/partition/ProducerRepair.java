package io.quorumlog.replication.partition;

import io.quorumlog.common.Timing;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.replication.ReplicationEnvironment;

/**
 * Watches a log that has lost producer state until it is repaired. A new copy from another leader
 * restores the most, so the state is rebuilt from the log's own batches only if no other replica is
 * in sync to take over. An incomplete rebuild waits until a write or a follower needs it.
 */
final class ProducerRepair {
  private final ReplicationEnvironment environment;
  private final PartitionReplica replica;
  private boolean isStopped;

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
    if (state.leaderId() == environment.brokerId()
        && Integer.bitCount(state.isrMask()) == 1
        && !(replica.getLog().mayRebuildOmitProducers() && replica.canAwaitSuccessor())) {
      // Another replica may yet supply an unreadable batch, and with it a producer.
      replica.getLog().requestProducerRebuild(state.replicas().length == 1);
    }
    environment.loop().schedule(Timing.POLL_INTERVAL_NANOS, this::checkProgress);
  }
}
