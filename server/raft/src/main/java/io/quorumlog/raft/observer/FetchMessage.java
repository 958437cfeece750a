package io.quorumlog.raft.observer;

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
   * @param promisedEpoch the highest epoch that the observer has stored as a witness
   * @param syncedPosition the end of the entries that it has synced
   * @param isWitness false while it may have forgotten a promise, so that it makes no entry stable
   */
  @WireTag(1)
  record ObserverStatus(
      int observerId,
      @Nullable UUID clusterId,
      int promisedEpoch,
      LogPosition syncedPosition,
      boolean isWitness)
      implements FetchMessage {}

  /**
   * The controller's cluster and progress. It is also sent when entries that the observer holds
   * become stable.
   *
   * @param stablePosition the end of the stable entries among those
   */
  @WireTag(2)
  record SourceStatus(
      @Nullable UUID clusterId, LogPosition committedPosition, LogPosition stablePosition)
      implements FetchMessage {}

  /**
   * Asks for the entries from {@code offset}. It is answered once, when there are any.
   *
   * @param snapshotByteCount how much of the snapshot in transfer has arrived, or 0
   * @param promisedEpoch the fetch waits until the source has committed an entry of this or a later
   *     epoch
   */
  @WireTag(3)
  record Fetch(long offset, int snapshotByteCount, int promisedEpoch) implements FetchMessage {}

  /**
   * The committed entries after {@code previous}. {@code sourceEpoch} is that of the last entry
   * that the source has committed.
   */
  @WireTag(4)
  record Entries(int sourceEpoch, LogPosition previous, List<LogEntry> entries)
      implements FetchMessage {}

  /** The answer to a fetch below the start of the log. */
  @WireTag(5)
  record Chunk(int sourceEpoch, SnapshotChunk chunk) implements FetchMessage {}

  /**
   * Asks an observer for a {@link WitnessReport}.
   *
   * @param epoch the candidate's epoch, which the observer stores first, or 0 before the vote
   * @param reservedEpoch the epoch that the candidate is about to enter, which the observer stores
   *     first, or 0
   */
  @WireTag(6)
  record WitnessQuery(long roundId, int epoch, int reservedEpoch) implements FetchMessage {}

  /**
   * What an observer knows about the quorum.
   *
   * @param previousEpoch the highest epoch that it had stored before this query
   * @param previousReservedEpoch the highest reservation that it had stored before this query
   * @param hasLostData whether it may have forgotten entries, in which case it can only veto
   */
  @WireTag(7)
  record WitnessReport(
      long roundId,
      int observerId,
      int previousEpoch,
      int previousReservedEpoch,
      LogPosition committedPosition,
      boolean hasLostData)
      implements FetchMessage {}

  /**
   * The latest voter set that the controller knows, which may be uncommitted. Sent before the first
   * status and after each change.
   */
  @WireTag(8)
  record Voters(VoterReport voters) implements FetchMessage {}
}
