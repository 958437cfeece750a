package io.quorumlog.replication.manager;

import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.replication.ReplicationEnvironment;
import io.quorumlog.replication.partition.PartitionReplica;
import java.util.Collection;

/**
 * Waits until the leaders have removed this stopping broker from each ISR that can spare it. A
 * leader that stops too, or reaches no controller, removes nothing, so the stall timeout bounds the
 * wait.
 */
final class IsrWithdrawal {
  private final ReplicationEnvironment environment;
  private final Collection<PartitionReplica> replicas;
  private final Runnable onComplete;
  private boolean isComplete;

  IsrWithdrawal(
      ReplicationEnvironment environment,
      Collection<PartitionReplica> replicas,
      Runnable onComplete) {
    this.environment = environment;
    this.replicas = replicas;
    this.onComplete = onComplete;
    environment.loop().schedule(environment.config().stallTimeoutNanos(), this::complete);
  }

  /** Called after each change of the replicas' states. */
  void checkIsrs() {
    if (!isComplete && replicas.stream().noneMatch(this::isSpareFollower)) {
      environment.loop().execute(this::complete);
    }
  }

  private boolean isSpareFollower(PartitionReplica replica) {
    PartitionState state = replica.getState();
    TopicImage topic =
        environment.metadata().getImage().getTopic(replica.getPartitionId().topicId());
    return topic != null
        && state.leaderId() != environment.brokerId()
        && state.isInSync(environment.brokerId())
        && state.countNodes(state.isrMask() & ~state.getReplicaBit(environment.brokerId()))
            >= topic.getConfig().getEffectiveMinIsr(state);
  }

  private void complete() {
    if (!isComplete) {
      isComplete = true;
      onComplete.run();
    }
  }
}
