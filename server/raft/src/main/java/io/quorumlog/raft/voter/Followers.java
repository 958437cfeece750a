package io.quorumlog.raft.voter;

import io.quorumlog.raft.QuorumDescription;
import io.quorumlog.raft.cluster.DiskTrust;
import io.quorumlog.raft.cluster.VoterSet;
import io.quorumlog.raft.message.VoterMessage.AppendResponse;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A leader's {@link Replicator} for each other voter and each connected non-voter. */
final class Followers {
  private final VoterContext context;
  private final Map<Integer, Replicator> voters = new TreeMap<>();

  /** Non-voters copy the log, but count toward no quorum. */
  private final Map<Integer, Replicator> nonVoters = new TreeMap<>();

  private final Map<Integer, Long> lastContactNanos = new TreeMap<>();
  private final Map<Integer, Long> lastCaughtUpNanos = new TreeMap<>();

  /** Counts the requests of this leadership to all followers. */
  private long sequence;

  Followers(VoterContext context) {
    this.context = context;
  }

  long getSequence() {
    return sequence;
  }

  Collection<Replicator> getVoters() {
    return voters.values();
  }

  Collection<Replicator> getNonVoters() {
    return nonVoters.values();
  }

  Stream<Replicator> streamAll() {
    return Stream.concat(getVoters().stream(), getNonVoters().stream());
  }

  @Nullable Replicator findReplicator(int peerId) {
    Replicator replicator = voters.get(peerId);
    return replicator == null ? nonVoters.get(peerId) : replicator;
  }

  /** Returns the trust of each voter that meets {@code condition}, for a {@link QuorumRule}. */
  List<DiskTrust> listTrust(boolean includesLeader, Predicate<Replicator> condition) {
    List<DiskTrust> voterTrust = new ArrayList<>();
    if (includesLeader) {
      voterTrust.add(context.verification().getTrust());
    }
    for (Replicator replicator : getVoters()) {
      if (condition.test(replicator)) {
        voterTrust.add(replicator.getTrust());
      }
    }
    return voterTrust;
  }

  void setVoters(VoterSet newVoters) {
    voters.keySet().removeIf(peerId -> !newVoters.containsVoter(peerId));
    for (int peerId : newVoters.getIds()) {
      if (peerId != context.nodeId() && !voters.containsKey(peerId)) {
        voters.put(
            peerId,
            Objects.requireNonNullElseGet(
                nonVoters.remove(peerId), () -> createReplicator(peerId)));
      }
    }
  }

  /**
   * A removed voter gets the entry that removes it only after the commit. If it alone held that
   * entry, it would refuse every candidate and could not be one.
   */
  void addNonVoters() {
    VoterSet committedVoters = context.log().findVoters(context.log().getCommitOffset());
    for (int peerId : context.transport().getPeerIds()) {
      if (findReplicator(peerId) == null
          && committedVoters != null
          && !committedVoters.containsVoter(peerId)
          && context.transport().isClusterMember(peerId)) {
        nonVoters.put(peerId, createReplicator(peerId));
      }
    }
  }

  /** Forgets the progress of {@code peerId}, whose next connection may reach another process. */
  void resetReplicator(int peerId) {
    nonVoters.remove(peerId);
    voters.computeIfPresent(peerId, (_, _) -> createReplicator(peerId));
  }

  void recordResponse(Replicator replicator, AppendResponse response) {
    replicator.handleResponse(response);
    long nowNanos = context.loop().getNanos();
    lastContactNanos.put(replicator.getPeerId(), nowNanos);
    if (replicator.getMatchedEndOffset() >= context.log().getCommitOffset()) {
      lastCaughtUpNanos.put(replicator.getPeerId(), nowNanos);
    }
  }

  /** Returns {@code preferredId} if it is connected, or else the most current voter. */
  int selectSuccessor(int preferredId) {
    long recentNanos = context.clock().getNanos() - context.timing().getResponseTimeoutNanos();
    return getVoters().stream()
        .filter(replicator -> context.transport().isConnected(replicator.getPeerId()))
        .max(
            Comparator.comparing((Replicator replicator) -> replicator.getPeerId() == preferredId)
                .thenComparing(replicator -> replicator.getLastResponseNanos() > recentNanos)
                .thenComparing(Replicator::isVerified)
                .thenComparingLong(Replicator::getMatchedEndOffset))
        .map(Replicator::getPeerId)
        .orElse(context.nodeId());
  }

  List<QuorumDescription.VoterProgress> describeNonVoters() {
    return nonVoters.keySet().stream().map(this::describeFollower).toList();
  }

  QuorumDescription.VoterProgress describeFollower(int peerId) {
    Replicator replicator = Objects.requireNonNull(findReplicator(peerId));
    return new QuorumDescription.VoterProgress(
        peerId,
        Objects.requireNonNull(context.transport().findEndpoint(peerId)),
        context.transport().getDirectoryId(peerId),
        context.transport().findSupportedLevels(peerId),
        replicator.getLastResponseNanos() == 0 ? -1 : replicator.getMatchedEndOffset(),
        convertToWallClock(lastContactNanos.get(peerId)),
        // Operators' tools must not count on a voter that is still unverified.
        replicator.isVerified() ? convertToWallClock(lastCaughtUpNanos.get(peerId)) : -1);
  }

  /** Counts back from now, so that a step of the wall clock changes no age. Returns -1 for null. */
  private long convertToWallClock(@Nullable Long nanos) {
    return nanos == null
        ? -1
        : context.loop().getWallClockMillis()
            - TimeUnit.NANOSECONDS.toMillis(context.loop().getNanos() - nanos);
  }

  private Replicator createReplicator(int peerId) {
    return new Replicator(context, peerId, () -> ++sequence);
  }
}
