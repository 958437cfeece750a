package io.quorumlog.coordinator.api;

import io.netty.buffer.ByteBufUtil;
import io.quorumlog.coordinator.group.Group;
import io.quorumlog.coordinator.partition.CommitOrder;
import io.quorumlog.coordinator.partition.CommitOrder.Conflict;
import io.quorumlog.coordinator.partition.CoordinatorEnvironment;
import io.quorumlog.coordinator.partition.CoordinatorShard;
import io.quorumlog.coordinator.partition.GroupRouter;
import io.quorumlog.coordinator.state.GroupRecord;
import io.quorumlog.coordinator.state.StoredGroup;
import io.quorumlog.coordinator.state.TopicOffsets;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.Access;
import io.quorumlog.protocol.ClientBehavior;
import io.quorumlog.protocol.RequestContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * OffsetCommit. The valid partitions of a request become one record, so they are stored atomically.
 */
public final class OffsetCommitApi {
  private final GroupRouter router;
  private final BatchRunner batches;
  private final CoordinatorEnvironment environment;
  private final MetadataView metadata;
  private final MetadataBarrier metadataBarrier;
  private final int maxMetadataBytes;

  private final OlderConnections olderConnections;

  /** The commits that wait for the confirmation of their connection, by its open time. */
  private final Map<Long, List<Commit>> delayedCommits = new HashMap<>();

  /** A request whose partitions have been validated. */
  private record Commit(
      OffsetCommitRequestData request,
      RequestContext context,
      GroupRecord.CommitOffsets record,
      OffsetCommitResponseData response) {}

  public OffsetCommitApi(
      GroupRouter router,
      BatchRunner batches,
      CoordinatorEnvironment environment,
      MetadataBarrier metadataBarrier,
      int maxMetadataBytes) {
    this.metadataBarrier = metadataBarrier;
    this.router = router;
    this.batches = batches;
    this.environment = environment;
    this.maxMetadataBytes = maxMetadataBytes;
    metadata = environment.metadata();
    olderConnections = new OlderConnections(environment.loop());
  }

  public void commitOffsets(OffsetCommitRequestData request, RequestContext context) {
    short version = context.getApiVersion();
    Access access = context.getAccess();
    ClusterImage image = metadata.getImage();
    Supplier<Commit> validation =
        () -> {
          var response = new OffsetCommitResponseData();
          List<TopicOffsets> topics = new ArrayList<>(request.topics().size());
          for (OffsetCommitRequestTopic requested : request.topics()) {
            response.topics().add(collectOffsets(requested, version, access, image, topics));
          }
          return new Commit(
              request,
              context,
              new GroupRecord.CommitOffsets(request.groupId(), TopicOffsets.mergeByTopic(topics)),
              response);
        };
    long entryCount = request.topics().size();
    for (OffsetCommitRequestTopic requested : request.topics()) {
      entryCount += requested.partitions().size();
    }
    batches.worker().runSizedTask(context, entryCount, validation, this::submitCommit);
  }

  private void submitCommit(Commit commit) {
    RequestContext context = commit.context();
    context.allowPipelining();
    List<Commit> predecessors = delayedCommits.get(context.getConnectionOpenNanos());
    if (predecessors == null) {
      writeCommit(commit);
    } else {
      predecessors.add(commit);
    }
  }

  private void writeCommit(Commit commit) {
    OffsetCommitRequestData request = commit.request();
    RequestContext context = commit.context();
    List<TopicOffsets> topics = commit.record().topics();
    CoordinatorShard shard = router.findShard(request.groupId());
    Errors error =
        shard == null
            ? router.getRoutingError(request.groupId())
            : validateMember(shard, request, topics);
    if (shard == null || error != Errors.NONE || topics.isEmpty()) {
      sendResponse(context, commit.response(), error);
      return;
    }
    if (router.exceedsGroupLimit(shard, request.groupId())) {
      sendResponse(context, commit.response(), Errors.POLICY_VIOLATION);
      return;
    }
    var source =
        new CommitOrder.Source(
            request.memberId(),
            context.getClientId(),
            context.getClientHost(),
            context.getConnectionOpenNanos());
    CommitOrder order = shard.getCommitOrder();
    GroupRecord.CommitOffsets record = commit.record();
    Conflict conflict = order.findConflict(record, source);
    if (conflict != Conflict.NONE) {
      if (context.isConnectionConfirmed() && request.memberId().isEmpty()) {
        record = order.removeReplacedRows(record, source, context.getConnectionLiveNanos());
        conflict = order.findConflict(record, source);
      }
      if (isRefused(commit, conflict)) {
        environment.runtime().countEvent("coordinator.overtaken_commit");
        // No error code makes every client reconnect, and a live one would be refused again.
        context.closeConnection(
            "an offset commit of group %s may have been overtaken by one on a newer connection"
                .formatted(request.groupId()));
        return;
      }
      if (!context.isConnectionConfirmed()) {
        delayCommit(commit);
        return;
      }
    }
    boolean verifiesTopics =
        !TopicReferences.usesTopicIds(context.getApiVersion())
            && startsOrLowersOffset(shard, commit.record());
    // The record precedes that of any later generation, whose members therefore read it.
    shard.writeCommit(
        record,
        request.retentionTimeMs(),
        source,
        context.containFailures(
            writeError -> {
              if (verifiesTopics && writeError == Errors.NONE) {
                metadataBarrier.runWithCurrentMetadata(
                    () -> context.runContained(() -> sendVerifiedResponse(commit)));
              } else {
                sendResponse(context, commit.response(), writeError);
              }
            }));
  }

  /**
   * Returns whether {@code commit} may be the first one for a recreated topic. Other commits do not
   * wait for the controllers, which they would load with a request each.
   */
  private static boolean startsOrLowersOffset(
      CoordinatorShard shard, GroupRecord.CommitOffsets commit) {
    StoredGroup group = shard.getStore().getGroup(commit.groupId());
    for (TopicOffsets topic : commit.topics()) {
      for (int rowIndex = 0; rowIndex < topic.offsets().length; rowIndex++) {
        long storedOffset =
            group == null
                ? -1
                : group.getOffset(topic.topicId(), topic.partitionIndexes()[rowIndex]).offset();
        if (storedOffset < 0 || topic.offsets()[rowIndex] < storedOffset) {
          return true;
        }
      }
    }
    return false;
  }

  /** Makes the client repeat a commit that was stored for a deleted topic. */
  private void sendVerifiedResponse(Commit commit) {
    ClusterImage image = metadata.getImage();
    boolean hasDeletedTopic =
        commit.record().topics().stream()
            .anyMatch(topic -> image.getTopic(topic.topicId()) == null);
    sendResponse(
        commit.context(),
        commit.response(),
        hasDeletedTopic ? Errors.COORDINATOR_LOAD_IN_PROGRESS : Errors.NONE);
  }

  /**
   * Returns whether a commit that may be late loses its connection. A probe cannot replace that,
   * because a proxy answers it for a client that has timed out. A pool's progress is exempt: it
   * changes connections all the time, and repeats no request.
   */
  private static boolean isRefused(Commit commit, Conflict conflict) {
    if (!commit.request().memberId().isEmpty()) {
      return true;
    }
    ClientBehavior client = commit.context().getClientBehavior();
    return switch (conflict) {
      case NONE, OTHER_COMMITTER -> false;
      case OWN_PROGRESS -> client.allowsClosingSuspectCommit() && !client.mayPoolConnections();
      case OWN_REVERSAL -> client.allowsClosingSuspectCommit();
    };
  }

  /** Submits {@code commit} again once its connection is confirmed. */
  private void delayCommit(Commit commit) {
    RequestContext context = commit.context();
    environment.runtime().countEvent("coordinator.overtaken_commit");
    List<Commit> commits = new ArrayList<>(List.of(commit));
    delayedCommits.put(context.getConnectionOpenNanos(), commits);
    olderConnections.confirmConnection(
        context,
        isConfirmed -> {
          delayedCommits.remove(context.getConnectionOpenNanos());
          if (isConfirmed) {
            commits.forEach(delayed -> delayed.context().runContained(() -> submitCommit(delayed)));
          }
        });
  }

  private static Errors validateMember(
      CoordinatorShard shard, OffsetCommitRequestData request, List<TopicOffsets> offsets) {
    Group group = shard.getGroup(request.groupId());
    if (group != null && group.hasMembers()) {
      return group.validateCommit(
          request.memberId(),
          request.groupInstanceId(),
          request.generationIdOrMemberEpoch(),
          offsets);
    }
    // Administrators and consumers that assign their own partitions commit with generation -1.
    return request.generationIdOrMemberEpoch() < 0 ? Errors.NONE : Errors.UNKNOWN_MEMBER_ID;
  }

  /**
   * Adds the valid partitions of {@code requested} to {@code output}, and returns a response with
   * the errors of the others.
   */
  OffsetCommitResponseTopic collectOffsets(
      OffsetCommitRequestTopic requested,
      short version,
      Access access,
      ClusterImage image,
      List<TopicOffsets> output) {
    TopicImage topic =
        TopicReferences.findTopic(image, version, requested.name(), requested.topicId());
    boolean isDenied =
        TopicReferences.isDenied(access, AclOperation.READ, topic, version, requested.name());
    var offsets =
        topic == null
            ? null
            : new TopicOffsets.Builder(topic.getId(), requested.partitions().size());
    List<OffsetCommitResponsePartition> results = new ArrayList<>(requested.partitions().size());
    for (OffsetCommitRequestPartition partition : requested.partitions()) {
      String offsetMetadata = Objects.requireNonNullElse(partition.committedMetadata(), "");
      Errors error =
          isDenied
              ? Errors.TOPIC_AUTHORIZATION_FAILED
              : validatePartition(topic, partition.partitionIndex(), offsetMetadata, version);
      if (offsets != null && error == Errors.NONE) {
        offsets.addOffset(
            partition.partitionIndex(),
            partition.committedOffset(),
            partition.committedLeaderEpoch(),
            offsetMetadata);
      }
      results.add(
          new OffsetCommitResponsePartition()
              .setPartitionIndex(partition.partitionIndex())
              .setErrorCode(error.code()));
    }
    if (offsets != null && !offsets.isEmpty()) {
      output.add(offsets.build());
    }
    return new OffsetCommitResponseTopic()
        .setName(requested.name())
        .setTopicId(requested.topicId())
        .setPartitions(results);
  }

  private Errors validatePartition(
      @Nullable TopicImage topic, int partitionIndex, String offsetMetadata, short version) {
    if (topic == null && TopicReferences.usesTopicIds(version)) {
      return Errors.UNKNOWN_TOPIC_ID;
    }
    if (topic == null || partitionIndex < 0 || partitionIndex >= topic.getPartitionCount()) {
      return Errors.UNKNOWN_TOPIC_OR_PARTITION;
    }
    return ByteBufUtil.utf8Bytes(offsetMetadata) > maxMetadataBytes
        ? Errors.OFFSET_METADATA_TOO_LARGE
        : Errors.NONE;
  }

  /**
   * Sends {@code response}. A {@code groupError} other than NONE replaces the result of every
   * partition.
   */
  private void sendResponse(
      RequestContext context, OffsetCommitResponseData response, Errors groupError) {
    long entryCount = response.topics().size();
    for (OffsetCommitResponseTopic topic : response.topics()) {
      entryCount += topic.partitions().size();
      if (groupError != Errors.NONE) {
        topic.partitions().forEach(partition -> partition.setErrorCode(groupError.code()));
      }
    }
    batches.worker().sendSizedResponse(context, entryCount, () -> response);
  }
}
