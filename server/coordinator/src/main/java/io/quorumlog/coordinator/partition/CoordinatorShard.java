package io.quorumlog.coordinator.partition;

import io.quorumlog.common.PartitionId;
import io.quorumlog.coordinator.classic.ClassicGroup;
import io.quorumlog.coordinator.consumer.ConsumerGroup;
import io.quorumlog.coordinator.group.Group;
import io.quorumlog.coordinator.group.GroupHost;
import io.quorumlog.coordinator.group.GroupLimits;
import io.quorumlog.coordinator.group.GroupMemory;
import io.quorumlog.coordinator.group.GroupSummary;
import io.quorumlog.coordinator.log.OffsetsLogReader;
import io.quorumlog.coordinator.log.OffsetsLogTrimmer;
import io.quorumlog.coordinator.log.OffsetsLogWriter;
import io.quorumlog.coordinator.state.ClassicMembership;
import io.quorumlog.coordinator.state.CommittedOffset;
import io.quorumlog.coordinator.state.ConsumerMembership;
import io.quorumlog.coordinator.state.GroupRecord;
import io.quorumlog.coordinator.state.GroupStore;
import io.quorumlog.coordinator.state.HeapSizes;
import io.quorumlog.coordinator.state.MemberPositions;
import io.quorumlog.coordinator.state.Membership;
import io.quorumlog.coordinator.state.MixedMembership;
import io.quorumlog.coordinator.state.PartitionSet;
import io.quorumlog.coordinator.state.StoredGroup;
import io.quorumlog.coordinator.state.TransactionRecord;
import io.quorumlog.coordinator.transaction.TransactionCoordinator;
import io.quorumlog.coordinator.transaction.TransactionHost;
import io.quorumlog.coordinator.transaction.TransactionalCommits;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.replication.GroupCapacity;
import io.quorumlog.replication.Replica;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.SliceScheduler;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** The coordinator of one offsets partition's groups and transactions, within one leader epoch. */
public final class CoordinatorShard implements GroupHost, CommittedGroups, TransactionHost {
  /** The units of {@link SliceScheduler} that restoring a small group costs. */
  private static final int RESTORE_UNITS = 50;

  private final CoordinatorEnvironment environment;
  private final Replica replica;
  private final int leaderEpoch;
  private final OffsetsLogReader reader;
  private final OffsetsLogWriter writer;
  private final OffsetsLogTrimmer trimmer;
  private final GroupStore store;
  private final CommitOrder commitOrder;
  private final LastContacts lastContacts;
  private final OffsetRetention retention;
  private final TransactionCoordinator transactions;
  private final TransactionalCommits transactionalCommits;
  private final Consumer<Errors> failureHandler;
  private final MemberPositions memberPositions;

  /** The groups that have members or uncommitted changes. All others are only in {@link #store}. */
  private final Map<String, Group> groupsById = new LinkedHashMap<>();

  /** The stored groups with members that are not in {@link #groupsById} yet. */
  private final Set<String> unrestoredGroupIds = new LinkedHashSet<>();

  private boolean closed;

  private CoordinatorShard(
      CoordinatorEnvironment environment,
      Replica replica,
      OffsetsLogReader reader,
      GroupStore store,
      CommitOrder commitOrder,
      LastContacts lastContacts,
      Consumer<Errors> failureHandler) {
    this.environment = environment;
    this.replica = replica;
    this.reader = reader;
    this.store = store;
    memberPositions = store.getMemberPositions().copyForLeader();
    this.failureHandler = failureHandler;
    leaderEpoch = replica.getLeaderEpoch();
    this.commitOrder = commitOrder;
    this.lastContacts = lastContacts;
    retention = new OffsetRetention(this, environment);
    transactions = new TransactionCoordinator(this, environment.transactions());
    transactionalCommits =
        new TransactionalCommits(
            this, environment.transactions(), commitOrder.getFormerLeadershipEndNanos());
    writer =
        new OffsetsLogWriter(
            environment.loop(),
            replica,
            reader,
            environment.logLimits(),
            () -> environment.metadata().getImage().getFeatures().level());
    trimmer =
        new OffsetsLogTrimmer(
            environment.runtime(),
            environment.loop(),
            environment.background(),
            replica,
            reader,
            writer,
            environment.logLimits());
  }

  /**
   * Continues the groups in {@code store}, which must reflect the whole log.
   *
   * @param failureHandler must close this shard. It is called when a membership write fails.
   */
  static CoordinatorShard openShard(
      CoordinatorEnvironment environment,
      Replica replica,
      OffsetsLogReader reader,
      GroupStore store,
      CommitOrder commitOrder,
      LastContacts lastContacts,
      Consumer<Errors> failureHandler) {
    CoordinatorShard shard =
        new CoordinatorShard(
            environment, replica, reader, store, commitOrder, lastContacts, failureHandler);
    for (StoredGroup stored : store.getGroups()) {
      if (stored.getMembership().hasMembers()) {
        shard.unrestoredGroupIds.add(stored.getGroupId());
      }
    }
    lastContacts.retainGroups(shard.unrestoredGroupIds);
    shard.transactions.resumeTransactions();
    // A request restores its group at once. This starts the sessions of those that send none.
    environment
        .loop()
        .execute(
            () ->
                environment
                    .slices()
                    .<String>processItems(
                        List.copyOf(shard.unrestoredGroupIds),
                        groupId -> shard.getGroup(groupId) == null ? 0 : RESTORE_UNITS,
                        () -> {}));
    return shard;
  }

  /** Returns the committed state, which includes every acknowledged write. */
  @Override
  public GroupStore getStore() {
    return store;
  }

  /** Returns null if the group has neither members nor uncommitted changes. */
  public @Nullable Group getGroup(String groupId) {
    if (!unrestoredGroupIds.isEmpty() && unrestoredGroupIds.remove(groupId)) {
      restoreGroup(groupId, Objects.requireNonNull(store.getGroup(groupId)).getMembership());
      lastContacts.removeGroup(groupId);
    }
    return groupsById.get(groupId);
  }

  boolean containsGroup(String groupId) {
    return groupsById.containsKey(groupId) || store.getGroup(groupId) != null;
  }

  /** Returns the number of groups that have members or uncommitted changes. */
  int getActiveGroupCount() {
    return groupsById.size();
  }

  /**
   * Returns the group for a JoinGroup request. A group without members takes the protocol of its
   * next member, and keeps its offsets.
   */
  public Group openGroupForClassicMember(String groupId) {
    Group existing = getGroup(groupId);
    return existing instanceof ClassicGroup || (existing != null && existing.hasMembers())
        ? existing
        : replaceGroup(ClassicGroup.createEmpty(groupId, this, getGeneration(groupId)));
  }

  /**
   * Removes the static member that a consumer with {@code instanceId} replaces, if its classic
   * group is rebalancing. The consumer waits for that rebalance, which would wait for its
   * predecessor.
   */
  public void removeRebalancingPredecessor(String groupId, @Nullable String instanceId) {
    if (instanceId != null
        && getGroup(groupId) instanceof ClassicGroup classic
        && classic.isRebalancingConsumers()) {
      classic.leaveGroup(
          List.of(new MemberIdentity().setGroupInstanceId(instanceId)), (_, _) -> {});
    }
  }

  /**
   * Returns the group for a ConsumerGroupHeartbeat request, and converts a classic one.
   *
   * @throws ApiException if the group has classic members and cannot be converted now
   */
  public ConsumerGroup openConsumerGroup(String groupId) {
    Group existing = getGroup(groupId);
    if (existing instanceof ConsumerGroup group) {
      return group;
    }
    if (existing instanceof ClassicGroup classic && classic.hasMembers()) {
      return replaceGroup(
          ConsumerGroup.convertClassicGroup(
              groupId, this, environment.assignments(), classic.captureMembership()));
    }
    var membership = new ConsumerMembership(getGeneration(groupId), List.of());
    return replaceGroup(restoreConsumerGroup(groupId, new MixedMembership(membership, Map.of())));
  }

  @Override
  public void convertToClassicGroup(Group group, ClassicMembership membership) {
    replaceGroup(ClassicGroup.restoreGroup(group.getGroupId(), this, membership));
    writeMembership(new GroupRecord.SetMembership(group.getGroupId(), membership), _ -> {});
  }

  /** Returns the generation or group epoch, or 0. */
  public int getGeneration(String groupId) {
    Group group = getGroup(groupId);
    if (group != null) {
      return group.getGeneration();
    }
    StoredGroup stored = store.getGroup(groupId);
    return stored == null ? 0 : stored.getMembership().generation();
  }

  /** Returns null if the group does not exist. */
  public @Nullable GroupSummary summarizeGroup(String groupId) {
    Group group = getGroup(groupId);
    StoredGroup stored = store.getGroup(groupId);
    if (group != null && group.hasMembers()) {
      return group.getSummary();
    }
    return stored == null ? null : GroupSummary.summarizeEmptyGroup(stored);
  }

  public List<GroupSummary> listGroups() {
    return Stream.concat(
            store.getGroups().stream().map(StoredGroup::getGroupId),
            List.copyOf(groupsById.keySet()).stream()
                .filter(groupId -> store.getGroup(groupId) == null))
        .map(this::summarizeGroup)
        .filter(Objects::nonNull)
        .toList();
  }

  /**
   * Writes {@code commit} as {@link OffsetsLogWriter#writeRecord} describes, or reports {@link
   * GroupMemory#EXHAUSTED}.
   *
   * @param retentionMillis how long the offsets must be kept, or at most 0 for the broker's setting
   */
  public void writeCommit(
      GroupRecord.CommitOffsets commit,
      long retentionMillis,
      CommitOrder.Source source,
      Consumer<Errors> callback) {
    long growthBytes = store.estimateGrowthBytes(commit);
    if (!admitGrowth(commit.groupId(), growthBytes, 0)) {
      environment.loop().execute(() -> callback.accept(GroupMemory.EXHAUSTED));
      return;
    }
    environment.memory().addUsage(growthBytes);
    Consumer<Errors> orderCallback = commitOrder.startCommit(commit, source);
    boolean isAppended =
        writer.writeRecord(
            retentionMillis > 0
                ? new GroupRecord.CommitOffsetsWithRetention(commit, retentionMillis)
                : commit,
            error -> {
              environment.memory().addUsage(-growthBytes);
              orderCallback.accept(error);
              callback.accept(error);
            });
    if (!isAppended) {
      commitOrder.recordRefusal(commit);
    }
  }

  /** Like {@link #writeCommit}, for the offsets of a transaction. */
  public void writePendingOffsets(
      GroupRecord.AddPendingOffsets pending, Consumer<Errors> callback) {
    long growthBytes =
        (store.getGroup(pending.groupId()) == null
                ? HeapSizes.GROUP_BYTES + pending.groupId().length()
                : 0)
            + pending.topics().stream().mapToLong(HeapSizes::estimatePendingOffsets).sum();
    // Unlike a plain commit, each of a running application needs memory until its marker.
    if (!admitGrowth(
        pending.groupId(), growthBytes, store.getGroup(pending.groupId()) == null ? 0 : 1)) {
      environment.loop().execute(() -> callback.accept(GroupMemory.EXHAUSTED));
      return;
    }
    environment.memory().addUsage(growthBytes);
    Consumer<Errors> orderCallback = commitOrder.startTransactionalCommit(pending.groupId());
    writer.writeRecord(
        pending,
        error -> {
          environment.memory().addUsage(-growthBytes);
          orderCallback.accept(error);
          callback.accept(error);
        });
  }

  @Override
  public long appendRecord(TransactionRecord record, Consumer<Errors> callback) {
    return writer.writeRecord(record, callback) ? replica.getLog().getEndOffset() : -1;
  }

  @Override
  public int getUncleanLeaderEpoch() {
    return getImage().getRecoveryStates().getState(replica.getPartitionId()).getLossEpoch();
  }

  @Override
  public boolean hasLossAtRecordingLevel() {
    return getImage().getRecoveryStates().getState(replica.getPartitionId()).restoredLeaderEpoch()
        != null;
  }

  public TransactionCoordinator getTransactions() {
    return transactions;
  }

  public TransactionalCommits getTransactionalCommits() {
    return transactionalCommits;
  }

  @Override
  public boolean writeRecord(GroupRecord record, Consumer<Errors> callback) {
    return writer.writeRecord(record, callback);
  }

  @Override
  public void confirmLeadership(Consumer<Errors> callback) {
    replica.confirmLeadership(
        confirmed -> callback.accept(confirmed && !closed ? Errors.NONE : Errors.NOT_COORDINATOR));
  }

  /** Reports whether {@link #confirmLeadership} has succeeded for all {@code shards}. */
  public static void confirmLeaderships(List<CoordinatorShard> shards, Consumer<Boolean> callback) {
    if (shards.isEmpty()) {
      callback.accept(true);
    }
    List<Errors> results = new ArrayList<>();
    for (CoordinatorShard shard : shards) {
      shard.confirmLeadership(
          error -> {
            results.add(error);
            if (results.size() == shards.size()) {
              callback.accept(results.stream().allMatch(Errors.NONE::equals));
            }
          });
    }
  }

  @Override
  public EventLoop getLoop() {
    return environment.loop();
  }

  @Override
  public SliceScheduler getSlices() {
    return environment.slices();
  }

  @Override
  public GroupLimits getLimits() {
    return environment.groupLimits();
  }

  @Override
  public ClusterImage getImage() {
    return environment.metadata().getImage();
  }

  @Override
  public void writeMembership(GroupRecord record, Consumer<Errors> callback) {
    List<UUID> subscribedTopicIds = retention.selectSubscribedAgingTopics(record);
    if (!subscribedTopicIds.isEmpty()) {
      // If the log refuses this record, it also refuses the next one, which reports the error.
      writer.writeChange(new GroupRecord.ResetAges(record.groupId(), subscribedTopicIds), _ -> {});
    }
    writer.writeChange(
        record,
        error -> {
          if (error != Errors.NONE && !closed) {
            failureHandler.accept(error);
          }
          callback.accept(error);
        });
  }

  @Override
  public GroupMemory.Priority classifyGroup(String groupId) {
    if (store.getGroup(groupId) != null) {
      return GroupMemory.Priority.STORED;
    }
    return store.hasCommonPrefix(groupId)
        ? GroupMemory.Priority.COMMON_PREFIX
        : GroupMemory.Priority.RARE_PREFIX;
  }

  @Override
  public GroupCapacity findFollowerCapacity() {
    return replica.findFollowerGroupCapacity();
  }

  @Override
  public GroupMemory getMemory() {
    return environment.memory();
  }

  @Override
  public long getStoredBytes(String groupId) {
    StoredGroup stored = store.getGroup(groupId);
    return stored == null ? 0 : stored.estimateBytesWithoutOffsets();
  }

  @Override
  public int getSilenceMillis(String groupId, String memberId) {
    StoredGroup stored = store.getGroup(groupId);
    return stored == null ? 0 : stored.getSilenceMillis(memberId);
  }

  @Override
  public @Nullable Long findLastContactNanos(String groupId, String memberId) {
    return lastContacts.findContactNanos(groupId, memberId);
  }

  @Override
  public boolean hasCommittedOffsets(String groupId, PartitionSet partitions) {
    StoredGroup stored = store.getGroup(groupId);
    return stored == null ? partitions.isEmpty() : stored.hasOffsets(partitions);
  }

  @Override
  public CommittedOffset getCommittedOffset(String groupId, PartitionId partition) {
    StoredGroup stored = store.getGroup(groupId);
    return stored == null
        ? CommittedOffset.NONE
        : stored.getOffset(partition.topicId(), partition.partitionIndex());
  }

  @Override
  public PartitionSet collectUnstablePartitions(String groupId) {
    StoredGroup stored = store.getGroup(groupId);
    return stored == null ? PartitionSet.EMPTY : stored.collectUnstablePartitions();
  }

  @Override
  public MemberPositions getMemberPositions() {
    return memberPositions;
  }

  @Override
  public void releaseGroup(Group group) {
    groupsById.remove(group.getGroupId(), group);
  }

  /**
   * Returns whether the replica still leads in this shard's epoch, with the state that it began
   * with.
   */
  boolean isCurrent() {
    return replica.isLeader()
        && replica.getLeaderEpoch() == leaderEpoch
        && store.equals(reader.getStore());
  }

  @Override
  public boolean isClosed() {
    return closed;
  }

  OffsetRetention getRetention() {
    return retention;
  }

  public CommitOrder getCommitOrder() {
    return commitOrder;
  }

  void handleAppliedRecords() {
    writer.completeWrites();
    if (trimmer.isTrimDue() || transactions.isWriteApplied(reader.getAppliedOffset())) {
      // The caller is a listener of the replica, which is in the middle of a change.
      environment
          .loop()
          .execute(
              () -> {
                if (!closed) {
                  transactions.handleAppliedRecords(reader.getAppliedOffset());
                  trimmer.trimLog();
                }
              });
    }
  }

  /** Makes the groups restart from their committed state. */
  void revertGroups() {
    if (!closed) {
      failureHandler.accept(Errors.COORDINATOR_NOT_AVAILABLE);
    }
  }

  /** Lets the next shard of this leader epoch continue the sessions. */
  void saveLastContacts() {
    groupsById.forEach(
        (groupId, group) -> lastContacts.putGroup(groupId, group.collectLastContactNanos()));
  }

  /** Completes every parked request and pending write. */
  void close(Errors error) {
    closed = true;
    unrestoredGroupIds.clear();
    groupsById.values().forEach(group -> group.close(error));
    writer.close();
    transactions.close(error);
  }

  private void restoreGroup(String groupId, Membership membership) {
    replaceGroup(
        switch (membership) {
          case ClassicMembership classic -> ClassicGroup.restoreGroup(groupId, this, classic);
          case ConsumerMembership consumers ->
              restoreConsumerGroup(groupId, new MixedMembership(consumers, Map.of()));
          case MixedMembership mixed -> restoreConsumerGroup(groupId, mixed);
        });
  }

  private ConsumerGroup restoreConsumerGroup(String groupId, MixedMembership membership) {
    return ConsumerGroup.restoreGroup(groupId, this, environment.assignments(), membership);
  }

  private <G extends Group> G replaceGroup(G group) {
    Group previous = groupsById.put(group.getGroupId(), group);
    if (previous != null) {
      previous.close(Errors.REBALANCE_IN_PROGRESS);
    }
    return group;
  }
}
