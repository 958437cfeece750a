package io.quorumlog.controllerclient.message;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.FeatureRange;
import io.quorumlog.common.wire.Since;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.common.wire.WireTag;
import io.quorumlog.controllerclient.EndedIncarnation;
import io.quorumlog.controllerclient.IsrGroupProposal;
import io.quorumlog.controllerclient.IsrProposal;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.raft.VoterChange;
import io.quorumlog.runtime.DiskFingerprint;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A request from a broker to the active controller. Every request may be delivered repeatedly. */
public sealed interface ControllerRequest {
  /**
   * Identifies the connection of an attempt, so that one which was delayed on an abandoned
   * connection cannot take effect after a later attempt has been answered.
   *
   * @param leaderEpoch the only epoch in which the attempt may run
   * @param channelId random for each broker process
   * @param connectionNumber grows with each connection of that process
   */
  record Origin(int leaderEpoch, UUID channelId, long connectionNumber) {}

  /** A request on the wire. */
  record Envelope(long requestId, Origin origin, ControllerRequest request) {
    public static final WireCodec<Envelope> CODEC = WireCodec.forType(Envelope.class);
  }

  /**
   * Registers a broker process.
   *
   * @param previousBrokerEpoch the epoch of the registration to replace, or 0 for none. The
   *     compare-and-set keeps a delayed request of an earlier process from replacing a later one.
   * @param walPosition the synced WAL position that recovery found
   * @param lastLeaderEpoch the highest leader epoch in any log of the data directory, or -1
   * @param predecessors the earlier processes that the data directory knows of
   */
  @WireTag(1)
  record Register(
      UUID clusterId,
      int brokerId,
      long previousBrokerEpoch,
      UUID incarnationId,
      UUID directoryId,
      Map<String, Endpoint> clientEndpoints,
      Endpoint internalEndpoint,
      String rack,
      long walPosition,
      int lastLeaderEpoch,
      List<EndedIncarnation> predecessors,
      boolean lostSyncedData,
      FeatureRange supportedLevels,
      @Since(value = FeatureLevels.DISK_FINGERPRINTS, ignorable = true)
          @Nullable DiskFingerprint fingerprint)
      implements ControllerRequest {}

  /** Proposes ISR changes for partitions that the sender leads. */
  @WireTag(2)
  record ChangeIsrs(int brokerId, long brokerEpoch, List<IsrProposal> proposals)
      implements ControllerRequest {
    /** Returns whether writes wait for one of the proposals. */
    public boolean isUrgent(ClusterImage image) {
      return proposals.stream().anyMatch(proposal -> proposal.isUrgent(image));
    }
  }

  /**
   * Replaces {@link ChangeIsrs} from level 9.
   *
   * @param isUrgent whether writes wait for the proposals, according to the sender's image
   */
  @WireTag(22)
  @Since(9)
  record ChangeIsrGroups(
      int brokerId, long brokerEpoch, boolean isUrgent, List<IsrGroupProposal> proposals)
      implements ControllerRequest {}

  /** Moves the sender's leaderships and ISR memberships. */
  @WireTag(3)
  record ShutDown(int brokerId, long brokerEpoch) implements ControllerRequest {}

  /**
   * Runs an encoded administrative request, at most once.
   *
   * @param sequence identifies the request among those of the process with {@code brokerEpoch}
   * @param firstPendingSequence the sender will repeat no request with a lower sequence
   */
  @WireTag(4)
  record Administer(
      int brokerId, long brokerEpoch, long sequence, long firstPendingSequence, byte[] request)
      implements ControllerRequest {}

  /** Asks for a commit offset that includes the outcome of any crash being decided. */
  @WireTag(5)
  record ReadCommitOffset() implements ControllerRequest {}

  /** Asks for the progress of voters and observers. */
  @WireTag(6)
  record ReadQuorumStatus() implements ControllerRequest {}

  /** Makes one attempt to add or remove a voter. */
  @WireTag(20)
  record ChangeVoters(VoterChange change) implements ControllerRequest {}

  /** Raises the cluster's feature level. */
  @WireTag(21)
  record RaiseFeatureLevel(int level, boolean validateOnly) implements ControllerRequest {}
}
