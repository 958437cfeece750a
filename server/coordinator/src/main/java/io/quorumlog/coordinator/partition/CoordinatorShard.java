package io.quorumlog.coordinator.partition;

import io.quorumlog.common.PartitionId;
import io.quorumlog.coordinator.classic.ClassicGroup;
import io.quorumlog.coordinator.consumer.ConsumerGroup;
import io.quorumlog.coordinator.group.Group;
import io.quorumlog.coordinator.group.GroupHost;
import io.quorumlog.coordinator.group.GroupLimits;
import io.quorumlog.coordinator.group.GroupSummary;
import io.quorumlog.coordinator.log.OffsetsLogReader;
import io.quorumlog.coordinator.log.OffsetsLogTrimmer;
import io.quorumlog.coordinator.log.OffsetsLogWriter;
import io.quorumlog.coordinator.state.ClassicMembership;
import io.quorumlog.coordinator.state.ConsumerMembership;
import io.quorumlog.coordinator.state.GroupRecord;
import io.quorumlog.coordinator.state.GroupStore;
import io.quorumlog.coordinator.state.StoredGroup;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.protocol.Authorizer;
import io.quorumlog.replication.Replica;
import io.quorumlog.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** The coordinator of one offsets partition's groups, within one leader epoch. */
public final class CoordinatorShard implements GroupHost {
  private final CoordinatorEnvironment environment;
  private final Replica replica;
  private final int leaderEpoch;
  private final OffsetsLogReader reader;
  private final OffsetsLogWriter writer;
  private final OffsetsLogTrimmer trimmer;
  private final GroupStore store;
  private final CommitOrder commitOrder;
  private final OffsetRetention retention;
  private final Consumer<Errors> failureHandler;

  /** The groups that have members or uncommitted changes. All others are only in {@link #store}. */
  private final Map<String, Group> groupsById = new LinkedHashMap<>();

  private boolean closed;

  private CoordinatorShard(
      CoordinatorEnvironment environment,
      Replica replica,
      OffsetsLogReader reader,
      GroupStore store,
      Consumer<Errors> failureHandler) {
    this.environment = environment;
    this.replica = replica;
    this.reader = reader;
    this.store = store;
    this.failureHandler = failureHandler;
    leaderEpoch = replica.getLeaderEpoch();
    commitOrder = new CommitOrder(store, environment.loop().getNanos());
    retention = new OffsetRetention(this, environment);
    writer = new OffsetsLogWriter(environment.loop(), replica, reader, environment.logLimits());
    trimmer =
        new OffsetsLogTrimmer(
            environment.runtime(), replica, reader, writer, environment.logLimits());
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
      Consumer<Errors> failureHandler) {
    CoordinatorShard shard =
        new CoordinatorShard(environment, replica, reader, store, failureHandler);
    for (StoredGroup stored : store.getGroups()) {
      if (stored.getMembership().hasMembers()) {
        shard.groupsById.put(
            stored.getGroupId(),
            switch (stored.getMembership()) {
              case ClassicMembership classic ->
                  ClassicGroup.restoreGroup(stored.getGroupId(), shard, classic);
              case ConsumerMembership consumer ->
                  ConsumerGroup.restoreGroup(stored.getGroupId(), shard, consumer);
            });
      }
    }
    return shard;
  }

  /** Returns the committed state, which includes every acknowledged write. */
  public GroupStore getStore() {
    return store;
  }

  /** Returns null if the group has neither members nor uncommitted changes. */
  public @Nullable Group getGroup(String groupId) {
    return groupsById.get(groupId);
  }

  boolean containsGroup(String groupId) {
    return groupsById.containsKey(groupId) || store.getGroup(groupId) != null;
  }

  /** Returns the number of groups that have members or uncommitted changes. */
  int getActiveGroupCount() {
    return groupsById.size();
  }

  /** Returns the group for a JoinGroup request, or null if its members use another protocol. */
  public @Nullable ClassicGroup openClassicGroup(String groupId) {
    return openGroup(
        groupId,
        ClassicGroup.class,
        generation -> ClassicGroup.createEmpty(groupId, this, generation));
  }

  /**
   * Returns the group for a ConsumerGroupHeartbeat request, or null if its members use another
   * protocol.
   */
  public @Nullable ConsumerGroup openConsumerGroup(String groupId) {
    return openGroup(
        groupId,
        ConsumerGroup.class,
        epoch ->
            ConsumerGroup.restoreGroup(groupId, this, new ConsumerMembership(epoch, List.of())));
  }

  /** Returns the committed generation or group epoch, or 0. */
  public int getStoredGeneration(String groupId) {
    StoredGroup stored = store.getGroup(groupId);
    return stored == null ? 0 : stored.getMembership().generation();
  }

  /** Returns null if the group does not exist. */
  public @Nullable GroupSummary summarizeGroup(String groupId) {
    Group group = groupsById.get(groupId);
    StoredGroup stored = store.getGroup(groupId);
    if (group != null && group.hasMembers()) {
      return group.getSummary();
    }
    return stored == null ? null : GroupSummary.summarizeEmptyGroup(stored);
  }

  public List<GroupSummary> listGroups() {
    Set<String> groupIds = new TreeSet<>(groupsById.keySet());
    store.getGroups().forEach(stored -> groupIds.add(stored.getGroupId()));
    return groupIds.stream().map(this::summarizeGroup).filter(Objects::nonNull).toList();
  }

  /** Writes {@code commit} as {@link OffsetsLogWriter#writeRecord} describes. */
  public void writeCommit(
      GroupRecord.CommitOffsets commit, CommitOrder.Source source, Consumer<Errors> callback) {
    commitOrder.startCommit(commit, source);
    writer.writeRecord(
        commit,
        error -> {
          commitOrder.finishCommit(commit.groupId());
          callback.accept(error);
        });
  }

  @Override
  public void writeRecord(GroupRecord record, Consumer<Errors> callback) {
    writer.writeRecord(record, callback);
  }

  /**
   * Reports NONE if no other leader had acknowledged a write when this method was called, so that
   * {@link #getStore} is up to date.
   */
  public void confirmLeadership(Consumer<Errors> callback) {
    replica.confirmLeadership(
        confirmed -> callback.accept(confirmed && !closed ? Errors.NONE : Errors.NOT_COORDINATOR));
  }

  @Override
  public EventLoop getLoop() {
    return environment.loop();
  }

  @Override
  public GroupLimits getLimits() {
    return environment.groupLimits();
  }

  @Override
  public Authorizer getAuthorizer() {
    return environment.authorizer();
  }

  @Override
  public ClusterImage getImage() {
    return environment.metadata().getImage();
  }

  @Override
  public void writeMembership(GroupRecord record, Consumer<Errors> callback) {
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
  public int getSilenceMillis(String groupId, String memberId) {
    StoredGroup stored = store.getGroup(groupId);
    return stored == null ? 0 : stored.getSilenceMillis(memberId);
  }

  @Override
  public boolean hasCommittedOffset(String groupId, PartitionId partition) {
    StoredGroup stored = store.getGroup(groupId);
    return stored != null
        && stored.getOffset(partition.topicId(), partition.partitionIndex()).offset() >= 0;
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

  boolean isClosed() {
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
    if (trimmer.isTrimDue()) {
      // The caller is a listener of the replica, which is in the middle of a change.
      environment
          .loop()
          .execute(
              () -> {
                if (!closed) {
                  trimmer.trimLog();
                }
              });
    }
  }

  /** Completes every parked request and pending write. */
  void close(Errors error) {
    closed = true;
    groupsById.values().forEach(group -> group.close(error));
    writer.close();
  }

  /** A group without members takes the protocol of the next member, and keeps its offsets. */
  private <G extends Group> @Nullable G openGroup(
      String groupId, Class<G> type, IntFunction<G> factory) {
    Group existing = groupsById.get(groupId);
    if (type.isInstance(existing)) {
      return type.cast(existing);
    }
    if (existing != null) {
      if (existing.hasMembers()) {
        return null;
      }
      existing.close(Errors.UNKNOWN_MEMBER_ID);
    }
    G group =
        factory.apply(existing == null ? getStoredGeneration(groupId) : existing.getGeneration());
    groupsById.put(groupId, group);
    return group;
  }
}
