package io.quorumlog.raft.election;

/** A voter's part in the current epoch. */
public sealed interface Role {
  /** Knows no leader and no candidate. */
  record Unattached() implements Role {}

  /** Waits for another voter, and refuses pre-votes before {@link #stickyUntilNanos}. */
  sealed interface Attached extends Role {
    int voterId();

    long stickyUntilNanos();
  }

  /** Has voted for {@code voterId}. */
  record Voted(int voterId, long stickyUntilNanos) implements Attached {}

  /** Follows the leader {@code voterId}. */
  record Follower(int voterId, long stickyUntilNanos) implements Attached {}

  /**
   * Asks whether it could win, without raising the epoch (Raft dissertation, section 9.6).
   *
   * @param isSuccessor whether the leader has resigned in favor of this voter
   * @param quorumNanos since when the pre-votes form a quorum, or {@link Election#NEVER}
   */
  record PreCandidate(VoteTally tally, boolean isSuccessor, long quorumNanos) implements Role {}

  /** Has raised the epoch, and collects votes. */
  record Candidate(VoteTally tally) implements Role {}

  /**
   * Has won the first election, and waits until the new cluster id is durable. A second genesis
   * could choose another id, so no peer may learn it earlier.
   */
  record Initializing() implements Role {}

  record Leader() implements Role {}
}
