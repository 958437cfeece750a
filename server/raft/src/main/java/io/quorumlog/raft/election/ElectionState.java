package io.quorumlog.raft.election;

import java.util.Map;

/**
 * What an election remembers between two events.
 *
 * @param epoch the current epoch. It is stored before any vote or candidacy relies on it.
 * @param deadlineNanos when the next pre-vote starts, unless an event postpones it
 * @param highestPeerEpoch the highest epoch in a response. Entering it would prevent the vote for
 *     its candidate, whose request may still be in transit.
 * @param suspendedUntilNanos this voter starts no pre-vote before that time, but it still votes
 * @param preVoteRoundIds the last round of each voter that has postponed {@code deadlineNanos}. A
 *     voter that receives no response repeats its request, which must not postpone it again.
 */
public record ElectionState(
    int epoch,
    Role role,
    long deadlineNanos,
    int highestPeerEpoch,
    long suspendedUntilNanos,
    Map<Integer, Long> preVoteRoundIds) {
  /** Returns the state of a process that has just started. */
  public static ElectionState createInitial(int storedEpoch, long deadlineNanos) {
    return new ElectionState(storedEpoch, new Role.Unattached(), deadlineNanos, 0, 0, Map.of());
  }
}
