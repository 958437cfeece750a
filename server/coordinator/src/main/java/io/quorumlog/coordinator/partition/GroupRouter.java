package io.quorumlog.coordinator.partition;

import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.common.LogThrottle;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.Timing;
import io.quorumlog.coordinator.group.Group;
import io.quorumlog.coordinator.state.HeapSizes;
import io.quorumlog.coordinator.state.Membership;
import io.quorumlog.coordinator.state.StoredGroup;
import io.quorumlog.coordinator.state.TransactionStore;
import io.quorumlog.coordinator.transaction.TransactionStatistics;
import io.quorumlog.metadata.ListenerStage;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.replication.Replica;
import io.quorumlog.replication.Replicas;
import io.quorumlog.runtime.SliceScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks this broker's replicas of the offsets topic, and finds the one that coordinates a group.
 */
public final class GroupRouter {
  private static final Logger LOG = LoggerFactory.getLogger(GroupRouter.class);

  /** Leaked ids leave this fraction of {@code max.groups.per.broker} to other groups. */
  private static final int GROUP_RESERVE_DIVISOR = 64;

  private final CoordinatorEnvironment environment;
  private final Replicas replicas;
  private final int brokerId;
  private final Map<Integer, OffsetsPartition> partitionsByIndex = new TreeMap<>();
  private final LogThrottle refusalLogThrottle = new LogThrottle();
  private @Nullable TopicImage offsetsTopic;
  private boolean attachRetryScheduled;

  public GroupRouter(CoordinatorEnvironment environment, Replicas replicas, int brokerId) {
    this.environment = environment;
    this.replicas = replicas;
    this.brokerId = brokerId;
    environment.metadata().addListener(ListenerStage.GROUP_COORDINATOR, this::handleMetadataDelta);
    environment.loop().execute(this::attachReplicas);
    scheduleRetentionCheck();
  }

  /** Returns the offsets partition of {@code groupId}, by Kafka's formula. It must never change. */
  public static int computePartitionIndex(String groupId, int partitionCount) {
    int hash = groupId.hashCode();
    return (hash == Integer.MIN_VALUE ? 0 : Math.abs(hash)) % partitionCount;
  }

  /**
   * Returns null if this broker cannot answer for {@code groupId} now. {@link #getRoutingError}
   * then says why.
   */
  public @Nullable CoordinatorShard findShard(String groupId) {
    return offsetsTopic == null
        ? null
        : getShard(computePartitionIndex(groupId, offsetsTopic.getPartitionCount()));
  }

  /**
   * Returns null if this broker cannot read the offsets of {@code groupId} now. That needs less
   * than {@link #findShard}.
   */
  public @Nullable CommittedGroups findCommittedGroups(String groupId) {
    OffsetsPartition partition = findPartition(groupId);
    return partition == null ? null : partition.findCommittedGroups(groupId);
  }

  /**
   * Answers a heartbeat from the committed membership while {@link #findShard} finds nothing. Below
   * the min ISR that lasts, and librdkafka stops reading after a session timeout of errors.
   *
   * @param responseFactory returns null unless the member may continue without any change
   */
  public <R> void answerStableHeartbeat(
      String groupId,
      Function<Membership, @Nullable R> responseFactory,
      Function<Errors, R> errorFactory,
      Consumer<R> callback) {
    OffsetsPartition partition = findPartition(groupId);
    CommittedGroups groups = partition == null ? null : partition.findCommittedMembership(groupId);
    StoredGroup group = groups == null ? null : groups.getStore().getGroup(groupId);
    R response = group == null ? null : responseFactory.apply(group.getMembership());
    if (groups == null || response == null) {
      callback.accept(errorFactory.apply(getRoutingError(groupId)));
    } else {
      groups.confirmLeadership(
          error -> callback.accept(error == Errors.NONE ? response : errorFactory.apply(error)));
    }
  }

  /** Returns null unless this broker leads the offsets partition of {@code groupId}. */
  public @Nullable PendingLeaves findPendingLeaves(String groupId) {
    OffsetsPartition partition = findPartition(groupId);
    return partition == null ? null : partition.findPendingLeaves();
  }

  /** A new member would otherwise wait for the session timeouts of members that have left. */
  public void retryPendingLeaves(String groupId, String joiningMemberId) {
    PendingLeaves pendingLeaves = findPendingLeaves(groupId);
    Group group = findGroup(groupId);
    if (pendingLeaves == null || group == null || group.hasMember(joiningMemberId, null)) {
      return;
    }
    List<MemberIdentity> identities = pendingLeaves.retainStoredMembers(groupId);
    if (!identities.isEmpty()) {
      group.leaveGroup(identities, (_, _) -> {});
    }
  }

  /** A member that sends a further request has not left and is not silent, even if it fails. */
  public void recordContact(String groupId, String memberId) {
    OffsetsPartition partition = findPartition(groupId);
    if (partition != null) {
      partition.recordContact(groupId, memberId);
    }
  }

  private @Nullable OffsetsPartition findPartition(String groupId) {
    return offsetsTopic == null
        ? null
        : partitionsByIndex.get(computePartitionIndex(groupId, offsetsTopic.getPartitionCount()));
  }

  /** Returns null if {@link #findShard} or {@link CoordinatorShard#getGroup} does. */
  public @Nullable Group findGroup(String groupId) {
    CoordinatorShard shard = findShard(groupId);
    return shard == null ? null : shard.getGroup(groupId);
  }

  /**
   * Runs the part of a request that changes a group. Its failure only closes its connection, so the
   * groups, which it may have left half changed, restart from their committed state.
   */
  public void runGroupChange(String groupId, Runnable change) {
    CoordinatorShard shard = findShard(groupId);
    try {
      change.run();
    } catch (RuntimeException e) {
      if (shard != null && !(e instanceof InvariantViolationException)) {
        shard.revertGroups();
      }
      throw e;
    }
  }

  /** Returns whether {@code groupId} is new to {@code shard}, and the broker is at its limit. */
  public boolean exceedsGroupLimit(CoordinatorShard shard, String groupId) {
    if (shard.containsGroup(groupId)) {
      return false;
    }
    int maxGroupCount = environment.groupLimits().maxGroupCount();
    int reservedCount =
        shard.getStore().hasCommonPrefix(groupId) ? maxGroupCount / GROUP_RESERVE_DIVISOR : 0;
    if (partitionsByIndex.values().stream().mapToInt(OffsetsPartition::getGroupCount).sum()
        < maxGroupCount - reservedCount) {
      return false;
    }
    environment.runtime().countEvent("coordinator.group_refused");
    if (refusalLogThrottle.tryAcquire(environment.loop().getNanos())) {
      LOG.warn(
          "Refusing new groups at max.groups.per.broker={}: delete unused groups, or raise the limit",
          maxGroupCount);
    }
    return true;
  }

  /** Returns whether a joining member replaces one, or the broker has the memory for another. */
  public boolean admitMember(
      CoordinatorShard shard, String groupId, String memberId, @Nullable String instanceId) {
    Group group = shard.getGroup(groupId);
    return (group != null && group.hasMember(memberId, instanceId))
        || shard.admitGrowth(groupId, HeapSizes.MEMBER_BYTES, 0);
  }

  /**
   * Never returns COORDINATOR_LOAD_IN_PROGRESS, which the Java client treats as fatal in a
   * Heartbeat response.
   */
  public Errors getRoutingError(String groupId) {
    boolean isLedElsewhere =
        offsetsTopic != null
            && offsetsTopic.getLeaderId(
                    computePartitionIndex(groupId, offsetsTopic.getPartitionCount()))
                != brokerId;
    return isLedElsewhere ? Errors.NOT_COORDINATOR : Errors.COORDINATOR_NOT_AVAILABLE;
  }

  /**
   * Returns the shards of all partitions that this broker leads, or null if one of them cannot
   * answer yet.
   */
  public @Nullable List<CoordinatorShard> listShards() {
    List<CoordinatorShard> shards = new ArrayList<>();
    for (int index = 0; offsetsTopic != null && index < offsetsTopic.getPartitionCount(); index++) {
      if (offsetsTopic.getLeaderId(index) == brokerId) {
        CoordinatorShard shard = getShard(index);
        if (shard == null) {
          return null;
        }
        shards.add(shard);
      }
    }
    return shards;
  }

  /** Returns null if this broker cannot answer for the offsets partition now. */
  public @Nullable CoordinatorShard getShard(int partitionIndex) {
    OffsetsPartition partition = partitionsByIndex.get(partitionIndex);
    return partition == null ? null : partition.getShard();
  }

  public TransactionStatistics collectTransactionStatistics() {
    int idCount = 0;
    int openCount = 0;
    long nowNanos = environment.loop().getNanos();
    long oldestStartNanos = nowNanos;
    for (OffsetsPartition partition : partitionsByIndex.values()) {
      CoordinatorShard shard = partition.getShard();
      if (shard != null) {
        TransactionStore store = shard.getStore().getTransactions();
        idCount += store.getIdCount();
        openCount += store.getStartNanosById().size();
        oldestStartNanos =
            Math.min(
                oldestStartNanos,
                store.getStartNanosById().values().stream().findFirst().orElse(nowNanos));
      }
    }
    return new TransactionStatistics(
        idCount, openCount, Duration.ofNanos(nowNanos - oldestStartNanos));
  }

  private void handleMetadataDelta(MetadataDelta delta) {
    offsetsTopic = delta.image().getTopic(TopicImage.OFFSETS_TOPIC_NAME);
    if (delta.changedBrokerIds().contains(brokerId) || changesAttachedReplicas(delta)) {
      attachReplicas();
    }
    if (!delta.deletedTopicIds().isEmpty()) {
      requestRetentionSweeps(false);
    }
  }

  private boolean changesAttachedReplicas(MetadataDelta delta) {
    for (PartitionId partitionId : delta.changedPartitions()) {
      if (offsetsTopic != null && partitionId.topicId().equals(offsetsTopic.getId())) {
        OffsetsPartition attached = partitionsByIndex.get(partitionId.partitionIndex());
        if (attached == null || !attached.getReplica().equals(replicas.getReplica(partitionId))) {
          return true;
        }
      }
    }
    return false;
  }

  private void attachReplicas() {
    TopicImage topic = environment.metadata().getImage().getTopic(TopicImage.OFFSETS_TOPIC_NAME);
    offsetsTopic = topic;
    for (int index = 0; topic != null && index < topic.getPartitionCount(); index++) {
      boolean isAssigned = topic.hasReplica(index, brokerId);
      Replica replica =
          isAssigned ? replicas.getReplica(new PartitionId(topic.getId(), index)) : null;
      OffsetsPartition attached = partitionsByIndex.get(index);
      if (attached != null && !attached.getReplica().equals(replica)) {
        attached.close();
        partitionsByIndex.remove(index);
      }
      if (replica != null) {
        partitionsByIndex.computeIfAbsent(
            index, _ -> OffsetsPartition.attachReplica(environment, replica));
      } else if (isAssigned) {
        scheduleAttachRetry();
      }
    }
  }

  /**
   * Assigned replicas appear only once the broker is registered, which no delta has to announce.
   */
  private void scheduleAttachRetry() {
    if (!attachRetryScheduled) {
      attachRetryScheduled = true;
      environment
          .loop()
          .schedule(
              Timing.RETRY_BACKOFF_NANOS,
              () -> {
                attachRetryScheduled = false;
                attachReplicas();
              });
    }
  }

  private void scheduleRetentionCheck() {
    environment
        .loop()
        .schedule(
            environment.retentionCheckInterval().toNanos(),
            () -> {
              requestRetentionSweeps(true);
              scheduleRetentionCheck();
            });
  }

  private void requestRetentionSweeps(boolean includesAging) {
    environment
        .slices()
        .<OffsetsPartition>processItems(
            List.copyOf(partitionsByIndex.values()),
            partition -> {
              CoordinatorShard shard = partition.getShard();
              if (shard == null) {
                return 0;
              }
              shard.getRetention().requestSweep(includesAging);
              return SliceScheduler.UNITS_PER_SLICE;
            },
            () -> {});
  }
}
