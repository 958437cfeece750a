package io.quorumlog.raft.message;

import io.quorumlog.common.wire.Since;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.common.wire.WireTag;
import io.quorumlog.raft.cluster.VoterReport;
import io.quorumlog.raft.log.LogEntry;
import io.quorumlog.raft.log.LogPosition;
import io.quorumlog.raft.log.SnapshotChunk;
import io.quorumlog.runtime.Service;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The messages of {@link Service#METADATA_FETCH}. */
public sealed interface FetchMessage {
  WireCodec<FetchMessage> CODEC = WireCodec.forType(FetchMessage.class);

  /**
   * Opens a connection and keeps it alive. Answered by {@link SourceStatus}.
   *
   * @param committedPosition the end of the observer's log
   * @param voterSetVersion that of the last voter set in that log
   */
  @WireTag(1)
  record ObserverStatus(
      int observerId, @Nullable UUID clusterId, LogPosition committedPosition, int voterSetVersion)
      implements FetchMessage {}

  /** The controller's cluster, its progress, and the version of its last committed voter set. */
  @WireTag(2)
  record SourceStatus(
      @Nullable UUID clusterId,
      LogPosition committedPosition,
      int voterSetVersion,
      @Since(7) long committedEpochId)
      implements FetchMessage {}

  /**
   * Asks for the entries from {@code offset}. It is answered once, when there are any.
   *
   * @param snapshotByteCount how much of the snapshot in transfer has arrived, or 0
   * @param minSourceEpoch the fetch waits until the source has committed an entry of this or a
   *     later epoch
   */
  @WireTag(3)
  record Fetch(long offset, int snapshotByteCount, int minSourceEpoch) implements FetchMessage {}

  /**
   * The committed entries after {@code previous}. {@code sourceEpoch} is that of the last entry
   * that the source has committed.
   */
  @WireTag(4)
  record Entries(
      int sourceEpoch, LogPosition previous, List<LogEntry> entries, @Since(7) long previousEpochId)
      implements FetchMessage {}

  /** The answer to a fetch below the start of the log. */
  @WireTag(5)
  record Chunk(int sourceEpoch, SnapshotChunk chunk) implements FetchMessage {}

  /**
   * Asks a witness to support a candidate whose log ends at {@code endPosition}.
   *
   * @param epoch the candidate's epoch, or {@link #PRE_VOTE_EPOCH}
   */
  @WireTag(6)
  record WitnessVoteRequest(long roundId, int epoch, LogPosition endPosition)
      implements FetchMessage {
    /** Asks only whether the witness would vote, which stores nothing. */
    public static final int PRE_VOTE_EPOCH = 0;
  }

  /**
   * A witness's vote or pre-vote.
   *
   * @param epoch the highest epoch that the witness knows
   * @param hasLostData whether it may have forgotten a vote or a position, and so counts toward no
   *     quorum
   */
  @WireTag(7)
  record WitnessVoteResponse(long roundId, int epoch, boolean isGranted, boolean hasLostData)
      implements FetchMessage {}

  /**
   * Asks a witness to store that a majority of voters has synced the log of the leader of {@code
   * epoch} up to {@code position}. With an empty position it is only a heartbeat.
   */
  @WireTag(9)
  record WitnessAppendRequest(int epoch, LogPosition position) implements FetchMessage {}

  /** Answers a {@link WitnessAppendRequest} at once, and is sent again when the sync completes. */
  @WireTag(10)
  record WitnessAppendResponse(int epoch, LogPosition syncedPosition, boolean hasLostData)
      implements FetchMessage {}

  /** Moves the observer's waiting fetch ahead of the others. */
  @WireTag(11)
  record PrioritizeFetch() implements FetchMessage {}

  /** Answers a {@link Chunk} from a former source, which can then serve another observer. */
  @WireTag(12)
  record CancelTransfer() implements FetchMessage {}

  /**
   * The latest voter set that the controller knows, which may be uncommitted. Sent before the first
   * status and after each change.
   */
  @WireTag(8)
  record Voters(VoterReport voters) implements FetchMessage {}
}
