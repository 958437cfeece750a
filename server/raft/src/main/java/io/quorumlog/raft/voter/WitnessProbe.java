package io.quorumlog.raft.voter;

import io.quorumlog.raft.log.LogPosition;
import io.quorumlog.raft.message.FetchMessage.WitnessAppendRequest;
import io.quorumlog.raft.message.FetchMessage.WitnessAppendResponse;
import io.quorumlog.raft.observer.FetchServer;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds the witnesses that respond to a follower while its leader commits nothing, for {@link
 * LeaderHealth#findBetterConnectedVoter}. An open connection proves too little: it outlasts the
 * leader's timeout for a witness that has lost power.
 */
final class WitnessProbe {
  /** A witness answers it and stores nothing. */
  private static final WitnessAppendRequest REQUEST =
      new WitnessAppendRequest(0, LogPosition.EMPTY);

  private final VoterContext context;
  private final FetchServer fetchServer;
  private final Map<Integer, Long> lastResponseNanos = new TreeMap<>();
  private long lastCommitOffset;
  private long nextRequestNanos;

  WitnessProbe(VoterContext context, FetchServer fetchServer) {
    this.context = context;
    this.fetchServer = fetchServer;
  }

  void handleTick() {
    long nowNanos = context.clock().getNanos();
    long commitOffset = context.log().getCommitOffset();
    if (commitOffset != lastCommitOffset
        || commitOffset == context.log().getEntries().getEndOffset()) {
      lastCommitOffset = commitOffset;
      nextRequestNanos = nowNanos + context.timing().getResponseTimeoutNanos();
    } else if (nowNanos >= nextRequestNanos) {
      nextRequestNanos = nowNanos + context.timing().getHeartbeatIntervalNanos();
      fetchServer.sendToWitnesses(context.getQuorumRule().collectWitnessIds(), REQUEST);
    }
  }

  void recordResponse(int witnessId, WitnessAppendResponse response) {
    if (!response.hasLostData()) {
      lastResponseNanos.put(witnessId, context.clock().getNanos());
    }
  }

  /** Returns whether {@code witnessId} has responded recently, with an intact disk. */
  boolean isResponding(int witnessId) {
    Long responseNanos = lastResponseNanos.get(witnessId);
    return responseNanos != null
        && context.clock().getNanos() - responseNanos < context.timing().getShortTimeoutNanos();
  }
}
