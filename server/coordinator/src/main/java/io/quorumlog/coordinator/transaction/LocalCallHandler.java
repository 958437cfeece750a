package io.quorumlog.coordinator.transaction;

import io.quorumlog.common.CommittedEpoch;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.TransactionMarker;
import io.quorumlog.coordinator.partition.CoordinatorShard;
import io.quorumlog.coordinator.partition.GroupRouter;
import io.quorumlog.coordinator.transaction.TransactionVerifier.Verification;
import io.quorumlog.replication.Replica;
import io.quorumlog.replication.Replicas;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;

/** Serves a call with this broker's coordinators and replicas. */
public record LocalCallHandler(
    GroupRouter router, Replicas replicas, ParticipantChecks checks, RecentAborts aborts)
    implements LeaderCall.Handler {

  @Override
  public void handleCall(LeaderCall call, Consumer<Verification> callback) {
    Consumer<Errors> errorCallback = error -> callback.accept(new Verification(error, 0));
    Consumer<TransactionCoordinator.Result> resultCallback =
        result ->
            callback.accept(
                new Verification(adaptError(result.error()), result.transactionNumber()));
    switch (call) {
      case LeaderCall.Verify verify -> {
        CoordinatorShard shard = router.findShard(verify.claim().transactionalId());
        if (shard == null) {
          errorCallback.accept(Errors.NOT_COORDINATOR);
        } else {
          shard
              .getTransactions()
              .joinTransaction(verify.claim(), verify.participants(), 0, resultCallback);
        }
      }
      case LeaderCall.MarkGroup(String groupId, TransactionMarker marker) -> {
        recordMarker(marker);
        CoordinatorShard shard = router.findShard(groupId);
        if (shard == null) {
          errorCallback.accept(Errors.NOT_COORDINATOR);
        } else {
          shard.getTransactionalCommits().writeMarker(groupId, marker, errorCallback);
        }
      }
      case LeaderCall.FindTransaction find -> {
        CoordinatorShard shard = router.getShard(find.partitionIndex());
        if (shard == null) {
          errorCallback.accept(Errors.NOT_COORDINATOR);
        } else {
          shard
              .getTransactions()
              .findTransaction(find.producerId(), find.participants(), resultCallback);
        }
      }
      case LeaderCall.CheckPartition check -> errorCallback.accept(checks.checkPartition(check));
      case LeaderCall.CheckGroup check -> errorCallback.accept(checks.checkGroup(check));
      case LeaderCall.CheckBroker check -> errorCallback.accept(checks.checkBroker(check));
      case LeaderCall.MarkPartition(
              PartitionId partitionId,
              TransactionMarker marker,
              CommittedEpoch committedEpoch) -> {
        recordMarker(marker);
        Replica replica = replicas.getReplica(partitionId);
        if (replica == null) {
          errorCallback.accept(Errors.NOT_LEADER_OR_FOLLOWER);
        } else {
          replica.appendMarker(marker, committedEpoch, errorCallback);
        }
      }
    }
  }

  private void recordMarker(TransactionMarker marker) {
    if (!marker.isCommit()) {
      aborts.recordAbort(marker.producerId());
    }
  }

  /** Produce and TxnOffsetCommit responses have fewer error codes than the coordinator's own. */
  private static Errors adaptError(Errors error) {
    return switch (error) {
      case PRODUCER_FENCED -> Errors.INVALID_PRODUCER_EPOCH;
      case POLICY_VIOLATION -> Errors.INVALID_TXN_STATE;
      default -> error;
    };
  }
}
