package io.quorumlog.raft;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.config.Settings;
import io.quorumlog.raft.voter.QuorumMember;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeIdentity;
import io.quorumlog.runtime.NodeRuntime;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A controller's {@link Voter}, which passes calls and callbacks between two event loops. */
public final class RaftVoter implements Voter {
  private final EventLoop raftLoop;
  private final EventLoop applicationLoop;
  private final QuorumMember member;

  private RaftVoter(EventLoop raftLoop, EventLoop applicationLoop, QuorumMember member) {
    this.raftLoop = raftLoop;
    this.applicationLoop = applicationLoop;
    this.member = member;
  }

  /**
   * Recovers the log, which blocks, and joins the quorum. No callback runs before this method
   * returns.
   */
  public static Voter start(
      NodeRuntime runtime,
      Settings settings,
      NodeIdentity identity,
      EventLoop applicationLoop,
      StateMachine stateMachine,
      Voter.LeaderListener leaderListener) {
    EventLoop raftLoop = runtime.createEventLoop("raft");
    return new RaftVoter(
        raftLoop,
        applicationLoop,
        new QuorumMember(
            runtime, settings, identity, raftLoop, applicationLoop, stateMachine, leaderListener));
  }

  @Override
  public void appendEntry(int leaderEpoch, byte[] payload) {
    if (payload.length == 0 || payload.length > MAX_ENTRY_BYTES) {
      throw new IllegalArgumentException(
          "expected a payload of 1 to %d bytes, got %d".formatted(MAX_ENTRY_BYTES, payload.length));
    }
    raftLoop.execute(() -> member.appendEntry(leaderEpoch, payload));
  }

  @Override
  public void confirmLeadership(int leaderEpoch, Consumer<Boolean> callback) {
    raftLoop.execute(
        () ->
            member.confirmLeadership(
                leaderEpoch, isLeader -> applicationLoop.execute(() -> callback.accept(isLeader))));
  }

  @Override
  public void resign(int leaderEpoch, int successorId) {
    raftLoop.execute(() -> member.resign(leaderEpoch, successorId, "the controller requested it"));
  }

  @Override
  public void changeVoters(
      int leaderEpoch, VoterChange change, Consumer<VoterChange.Result> callback) {
    raftLoop.execute(
        () ->
            member.changeVoters(
                leaderEpoch,
                change,
                result -> applicationLoop.execute(() -> callback.accept(result))));
  }

  @Override
  public void watchVoters(Consumer<SortedMap<Integer, Endpoint>> listener) {
    raftLoop.execute(
        () -> member.watchVoters(voters -> applicationLoop.execute(() -> listener.accept(voters))));
  }

  @Override
  public void changeWitnesses(int leaderEpoch, List<Integer> witnessIds) {
    raftLoop.execute(() -> member.changeWitnesses(leaderEpoch, witnessIds));
  }

  @Override
  public void describeQuorum(Consumer<QuorumDescription> callback) {
    queryMember(member::describeQuorum, callback);
  }

  @Override
  public void listUnconnectedWitnesses(Consumer<List<Integer>> callback) {
    raftLoop.execute(
        () ->
            member.listUnconnectedWitnesses(
                witnessIds -> applicationLoop.execute(() -> callback.accept(witnessIds))));
  }

  @Override
  public void checkReadiness(Consumer<Boolean> callback) {
    queryMember(member::isReady, callback);
  }

  @Override
  public void rewriteState(Runnable callback) {
    raftLoop.execute(() -> member.rewriteState(() -> applicationLoop.execute(callback)));
  }

  @Override
  public void shutDown(Runnable onStopped) {
    raftLoop.execute(() -> member.shutDown(() -> applicationLoop.execute(onStopped)));
  }

  private <T> void queryMember(Supplier<T> query, Consumer<T> callback) {
    raftLoop.execute(
        () -> {
          T result = query.get();
          applicationLoop.execute(() -> callback.accept(result));
        });
  }
}
