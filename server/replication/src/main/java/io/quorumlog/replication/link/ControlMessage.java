package io.quorumlog.replication.link;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.wire.Since;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.common.wire.WireTag;
import io.quorumlog.replication.GroupCapacity;
import io.quorumlog.storage.RemoteSummary;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The messages that set up and end a session: one partition's replication from a leader to a
 * follower, in one leader epoch and over one connection. The leader chooses the session id. A
 * {@code remoteOffsetCount} is the distance from the earliest offset to the start offset beside it.
 */
public sealed interface ControlMessage {
  WireCodec<ControlMessage> CODEC = WireCodec.forType(ControlMessage.class);

  /**
   * From a leader: announces its epoch, possibly before the follower's metadata does.
   *
   * @param minPartitionEpoch the follower answers once its metadata has this partition epoch. A
   *     replica that was removed and added again could otherwise join the ISR with a log that it
   *     deletes when it learns of the removal. And one that has not learned of an unclean election
   *     would discard the records that the leader lacks.
   * @param directStart where the leader expects the follower's log to continue, or null. Entries
   *     from there follow at once. The follower answers with {@link Accept}, or ignores them and
   *     reports its {@link Position}.
   */
  @WireTag(1)
  record Open(
      long sessionId,
      PartitionId partitionId,
      int leaderEpoch,
      int minPartitionEpoch,
      @Nullable LogEnd directStart)
      implements ControlMessage {
    Open withoutDirectStart() {
      return new Open(sessionId, partitionId, leaderEpoch, minPartitionEpoch, null);
    }
  }

  /** The end of a log, the leader epoch of its last batch, and its start offset. */
  record LogEnd(
      int lastEpoch,
      long endOffset,
      long startOffset,
      @Since(FeatureLevels.REMOTE_STORAGE) long remoteOffsetCount) {
    public long getEarliestOffset() {
      return startOffset - remoteOffsetCount;
    }
  }

  /**
   * From a follower: its log contains the direct start of an {@link Open}, so it takes all the
   * session's entries. It precedes their acknowledgement.
   */
  @WireTag(8)
  record Accept(long sessionId) implements ControlMessage {}

  /**
   * From a follower: where its last epoch ends, or its last one at or below that of a {@link
   * Probe}.
   *
   * @param unreadable whether its log must be copied again
   * @param damaged whether its log is unreadable or has lost its tail, so that it cannot be elected
   * @param patching whether it is repairing its unreadable ranges, and ends the session afterwards
   * @param needsSnapshot whether it takes no batches without a state snapshot
   */
  @WireTag(2)
  record Position(
      long sessionId,
      int leaderEpoch,
      long endOffset,
      long startOffset,
      long highWatermark,
      int caughtUpEpoch,
      boolean unreadable,
      boolean patching,
      boolean damaged,
      boolean needsSnapshot,
      @Since(FeatureLevels.REMOTE_STORAGE) long remoteOffsetCount)
      implements ControlMessage {
    public long getEarliestOffset() {
      return startOffset - remoteOffsetCount;
    }
  }

  /**
   * From a leader that has no batches of the reported epoch: asks about an earlier one (KIP-279).
   */
  @WireTag(3)
  record Probe(long sessionId, int leaderEpoch) implements ControlMessage {}

  /**
   * From a leader: batches follow from {@code offset}.
   *
   * @param caughtUpOffset the leader's end offset, at which the follower records the caught-up
   *     epoch
   * @param startOffset the leader's start offset
   * @param matchOffset up to where a common leader epoch proves that the logs are equal, or 0
   * @param snapshotOffset that of the state snapshot which precedes the batches, or {@link
   *     #NO_SNAPSHOT}
   * @param snapshotLevel the feature level of the store that the snapshot comes from, or 0
   */
  @WireTag(4)
  record Start(
      long sessionId,
      long offset,
      Prefix prefix,
      long caughtUpOffset,
      long startOffset,
      long matchOffset,
      long snapshotOffset,
      int snapshotLevel,
      @Since(FeatureLevels.REMOTE_STORAGE) long remoteOffsetCount)
      implements ControlMessage {
    public static final long NO_SNAPSHOT = -1;

    public Start(
        long sessionId,
        long offset,
        Prefix prefix,
        long caughtUpOffset,
        long startOffset,
        long matchOffset,
        long remoteOffsetCount) {
      this(
          sessionId,
          offset,
          prefix,
          caughtUpOffset,
          startOffset,
          matchOffset,
          NO_SNAPSHOT,
          0,
          remoteOffsetCount);
    }

    public long getEarliestOffset() {
      return startOffset - remoteOffsetCount;
    }

    /** The follower has not caught up while its state is ahead of its log. */
    public Start withSnapshot(long newSnapshotOffset, int featureLevel) {
      return new Start(
          sessionId,
          offset,
          prefix,
          Math.max(caughtUpOffset, newSnapshotOffset),
          startOffset,
          matchOffset,
          newSnapshotOffset,
          featureLevel,
          remoteOffsetCount);
    }
  }

  /**
   * From a follower: it ignores the session's entries in frames after {@code acceptedSequence}. It
   * precedes the acknowledgement of any such frame.
   *
   * @param knownEpoch the latest leader epoch that the follower knows
   * @param faulty whether the follower should leave the ISR
   */
  @WireTag(5)
  record Close(long sessionId, int knownEpoch, long acceptedSequence, boolean faulty)
      implements ControlMessage {}

  /** From a follower: it serves consumers, which wait for each high watermark of the session. */
  @WireTag(40)
  record ReaderNotice(long sessionId) implements ControlMessage {}

  /** From a leader: the summary of its remote records, after each start and each change. */
  @WireTag(60)
  @Since(FeatureLevels.REMOTE_SUMMARIES)
  record RemoteNotice(long sessionId, RemoteSummary summary) implements ControlMessage {}

  /** From a leader: withdraws an {@link Open} that may be parked until the partition is known. */
  @WireTag(6)
  record Cancel(PartitionId partitionId) implements ControlMessage {}

  /** From any peer, outside a session: its wall clock, for the {@code RetentionClock}. */
  @WireTag(7)
  record Clock(long wallClockMillis) implements ControlMessage {}

  /** From a leader: one chunk of the state snapshot of a {@link Start}. Entries follow the last. */
  @WireTag(11)
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record SnapshotData(long sessionId, byte[] chunk) implements ControlMessage {}

  /** From a follower: frees {@code sizeBytes} of chunks in the {@link SnapshotTransfers} window. */
  @WireTag(22)
  record SnapshotAck(int sizeBytes) implements ControlMessage {}

  /** From any replica, outside a session: asks for batches that it cannot read. */
  @WireTag(12)
  record ReadRange(PartitionId partitionId, long offset) implements ControlMessage {}

  /**
   * The answer to a {@link ReadRange}. {@code batches} is empty if the sender cannot read them.
   *
   * @param latestEpoch the latest leader epoch whose history the sender's log is known to be of
   */
  @WireTag(13)
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record RangeData(
      PartitionId partitionId,
      long offset,
      long startOffset,
      int latestEpoch,
      long tombstoneHorizon,
      byte[] batches,
      @Since(FeatureLevels.REMOTE_STORAGE) long remoteOffsetCount)
      implements ControlMessage {}

  /**
   * From a stopping broker, outside a session: asks to be removed from the ISRs that it only
   * follows. It keeps replicating meanwhile.
   */
  @WireTag(14)
  record ShutdownNotice() implements ControlMessage {}

  /**
   * From any peer, outside a session: a change of whether it has memory for more transactions.
   *
   * @param loadPercent its {@link io.quorumlog.storage.LogStore#getTransactionLoadPercent}, or 0
   *     below 100
   */
  @WireTag(50)
  @Since(FeatureLevels.REPORTS_TRANSACTION_CAPACITY)
  record TransactionCapacity(
      boolean isAccepting,
      @Since(value = FeatureLevels.REPORTS_TRANSACTION_LOAD, ignorable = true) int loadPercent)
      implements ControlMessage {}

  /** From any peer, outside a session: a change of its memory for groups. */
  @WireTag(51)
  @Since(FeatureLevels.REPORTS_GROUP_CAPACITY)
  record GroupCapacityChange(GroupCapacity capacity) implements ControlMessage {}

  /** From any peer, outside a session: the brokers that are fenced at {@code metadataOffset}. */
  @WireTag(20)
  record FencingNotice(long metadataOffset, List<Integer> brokerIds) implements ControlMessage {}

  /** From any peer, outside a session: deleted topics in which the receiver has led a partition. */
  @WireTag(21)
  record DeletionNotice(List<UUID> topicIds) implements ControlMessage {}

  /** From any peer, outside a session: it starts or stops refusing producers for lack of space. */
  @WireTag(55)
  @Since(FeatureLevels.RELAYS_FULL_DISKS)
  record DiskSpace(boolean isNearlyFull) implements ControlMessage {}

  /** From any replica, outside a session: asks the receiver to compact below {@code offset}. */
  @WireTag(30)
  record CompactionQuery(PartitionId partitionId, long offset) implements ControlMessage {}

  /** The answer to a {@link CompactionQuery}, if the sender has compacted below {@code offset}. */
  @WireTag(31)
  record CompactionAck(PartitionId partitionId, long offset) implements ControlMessage {}

  /** What is known about the follower's log below the offset of a {@link Start}. */
  enum Prefix {
    /** It equals the leader's. */
    @WireTag(0)
    MATCHING,
    /** The leader's log starts at the offset, so it cannot be compared. */
    @WireTag(1)
    UNKNOWN,
    /** It is damaged, and the leader has verified that it can replace all of it. */
    @WireTag(2)
    UNREADABLE
  }
}
