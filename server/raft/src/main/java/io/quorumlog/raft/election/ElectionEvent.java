package io.quorumlog.raft.election;

import io.quorumlog.raft.message.FetchMessage;
import io.quorumlog.raft.message.VoterMessage;

/** The inputs of {@link Election#step}. */
public sealed interface ElectionEvent {
  /** Time has passed. */
  record Tick() implements ElectionEvent {}

  /** A pre-vote request. {@code isGenesis} says that its sender has no cluster id. */
  record PreVoteRequested(int senderId, boolean isGenesis, VoterMessage.PreVoteRequest request)
      implements ElectionEvent {}

  record VoteRequested(int senderId, boolean isGenesis, VoterMessage.VoteRequest request)
      implements ElectionEvent {}

  record VoterResponded(int voterId, VoterMessage.VoteResponse response) implements ElectionEvent {}

  record WitnessResponded(int witnessId, FetchMessage.WitnessVoteResponse response)
      implements ElectionEvent {}

  /** An {@link ElectionEffect.StoreVote} is durable. */
  record VoteStored(int epoch, int candidateId) implements ElectionEvent {}

  /** An {@link ElectionEffect.StoreClusterId} is durable. */
  record ClusterIdStored() implements ElectionEvent {}

  /** A message from the leader of {@code epoch}, which is not below the current one. */
  record LeaderContacted(int leaderId, int epoch) implements ElectionEvent {}

  /** A voter or a witness has answered this leader with {@code epoch}. */
  record EpochReported(int epoch) implements ElectionEvent {}

  /** The current epoch's leader, which may be this voter, has resigned. */
  record LeaderResigned(int successorId) implements ElectionEvent {}

  record PeerConnected(int peerId) implements ElectionEvent {}

  /** The peer has no connection to this voter, and its port refuses new ones. */
  record PeerCrashed(int peerId) implements ElectionEvent {}

  /** This voter is shutting down, so it must not become a candidate again. */
  record ShutdownStarted() implements ElectionEvent {}
}
