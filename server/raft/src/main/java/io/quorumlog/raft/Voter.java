package io.quorumlog.raft;

import io.quorumlog.common.Endpoint;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Consumer;

/**
 * A controller's member of the quorum. Called on the application's event loop, where all callbacks
 * run too.
 */
public interface Voter {
  int NO_LEADER = -1;

  /** The largest entry payload. */
  int MAX_ENTRY_BYTES = 16 * 1024 * 1024;

  /** Learns who leads the quorum. */
  @FunctionalInterface
  interface LeaderListener {
    /**
     * Reports a new leader or {@link #NO_LEADER}. It names this node only after the first entry of
     * {@code leaderEpoch} has committed and been applied. Any later call ends that leadership.
     */
    void handleLeaderChange(int leaderEpoch, int leaderId);

    /**
     * Reports that this node has won {@code leaderEpoch}, but committed nothing in it yet. The next
     * {@link #handleLeaderChange} tells whether it leads.
     */
    default void handleElectionWon(int leaderEpoch) {}
  }

  /**
   * Appends a non-empty entry if this node still leads {@code leaderEpoch}. The entries that commit
   * are a prefix of the calls made in that epoch. Until the next leader change, each non-empty
   * {@link StateMachine#applyEntry} is the oldest outstanding append; the outcome of those
   * outstanding at the change is unknown.
   */
  void appendEntry(int leaderEpoch, byte[] payload);

  /**
   * Reports whether a majority still followed this node in {@code leaderEpoch} at some time after
   * the call. Calls are coalesced.
   */
  void confirmLeadership(int leaderEpoch, Consumer<Boolean> callback);

  /**
   * Gives up {@code leaderEpoch}, to {@code successorId} or, for {@link #NO_LEADER}, to the most
   * current voter.
   */
  void resign(int leaderEpoch, int successorId);

  /** Makes one attempt to add or remove a voter, if this node leads {@code leaderEpoch}. */
  void changeVoters(int leaderEpoch, VoterChange change, Consumer<VoterChange.Result> callback);

  /** Reports the witnesses that this voter could not ask for a vote now. */
  void listUnconnectedWitnesses(Consumer<List<Integer>> callback);

  /** Reports the voters in this node's log, now and after each change. */
  void watchVoters(Consumer<SortedMap<Integer, Endpoint>> listener);

  /**
   * Names the observers that can replace one voter in a quorum, if this node leads {@code
   * leaderEpoch} and the previous change has committed. Each must be running and caught up.
   */
  void changeWitnesses(int leaderEpoch, List<Integer> witnessIds);

  void describeQuorum(Consumer<QuorumDescription> callback);

  /**
   * Reports whether this voter knows a leader, is verified and has no stalled write, or belongs to
   * a new cluster that lacks only its first broker.
   */
  void checkReadiness(Consumer<Boolean> callback);

  /** Writes the file that a vote would change, and runs {@code callback} once it is durable. */
  void rewriteState(Runnable callback);

  /** Resigns if it leads, then calls {@code onStopped} within a bounded time. */
  void shutDown(Runnable onStopped);
}
