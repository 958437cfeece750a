package io.quorumlog.raft.voter;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.raft.RaftSettings;
import io.quorumlog.raft.cluster.ActiveClock;
import io.quorumlog.raft.cluster.ControllerDirectory;
import io.quorumlog.raft.cluster.QuorumRule;
import io.quorumlog.raft.cluster.VoterSet;
import io.quorumlog.raft.election.VoterTiming;
import io.quorumlog.raft.log.MetadataLog;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeIdentity;
import io.quorumlog.runtime.NodeRuntime;
import java.util.Objects;
import java.util.SortedMap;
import java.util.stream.Stream;

/** The parts of a voter that all of its roles use. */
record VoterContext(
    int nodeId,
    ControllerDirectory directory,
    VoterTiming timing,
    int maxMessageBytes,
    NodeRuntime runtime,
    EventLoop loop,
    ActiveClock clock,
    MetadataLog log,
    VoterTransport transport,
    Verification verification,
    ElectionTimeouts timeouts) {
  /** Recovers the log, which blocks, and creates the other parts. */
  static VoterContext open(
      NodeRuntime runtime,
      Settings settings,
      NodeIdentity identity,
      EventLoop loop,
      VoterTransport.Listener transportListener) {
    SortedMap<Integer, Endpoint> configured = settings.get(NodeSettings.VOTERS);
    Endpoint ownEndpoint =
        Objects.requireNonNullElseGet(
            configured.get(identity.nodeId()),
            () -> NodeSettings.getAdvertisedEndpoint(settings, NodeSettings.CONTROLLER_LISTENER));
    VoterTiming timing = VoterTiming.fromSettings(settings);
    ActiveClock clock = new ActiveClock(loop, timing.getTickNanos());
    MetadataLog log =
        MetadataLog.openLog(
            runtime,
            loop,
            clock,
            stored ->
                Stream.concat(
                        configured.keySet().stream(),
                        stored == null ? Stream.empty() : stored.getIds().stream())
                    .anyMatch(voterId -> voterId != identity.nodeId()));
    var directory =
        new ControllerDirectory(
            identity.nodeId(),
            ownEndpoint,
            configured,
            () -> log.getState().clusterId(),
            log::findLatestVoters);
    VoterTransport transport =
        new VoterTransport(
            runtime,
            loop.getNetwork(),
            clock,
            identity,
            ownEndpoint,
            NodeSettings.getSupportedLevels(settings),
            settings.get(NodeSettings.RACK),
            directory,
            timing,
            log,
            transportListener);
    return new VoterContext(
        identity.nodeId(),
        directory,
        timing,
        settings.get(RaftSettings.MAX_MESSAGE_BYTES),
        runtime,
        loop,
        clock,
        log,
        transport,
        new Verification(runtime, log),
        new ElectionTimeouts(clock, timing));
  }

  int getEpoch() {
    return log.getState().epoch();
  }

  boolean isDiskStalled() {
    return log.getWriteAgeNanos() > timing.diskStallTimeoutNanos();
  }

  /** Returns whether an entry of the current epoch is known to be committed. */
  boolean isEpochEstablished() {
    return log.getEntries().getPosition(log.getCommitOffset()).epoch() == getEpoch();
  }

  QuorumRule getQuorumRule() {
    return new QuorumRule(getVoters(), log.listWitnessSets());
  }

  VoterSet getVoters() {
    return directory.getVoters();
  }
}
