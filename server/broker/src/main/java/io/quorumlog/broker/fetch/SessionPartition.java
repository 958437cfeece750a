package io.quorumlog.broker.fetch;

import io.quorumlog.broker.request.LeaderLookup;
import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.Access;
import io.quorumlog.protocol.ClientBehavior;
import io.quorumlog.replication.Replica;
import io.quorumlog.storage.AbortedTransaction;
import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.ReadableLog;
import io.quorumlog.tier.RemoteRecords;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.jspecify.annotations.Nullable;

/** One partition of a {@link FetchSession}: the client's position, and what it was last told. */
final class SessionPartition implements Replica.Listener {
  private static final long NOT_REPORTED = -2;

  final PartitionKey key;

  /** The partition's index in the request, if that is the only request of the session. */
  final int requestIndex;

  long fetchOffset;
  int maxBytes;
  int currentLeaderEpoch;
  int lastFetchedEpoch;

  /** Whether the partition is in its session's ready queue. */
  boolean queued;

  /**
   * Whether the client has removed the partition, which then leaves the ready queue on the next
   * pass.
   */
  boolean removed;

  private final FetchSession session;
  private long reportedHighWatermark = NOT_REPORTED;
  private long reportedStartOffset = NOT_REPORTED;

  /** The rights under which the topic was last found readable. */
  private Access checkedAccess = Access.UNRESTRICTED;

  private @Nullable Replica replica;
  private Replica.@Nullable Subscription subscription;

  SessionPartition(FetchSession session, PartitionKey key, int requestIndex) {
    this.requestIndex = requestIndex;
    this.session = session;
    this.key = key;
  }

  void updatePosition(FetchPartition request) {
    fetchOffset = request.fetchOffset();
    maxBytes = Math.max(0, request.partitionMaxBytes());
    currentLeaderEpoch = request.currentLeaderEpoch();
    lastFetchedEpoch = request.lastFetchedEpoch();
  }

  /** Consults the ACLs only after they have changed. An unknown topic id is reported as unknown. */
  boolean isReadable(Access access, LeaderLookup leaders) {
    if (access.equals(checkedAccess)) {
      return true;
    }
    TopicImage topic = key.findTopic(leaders.getImage());
    if (topic == null && key.topicName().isEmpty()) {
      return true;
    }
    boolean allowed =
        access.isAllowedOnTopic(
            AclOperation.READ, topic == null ? key.topicName() : topic.getName());
    checkedAccess = allowed ? access : checkedAccess;
    return allowed;
  }

  /**
   * Returns the replica if it can serve the epoch and offset that the client expects. It is looked
   * up only after a change.
   */
  @Nullable Replica findReplica(
      LeaderLookup leaders, boolean allowsFollower, ClientBehavior client) {
    if (replica != null
        && (LeaderLookup.isLeaderInEpoch(replica, currentLeaderEpoch)
            || (allowsFollower
                && LeaderLookup.isReadableFollowerInEpoch(replica, currentLeaderEpoch)))) {
      return replica;
    }
    unsubscribe();
    TopicImage topic = key.findTopic(leaders.getImage());
    replica = leaders.findLeader(topic, key.partitionIndex(), currentLeaderEpoch);
    if (replica == null) {
      replica = leaders.findUnconfirmedLeader(topic, key.partitionIndex(), currentLeaderEpoch);
      // An empty response would keep the client from a successor.
      if (replica != null
          && (fetchOffset < replica.getLog().getEarliestOffset()
              || (fetchOffset >= getVisibleEndOffset(replica.getLog())
                  && leaders.isWithheld(replica, client)))) {
        replica = null;
      }
    }
    if (replica == null && allowsFollower) {
      replica = leaders.findReadableFollower(topic, key.partitionIndex(), currentLeaderEpoch);
    }
    return replica;
  }

  /** Requires that {@link #findReplica} has returned a replica. */
  PartitionId getPartitionId() {
    return Objects.requireNonNull(replica).getPartitionId();
  }

  /** Starts listening to the replica that {@link #findReplica} last returned. */
  void subscribe() {
    if (subscription == null && replica != null) {
      subscription = replica.addListener(this);
    }
  }

  void unsubscribe() {
    if (subscription != null) {
      subscription.cancel();
      subscription = null;
    }
  }

  /** Returns the offset at which the consumer's isolation level ends its reads. */
  long getVisibleEndOffset(ReadableLog log) {
    return session.readsCommitted ? log.getStableOffset() : log.getHighWatermark();
  }

  /** Returns the transactions whose batches in {@code records} the consumer must skip. */
  List<AbortedTransaction> listAbortedTransactions(ReadableLog log, @Nullable LogSlice records) {
    if (!session.readsCommitted || records == null) {
      return List.of();
    }
    return records instanceof RemoteRecords remote
        ? remote.listAbortedTransactions()
        : log.listAbortedTransactions(fetchOffset, records.getEndOffset());
  }

  boolean hasUnreportedOffsets(ReadableLog log) {
    return log.getHighWatermark() != reportedHighWatermark
        || log.getEarliestOffset() != reportedStartOffset;
  }

  void markReported(PartitionResult result) {
    reportedHighWatermark = result.highWatermark();
    reportedStartOffset = result.startOffset();
  }

  @Override
  public void handleHighWatermarkAdvance(Replica changedReplica) {
    session.markReady(this);
    if (session.pendingFetch != null) {
      session.pendingFetch.wakeUpWithTick();
    }
  }

  @Override
  public void handleRoleChange(Replica changedReplica) {
    session.markReady(this);
    if (session.pendingFetch != null) {
      session.pendingFetch.wakeUp();
    }
  }
}
