package io.quorumlog.raft;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.FeatureRange;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The quorum as one voter sees it. Only the leader knows the progress of other replicas.
 *
 * @param commitOffset the offset after the last committed entry
 * @param voterSetVersion the number of voter changes since the cluster was created
 * @param advertisedEndpoints the voters' addresses, each as its voter gives it once it has
 *     connected
 * @param nonVoters the controllers that copy the log without a vote: before their addition, or
 *     after their removal
 * @param witnessIds the last witness set in the log, committed or not
 * @param voterRacks the rack of each voter that has connected since this process started
 */
public record QuorumDescription(
    int leaderEpoch,
    int leaderId,
    long commitOffset,
    int voterSetVersion,
    List<Endpoint> advertisedEndpoints,
    List<VoterProgress> voters,
    List<VoterProgress> nonVoters,
    List<Integer> witnessIds,
    Map<Integer, String> voterRacks) {
  /** Returns the rack that is known to hold a majority of the voters, or an empty string. */
  public String findMajorityRack() {
    return voterRacks.values().stream()
        .filter(rack -> 2 * Collections.frequency(voterRacks.values(), rack) > voters.size())
        .findAny()
        .orElse("");
  }

  /**
   * One voter's log. Times are wall clock milliseconds; unknown numbers are -1. The supported
   * levels are known only while the voter is connected.
   */
  public record VoterProgress(
      int nodeId,
      Endpoint endpoint,
      @Nullable UUID directoryId,
      @Nullable FeatureRange supportedLevels,
      long endOffset,
      long lastContactMillis,
      long lastCaughtUpMillis) {}
}
