package io.quorumlog.raft.voter;

import io.quorumlog.raft.cluster.ActiveClock;
import io.quorumlog.raft.cluster.VoterSet;
import io.quorumlog.raft.log.MetadataLog;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;

/** The parts of a voter that all of its roles use. */
record VoterContext(
    int nodeId,
    VoterSet voters,
    VoterTiming timing,
    int maxMessageBytes,
    NodeRuntime runtime,
    EventLoop loop,
    ActiveClock clock,
    MetadataLog log,
    VoterTransport transport,
    Verification verification) {
  int getEpoch() {
    return log.getState().epoch();
  }

  boolean isDiskStalled() {
    return log.getWriteAgeNanos() > timing.diskStallTimeoutNanos();
  }
}
