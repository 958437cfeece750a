package io.quorumlog.broker.fetch;

import io.quorumlog.broker.request.LeaderHint;
import io.quorumlog.broker.request.LeaderLookup;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.Access;
import io.quorumlog.protocol.FetchPosition;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.replication.Replica;
import io.quorumlog.runtime.CompositeOutput;
import io.quorumlog.runtime.SliceScheduler;
import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.ReadableLog;
import io.quorumlog.storage.ReadableLog.EpochEnd;
import io.quorumlog.tier.StorageTier;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * One pass over a session's ready partitions, which builds a candidate response. Its records are
 * valid only in the task that read them.
 *
 * <p>Partitions get only the error codes from which every client recovers. Java's {@code poll()}
 * throws on LEADER_NOT_AVAILABLE and REQUEST_TIMED_OUT.
 */
final class FetchPass {
  /** Bounds the time for which one response occupies the event loop. */
  private static final int MAX_INLINE_BYTES = 2_000_000;

  final List<PartitionResult> results = new ArrayList<>(4);

  private final PendingFetch fetch;
  private final FetchSession session;
  private final LeaderLookup leaders;
  private final RackRouting routing;
  private final StorageTier tier;
  private final RequestContext context;
  private final Access access;

  /** Whether the consumer is in this broker's rack, so that a follower may serve it. */
  private final boolean isLocalRack;

  private int maxBytes;

  /** The partitions with records that {@link #examineSlice} found, or null if reads are allowed. */
  private @Nullable List<SessionPartition> postponedPartitions;

  private int unexaminedCount;
  private @Nullable List<BacklogReads.Target> backlogTargets;
  private int recordBytes;

  /** The part of {@link #recordBytes} that is copied while the response is encoded. */
  private int inlineBytes;

  /** Whether a size limit has left out all records of a partition. */
  private boolean hasOmittedPartitions;

  /**
   * Whether waiting cannot improve the response: it has an error, or leaves out records that exist.
   */
  private boolean urgent;

  /** Whether the client memory admits records, or null until a partition has some. */
  private @Nullable Boolean admitsRecords;

  FetchPass(
      PendingFetch fetch,
      FetchSession session,
      PendingFetch.Shared shared,
      RequestContext context,
      int maxBytes) {
    this.context = context;
    this.access = context.getAccess();
    this.routing = shared.routing();
    this.tier = shared.tier();
    this.isLocalRack = routing.isLocalRack(session.clientRack);
    this.fetch = fetch;
    this.session = session;
    this.leaders = shared.leaders();
    this.maxBytes = maxBytes;
  }

  /**
   * Examines each ready partition once, in order, and drops from the queue those with nothing to
   * report.
   */
  void readPartitions() {
    for (int remainingCount = session.readyPartitions.size();
        remainingCount > 0;
        remainingCount--) {
      examineNextPartition();
    }
  }

  /**
   * Does the work of {@link #readPartitions} for one slice of the queue, but reads no records.
   * Returns true once {@link #readPostponedPartitions} can complete the pass.
   */
  boolean examineSlice() {
    if (postponedPartitions == null) {
      postponedPartitions = new ArrayList<>();
      unexaminedCount = session.readyPartitions.size();
    }
    int sliceCount = Math.min(unexaminedCount, SliceScheduler.UNITS_PER_SLICE);
    unexaminedCount -= sliceCount;
    for (; sliceCount > 0; sliceCount--) {
      if (examineNextPartition()) {
        // Records may be committed before the pass ends.
        session.readyPartitions.getLast().subscribe();
      }
    }
    return unexaminedCount == 0;
  }

  /** Reads up to {@code currentMaxBytes} from the partitions in which the slices found records. */
  void readPostponedPartitions(int currentMaxBytes) {
    List<SessionPartition> partitions = Objects.requireNonNull(postponedPartitions);
    postponedPartitions = null;
    maxBytes = currentMaxBytes;
    partitions.forEach(this::examinePartition);
  }

  /**
   * Returns whether {@code slice} has only emptied batches, and committed batches follow it. It is
   * not sent, because KafkaJS and Sarama advance their positions only by records.
   */
  static boolean isSkippable(LogSlice slice, long visibleEndOffset) {
    return slice.getSizeBytes() > 0
        && !slice.hasRecords()
        && slice.getEndOffset() < visibleEndOffset;
  }

  /**
   * Returns whether the partitions' order decides which of them get records, because of a limit
   * that the client has not chosen with {@code requestedMaxBytes}.
   */
  boolean isLimitedByBroker(int requestedMaxBytes) {
    return (hasOmittedPartitions && maxBytes < requestedMaxBytes)
        || (backlogTargets != null && backlogTargets.size() > 1);
  }

  /** Returns the results with those of each topic adjacent, in request order without a session. */
  List<PartitionResult> listResultsByTopic() {
    if (results.size() < 2 || (session.id != FetchSession.NO_SESSION_ID && hasOneTopic())) {
      return results;
    }
    List<PartitionResult> sorted = new ArrayList<>(results);
    if (session.id == FetchSession.NO_SESSION_ID) {
      sorted.sort(Comparator.comparingInt(result -> result.partition().requestIndex));
    }
    Map<Object, List<PartitionResult>> resultsByTopic = new LinkedHashMap<>();
    for (PartitionResult result : sorted) {
      PartitionKey key = result.partition().key;
      resultsByTopic
          .computeIfAbsent(
              session.usesTopicIds ? key.topicId() : key.topicName(), _ -> new ArrayList<>())
          .add(result);
    }
    sorted.clear();
    resultsByTopic.values().forEach(sorted::addAll);
    return sorted;
  }

  private boolean hasOneTopic() {
    PartitionKey firstKey = results.getFirst().partition().key;
    for (PartitionResult result : results) {
      if (!result.partition().key.hasSameTopic(firstKey)) {
        return false;
      }
    }
    return true;
  }

  /** Starts reading the partitions whose records this pass could not take from memory. */
  void startBacklogReads() {
    if (backlogTargets != null && !fetch.hasStartedBacklogReads()) {
      fetch.getLookups().startBacklogReads(backlogTargets, maxBytes);
    }
  }

  /** Returns whether the response has records that are worth sending without a copy. */
  boolean hasLargeBacklog() {
    return recordBytes - inlineBytes > 4 * CompositeOutput.MIN_SHARED_BYTES;
  }

  int getRecordBytes() {
    return recordBytes;
  }

  /** Returns the position of the partition with the most record bytes. There must be a result. */
  FetchPosition findLargestResultPosition() {
    SessionPartition partition =
        Collections.max(results, Comparator.comparingInt(PartitionResult::getRecordBytes))
            .partition();
    PartitionKey key = partition.key;
    return new FetchPosition(
        key.topicName(), key.topicId(), key.partitionIndex(), partition.fetchOffset);
  }

  boolean isUrgent() {
    return urgent;
  }

  boolean isSufficient(int minBytes) {
    return urgent || recordBytes >= minBytes;
  }

  /**
   * Records that the response was sent. Partitions that got records go behind those that the size
   * limit left out.
   */
  void commitResults() {
    for (PartitionResult result : results) {
      result.partition().markReported(result);
    }
    if (urgent && recordBytes > 0) {
      List<SessionPartition> served = new ArrayList<>();
      for (PartitionResult result : results) {
        if (result.records() != null) {
          result.partition().queued = false;
          served.add(result.partition());
        }
      }
      session.readyPartitions.removeIf(partition -> !partition.queued);
      served.forEach(session::markReady);
    }
  }

  /** Examines the head of the ready queue, and returns whether it has moved to the tail. */
  private boolean examineNextPartition() {
    SessionPartition partition = session.readyPartitions.removeFirst();
    if (!partition.removed && examinePartition(partition)) {
      session.readyPartitions.addLast(partition);
      return true;
    }
    partition.queued = false;
    return false;
  }

  /** Returns whether the partition stays in the ready queue. */
  private boolean examinePartition(SessionPartition partition) {
    if (!partition.isReadable(access, leaders)) {
      addError(partition, Errors.TOPIC_AUTHORIZATION_FAILED, null);
      return true;
    }
    Replica replica = partition.findReplica(leaders, isLocalRack, context.getClientBehavior());
    if (replica == null) {
      addMissingLeaderResult(partition);
      return true;
    }
    ReadableLog log = replica.getLog();
    if (!checkPosition(partition, replica)) {
      return true;
    }
    int followerId = routing.selectFollower(context, session.clientRack, partition, replica);
    if (followerId != Replica.NO_BROKER) {
      urgent = true;
      results.add(PartitionResult.ofRedirectToFollower(partition, log, followerId));
      return true;
    }
    boolean hasRecords = partition.fetchOffset < partition.getVisibleEndOffset(log);
    if (hasRecords && postponedPartitions != null) {
      postponedPartitions.add(partition);
      return true;
    }
    if (hasRecords && !readRecords(partition, replica)) {
      return true;
    }
    if (partition.hasUnreportedOffsets(log)) {
      results.add(PartitionResult.ofRecords(partition, log, null));
      return true;
    }
    if (!hasRecords) {
      partition.subscribe();
    }
    // No listener is notified when an unconfirmed leader starts to send its clients away.
    return hasRecords || replica.isUnconfirmedLeader();
  }

  /** Sends the client to another broker. */
  private void addMissingLeaderResult(SessionPartition partition) {
    TopicImage topic = partition.key.findTopic(leaders.getImage());
    int partitionIndex = partition.key.partitionIndex();
    boolean metadataCurrent =
        LeaderLookup.isAheadOfImage(topic, partitionIndex, partition.currentLeaderEpoch)
            && fetch.getLookups().checkMetadataCurrent();
    Errors error =
        LeaderLookup.explainMissingLeader(
            topic, partitionIndex, partition.currentLeaderEpoch, metadataCurrent);
    if (error == Errors.UNKNOWN_TOPIC_OR_PARTITION && topic == null && session.usesTopicIds) {
      error = Errors.UNKNOWN_TOPIC_ID;
    }
    if (!session.clientRack.isEmpty()) {
      PartitionState state = LeaderLookup.findPartition(topic, partitionIndex);
      if (error == Errors.NOT_LEADER_OR_FOLLOWER
          && state != null
          && routing.redirectsToLeader(context, session.clientRack, partition.key, state)) {
        // This replica may have stopped serving because of an election that the image lacks.
        var _ = fetch.getLookups().checkMetadataCurrent();
        urgent = true;
        results.add(PartitionResult.ofRedirectToLeader(partition, state.leaderId()));
        return;
      }
      if (error == Errors.UNKNOWN_LEADER_EPOCH && isLocalRack) {
        // Java would retry on this follower until its choice expires.
        addError(partition, Errors.NOT_LEADER_OR_FOLLOWER, null);
        return;
      }
    }
    addError(
        partition,
        error,
        error == Errors.UNKNOWN_LEADER_EPOCH
            ? null
            : leaders.findLeaderHint(topic, partitionIndex));
  }

  /**
   * Returns whether the client's position is in the log, and adds the answer if it is not. A
   * position between the high watermark and the log end is valid: a new leader's high watermark
   * lags, and so does a follower's.
   */
  private boolean checkPosition(SessionPartition partition, Replica replica) {
    ReadableLog log = replica.getLog();
    // Only the leader reads the object store.
    boolean isDeleted =
        partition.fetchOffset
            < (isFollower(replica) ? log.getStartOffset() : log.getEarliestOffset());
    EpochEnd divergingEpoch = findDivergingEpoch(partition, replica);
    if (!isDeleted && divergingEpoch == null && partition.fetchOffset <= log.getEndOffset()) {
      return true;
    }
    if (isFollower(replica)) {
      // Only the leader may make the client reset its position.
      addMissingLeaderResult(partition);
    } else if (isDeleted) {
      addError(partition, Errors.OFFSET_OUT_OF_RANGE, null);
    } else if (!fetch.getLookups().checkLeadershipConfirmed(partition.key, replica)) {
      // The position may have come from a later leader.
      addError(partition, Errors.NOT_LEADER_OR_FOLLOWER, null);
    } else if (divergingEpoch == null) {
      addError(partition, Errors.OFFSET_OUT_OF_RANGE, null);
    } else {
      urgent = true;
      results.add(PartitionResult.ofDivergence(partition, log, divergingEpoch));
    }
    return false;
  }

  static boolean isFollower(Replica replica) {
    return !replica.isLeader() && !replica.isUnconfirmedLeader();
  }

  private static @Nullable EpochEnd findDivergingEpoch(
      SessionPartition partition, Replica replica) {
    if (partition.lastFetchedEpoch < 0) {
      return null;
    }
    EpochEnd end =
        LeaderLookup.findEpochEnd(
            replica, Math.min(partition.lastFetchedEpoch, replica.getLeaderEpoch()));
    return end.leaderEpoch() < partition.lastFetchedEpoch || end.endOffset() < partition.fetchOffset
        ? end
        : null;
  }

  /** Returns true if the response got nothing for the partition. */
  private boolean readRecords(SessionPartition partition, Replica replica) {
    if (admitsRecords == null) {
      admitsRecords = fetch.admitRecords();
    }
    if (!admitsRecords) {
      return true;
    }
    ReadableLog log = replica.getLog();
    int limitBytes = Math.min(partition.maxBytes, maxBytes - recordBytes);
    if (recordBytes > 0 && limitBytes <= 0) {
      hasOmittedPartitions = true;
      urgent = true;
      return true;
    }
    long endOffset = partition.getVisibleEndOffset(log);
    if (partition.fetchOffset < log.getStartOffset()) {
      return readRemoteRecords(partition, replica, limitBytes);
    }
    BacklogReads.Target backlogRead =
        fetch.hasStartedBacklogReads()
            ? fetch.getLookups().findBacklogRead(partition, replica)
            : null;
    LogSlice records =
        backlogRead == null
            ? readInline(partition, log, limitBytes)
            : backlogRead.getRecords(limitBytes);
    urgent |= records == null || backlogRead != null;
    if (records == null && backlogRead == null) {
      if (backlogTargets == null) {
        backlogTargets = new ArrayList<>();
      }
      backlogTargets.add(new BacklogReads.Target(partition, replica));
      return true;
    }
    if (records == null && isFollower(replica)) {
      addMissingLeaderResult(partition);
      return false;
    }
    if (records == null) {
      // The log is damaged, so the leadership is about to move.
      addError(partition, Errors.NOT_LEADER_OR_FOLLOWER, null);
      return false;
    }
    if (records.getSizeBytes() == 0) {
      partition.subscribe();
      return true;
    }
    // Only the first batch of a response may exceed the limits (KIP-74).
    if (recordBytes > 0 && records.getSizeBytes() > limitBytes) {
      hasOmittedPartitions = true;
      urgent = true;
      return true;
    }
    urgent |= records.getEndOffset() < endOffset;
    recordBytes += records.getSizeBytes();
    inlineBytes +=
        backlogRead == null ? records.getSizeBytes() - records.estimateSharedCacheBytes() : 0;
    results.add(PartitionResult.ofRecords(partition, log, records));
    return false;
  }

  /** Like {@link #readRecords}. The response does not wait for the store, which may be down. */
  private boolean readRemoteRecords(SessionPartition partition, Replica leader, int limitBytes) {
    ReadableLog log = leader.getLog();
    LogSlice records =
        tier.readRecords(
            leader,
            partition.fetchOffset,
            partition.getVisibleEndOffset(log),
            limitBytes,
            fetch.getStoreWaiter());
    if (records == null
        && !leader.isLeader()
        && leaders.isWithheld(leader, context.getClientBehavior())) {
      // The load continues. An empty response would keep the client from a successor.
      addError(partition, Errors.NOT_LEADER_OR_FOLLOWER, null);
      return false;
    }
    if (records == null) {
      return true;
    }
    urgent = true;
    if (recordBytes > 0 && records.getSizeBytes() > limitBytes) {
      hasOmittedPartitions = true;
      return true;
    }
    recordBytes += records.getSizeBytes();
    results.add(PartitionResult.ofRecords(partition, log, records));
    return false;
  }

  /** Returns null if the records are not in memory, or are too many to copy in this task. */
  private @Nullable LogSlice readInline(
      SessionPartition partition, ReadableLog log, int limitBytes) {
    int maxInlineBytes = Math.max(1, Math.min(limitBytes, MAX_INLINE_BYTES - inlineBytes));
    long endOffset = partition.getVisibleEndOffset(log);
    LogSlice records = log.readFromMemory(partition.fetchOffset, endOffset, maxInlineBytes);
    while (records != null && isSkippable(records, endOffset)) {
      records = log.readFromMemory(records.getEndOffset(), endOffset, maxInlineBytes);
    }
    if (records == null || maxInlineBytes >= limitBytes) {
      return records;
    }
    boolean isCutShort = records.getEndOffset() < endOffset && !fetch.hasStartedBacklogReads();
    return isCutShort || (inlineBytes > 0 && records.getSizeBytes() > maxInlineBytes)
        ? null
        : records;
  }

  private void addError(SessionPartition partition, Errors error, @Nullable LeaderHint hint) {
    urgent = true;
    results.add(PartitionResult.ofError(partition, error, hint));
  }
}
