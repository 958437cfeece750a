package io.quorumlog.raft.election;

import io.quorumlog.raft.message.FetchMessage;
import io.quorumlog.raft.message.VoterMessage;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The outputs of {@link Election#step}, which the caller performs in order. */
public sealed interface ElectionEffect {
  /** Answers the request of the current event. */
  record Respond(VoterMessage.VoteResponse response) implements ElectionEffect {}

  /** Stores a newer epoch without a vote. */
  record StoreEpoch(int epoch) implements ElectionEffect {}

  /**
   * Stores the vote for {@code candidateId}. After the sync, the caller answers the current request
   * with {@code grant}, if there is one, and reports {@link ElectionEvent.VoteStored}.
   */
  record StoreVote(int epoch, int candidateId, VoterMessage.@Nullable VoteResponse grant)
      implements ElectionEffect {}

  /** Stores a random cluster id, and then reports {@link ElectionEvent.ClusterIdStored}. */
  record StoreClusterId() implements ElectionEffect {}

  record RequestPreVote(int voterId, VoterMessage.PreVoteRequest request)
      implements ElectionEffect {}

  record RequestVote(int voterId, VoterMessage.VoteRequest request) implements ElectionEffect {}

  record RequestWitnessVotes(Set<Integer> witnessIds, FetchMessage.WitnessVoteRequest request)
      implements ElectionEffect {}

  /** Counts {@code eventName} and logs {@code description}. */
  record Report(String eventName, String description) implements ElectionEffect {}

  /** A round has expired with {@code tally}. */
  record ReportExpiry(VoteTally tally) implements ElectionEffect {}
}
