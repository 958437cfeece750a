package io.quorumlog.raft.message;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.FeatureRange;
import io.quorumlog.common.wire.Since;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.common.wire.WireTag;
import io.quorumlog.raft.cluster.DiskTrust;
import io.quorumlog.raft.cluster.VoterReport;
import io.quorumlog.raft.log.LogEntry;
import io.quorumlog.raft.log.LogPosition;
import io.quorumlog.raft.log.SnapshotChunk;
import io.quorumlog.runtime.Service;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The messages of {@link Service#RAFT}. A response returns on the connection of its request. */
public sealed interface VoterMessage {
  /**
   * Encodes and decodes the messages of a failover once. A follower uses each in at most one
   * direction, and the first use generates classes for milliseconds.
   */
  static void linkFailoverCodecs() {
    List<VoterMessage> messages =
        List.of(
            new PreVoteRequest(0, 0, LogPosition.EMPTY, false),
            new VoteRequest(0, 0, LogPosition.EMPTY),
            new VoteResponse(0, 0, false, DiskTrust.VERIFIED, LogPosition.EMPTY),
            new AppendRequest(
                0,
                0,
                LogPosition.EMPTY,
                List.of(new LogEntry(0, new byte[0])),
                0,
                false,
                LogEntry.NO_EPOCH_ID),
            new AppendResponse(0, 0, false, 0, DiskTrust.VERIFIED, 0));
    for (VoterMessage message : messages) {
      Envelope.CODEC.decodeFromBytes(
          Envelope.CODEC.encodeToBytes(new Envelope(0, null, 0, message)));
    }
  }

  /**
   * One frame.
   *
   * @param clusterId null while the sender has not joined a cluster
   * @param voterSetVersion that of the last voter set in the sender's log
   */
  record Envelope(
      int senderId, @Nullable UUID clusterId, int voterSetVersion, VoterMessage message) {
    public static final WireCodec<Envelope> CODEC = WireCodec.forType(Envelope.class);
  }

  /**
   * Opens a connection and keeps it alive. {@code endpoint} lets a controller that does not know
   * the sender connect back, and {@code voterEndpoints} tells a restored copy from its original.
   */
  @WireTag(1)
  record Ping(Endpoint endpoint, Map<Integer, Endpoint> voterEndpoints) implements VoterMessage {}

  /**
   * Answers a ping.
   *
   * @param ledEpoch the epoch that the sender leads, or 0
   * @param voters the last voter set in the sender's log; null also if it refuses the ping
   * @param reachableIds the voters that are connected to the sender, and the witnesses that answer
   *     it while an entry waits for its commit
   */
  @WireTag(2)
  record Pong(
      Endpoint endpoint,
      UUID directoryId,
      int ledEpoch,
      @Nullable VoterReport voters,
      int committedVoterSetVersion,
      List<Integer> reachableIds,
      FeatureRange supportedLevels,
      String rack)
      implements VoterMessage {}

  /**
   * Asks whether the sender could win, without changing any state (Raft dissertation, section 9.6).
   *
   * @param epoch the sender's current epoch
   * @param isSuccessor whether the leader of {@code epoch} resigned in favor of the sender
   */
  @WireTag(3)
  record PreVoteRequest(long roundId, int epoch, LogPosition endPosition, boolean isSuccessor)
      implements VoterMessage {}

  @WireTag(4)
  record VoteRequest(long roundId, int epoch, LogPosition endPosition) implements VoterMessage {}

  /** Answers a vote or a pre-vote. {@code endPosition} is that of the sender's log. */
  @WireTag(5)
  record VoteResponse(
      long roundId, int epoch, boolean isGranted, DiskTrust trust, LogPosition endPosition)
      implements VoterMessage {}

  /**
   * Entries, or a heartbeat.
   *
   * @param sequence counts the leader's requests in {@code epoch}, from 1
   * @param isVerified whether the leader has verified the process at the other end of the
   *     connection
   */
  @WireTag(6)
  record AppendRequest(
      int epoch,
      long sequence,
      LogPosition previous,
      List<LogEntry> entries,
      long commitOffset,
      boolean isVerified,
      @Since(7) long previousEpochId)
      implements VoterMessage {}

  @WireTag(7)
  record SnapshotRequest(int epoch, long sequence, SnapshotChunk chunk) implements VoterMessage {}

  /**
   * Answers an append or a snapshot chunk at once, and is sent again when a sync completes.
   *
   * @param sequence that of the last request received in {@code epoch}, or 0
   * @param offset if accepted, the end of the synced entries that match the leader's; otherwise the
   *     offset from which the leader should send
   * @param appliedEndOffset the end of the entries that the sender's application has applied
   */
  @WireTag(8)
  record AppendResponse(
      int epoch,
      long sequence,
      boolean isAccepted,
      long offset,
      DiskTrust trust,
      @Since(value = FeatureLevels.REPORTS_APPLIED_OFFSET, ignorable = true) long appliedEndOffset)
      implements VoterMessage {}

  /** The leader of {@code epoch} has resigned. */
  @WireTag(9)
  record EndEpoch(int epoch, int successorId) implements VoterMessage {}
}
