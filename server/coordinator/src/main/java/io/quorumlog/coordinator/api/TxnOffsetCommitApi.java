package io.quorumlog.coordinator.api;

import io.quorumlog.coordinator.group.Group;
import io.quorumlog.coordinator.partition.CoordinatorShard;
import io.quorumlog.coordinator.partition.GroupRouter;
import io.quorumlog.coordinator.state.GroupRecord;
import io.quorumlog.coordinator.state.MemberPositions;
import io.quorumlog.coordinator.state.TopicOffsets;
import io.quorumlog.coordinator.transaction.TransactionCoordinator;
import io.quorumlog.coordinator.transaction.TransactionVerifier.Claim;
import io.quorumlog.coordinator.transaction.TransactionVerifier.Verification;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.protocol.Access;
import io.quorumlog.protocol.RequestContext;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData.TxnOffsetCommitResponsePartition;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData.TxnOffsetCommitResponseTopic;
import org.apache.kafka.common.protocol.Errors;

/** TxnOffsetCommit. Its offsets stay pending until the transaction's marker arrives. */
public record TxnOffsetCommitApi(
    GroupRouter router, BatchRunner batches, MetadataView metadata, OffsetCommitApi commits) {
  private static final int FIRST_VERSION_WITH_ABORTABLE_ERROR = 4;
  private static final int FIRST_VERSION_THAT_ADDS_GROUP = 5;

  /** The version of OffsetCommit that has the same rules for topics and partitions. */
  private static final short EQUIVALENT_COMMIT_VERSION = 9;

  /** A request with its valid offsets, and a response with the errors of the others. */
  private record Commit(
      TxnOffsetCommitRequestData request,
      RequestContext context,
      List<TopicOffsets> topics,
      TxnOffsetCommitResponseData response) {}

  public void commitOffsets(TxnOffsetCommitRequestData request, RequestContext context) {
    Access access = context.getAccess();
    ClusterImage image = metadata.getImage();
    batches
        .worker()
        .runSizedTask(
            context,
            countEntries(request),
            () -> {
              var commit =
                  new Commit(
                      request, context, new ArrayList<>(), new TxnOffsetCommitResponseData());
              request.topics().forEach(topic -> collectOffsets(topic, access, image, commit));
              return new Commit(
                  request, context, TopicOffsets.mergeByTopic(commit.topics()), commit.response());
            },
            this::verifyCommit);
  }

  private void collectOffsets(
      TxnOffsetCommitRequestTopic requested, Access access, ClusterImage image, Commit output) {
    var converted =
        new OffsetCommitRequestTopic()
            .setName(requested.name())
            .setPartitions(
                requested.partitions().stream()
                    .map(
                        partition ->
                            new OffsetCommitRequestPartition()
                                .setPartitionIndex(partition.partitionIndex())
                                .setCommittedOffset(partition.committedOffset())
                                .setCommittedLeaderEpoch(partition.committedLeaderEpoch())
                                .setCommittedMetadata(partition.committedMetadata()))
                    .toList());
    var results =
        commits.collectOffsets(
            converted, EQUIVALENT_COMMIT_VERSION, access, image, output.topics());
    output
        .response()
        .topics()
        .add(
            new TxnOffsetCommitResponseTopic()
                .setName(requested.name())
                .setPartitions(
                    results.partitions().stream()
                        .map(
                            result ->
                                new TxnOffsetCommitResponsePartition()
                                    .setPartitionIndex(result.partitionIndex())
                                    .setErrorCode(result.errorCode()))
                        .toList()));
  }

  /** Also a request without offsets adds its group, since the client will end that transaction. */
  private void verifyCommit(Commit commit) {
    TxnOffsetCommitRequestData request = commit.request();
    RequestContext context = commit.context();
    CoordinatorShard shard = router.findShard(request.groupId());
    if (shard == null) {
      sendResponse(commit, router.getRoutingError(request.groupId()));
      return;
    }
    var claim =
        new Claim(
            request.transactionalId(),
            request.producerId(),
            request.producerEpoch(),
            context.getApiVersion() >= FIRST_VERSION_THAT_ADDS_GROUP);
    shard
        .getTransactionalCommits()
        .verifyGroup(
            claim,
            request.groupId(),
            context,
            context.containFailures(verification -> writeCommit(shard, commit, verification)));
  }

  private void writeCommit(CoordinatorShard shard, Commit commit, Verification verification) {
    TxnOffsetCommitRequestData request = commit.request();
    if (verification.error() == TransactionCoordinator.SUPERSEDED_CONNECTION) {
      commit
          .context()
          .closeConnection(
              "the transaction of %s has sent offsets on a newer connection"
                  .formatted(request.transactionalId()));
      return;
    }
    Errors error =
        verification.error() == Errors.NONE
            ? validateMember(shard, commit, verification.transactionNumber())
            : verification.error();
    if (error != Errors.NONE || commit.topics().isEmpty()) {
      sendResponse(commit, error);
    } else if (router.exceedsGroupLimit(shard, request.groupId())) {
      sendResponse(commit, Errors.POLICY_VIOLATION);
    } else {
      // The record precedes that of any later generation, whose members therefore wait for it.
      shard.writePendingOffsets(
          new GroupRecord.AddPendingOffsets(
              request.groupId(),
              request.producerId(),
              verification.transactionNumber(),
              commit.topics()),
          commit.context().containFailures(writeError -> sendResponse(commit, writeError)));
    }
  }

  /** Fences a member that has lost its partitions (KIP-447). */
  private static Errors validateMember(
      CoordinatorShard shard, Commit commit, int transactionNumber) {
    TxnOffsetCommitRequestData request = commit.request();
    if (request.generationIdOrMemberEpoch() < 0 && request.memberId().isEmpty()) {
      return Errors.NONE;
    }
    Group group = shard.getGroup(request.groupId());
    Errors error =
        group == null
            ? Errors.UNKNOWN_MEMBER_ID
            : group.validateTransactionalCommit(
                request.memberId(),
                request.groupInstanceId(),
                request.generationIdOrMemberEpoch(),
                commit.topics(),
                new MemberPositions.TransactionId(request.producerId(), transactionNumber));
    // Producers stop at any error that Kafka does not return here.
    return switch (error) {
      case STALE_MEMBER_EPOCH, REBALANCE_IN_PROGRESS -> Errors.ILLEGAL_GENERATION;
      default -> error;
    };
  }

  /** {@code groupError} becomes the result of the partitions that have no error of their own. */
  private void sendResponse(Commit commit, Errors groupError) {
    Errors error =
        groupError == Errors.INVALID_TXN_STATE
                && commit.context().getApiVersion() >= FIRST_VERSION_WITH_ABORTABLE_ERROR
            ? Errors.TRANSACTION_ABORTABLE
            : groupError;
    batches
        .worker()
        .sendSizedResponse(
            commit.context(),
            countEntries(commit.request()),
            () -> {
              if (error != Errors.NONE) {
                commit
                    .response()
                    .topics()
                    .forEach(
                        topic ->
                            topic.partitions().stream()
                                .filter(partition -> partition.errorCode() == Errors.NONE.code())
                                .forEach(partition -> partition.setErrorCode(error.code())));
              }
              return commit.response();
            });
  }

  private static long countEntries(TxnOffsetCommitRequestData request) {
    return request.topics().stream().mapToLong(topic -> 1 + topic.partitions().size()).sum();
  }
}
