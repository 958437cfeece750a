package io.quorumlog.raft.observer;

import io.quorumlog.raft.log.MetadataLog;
import io.quorumlog.raft.log.QuorumState;
import io.quorumlog.raft.message.FetchMessage;
import io.quorumlog.raft.message.FetchMessage.WitnessAppendRequest;
import io.quorumlog.raft.message.FetchMessage.WitnessAppendResponse;
import io.quorumlog.raft.message.FetchMessage.WitnessVoteRequest;
import io.quorumlog.raft.message.FetchMessage.WitnessVoteResponse;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * An observer's part in a {@link QuorumRule quorum}. It follows the rules of a Raft voter, but
 * stores only an epoch and the end position of the log, and is never a candidate. It answers every
 * request: only the voters need to know who the witnesses are.
 */
final class Witness {
  private final MetadataLog log;
  private final BooleanSupplier mayBeCopy;

  /** {@code mayBeCopy} tells whether another process may have voted under this id since. */
  Witness(MetadataLog log, BooleanSupplier mayBeCopy) {
    this.log = log;
    this.mayBeCopy = mayBeCopy;
  }

  void handleVoteRequest(WitnessVoteRequest request, Consumer<FetchMessage> responder) {
    QuorumState state = log.getState();
    boolean isPreVote = request.epoch() == WitnessVoteRequest.PRE_VOTE_EPOCH;
    boolean isGranted =
        (isPreVote || request.epoch() > getEpoch())
            && request.endPosition().compareTo(state.witnessedPosition()) >= 0
            // After the loss of its disk, a witness regains the positions by fetching the entries.
            && request.endPosition().compareTo(log.getEntries().getEndPosition()) >= 0;
    var response = new WitnessVoteResponse(request.roundId(), getEpoch(), isGranted, hasLostData());
    if (isGranted && !isPreVote) {
      log.setState(state.withEpoch(request.epoch()));
      log.runAfterStateSync(() -> responder.accept(response));
    } else {
      responder.accept(response);
    }
  }

  void handleAppendRequest(WitnessAppendRequest request, Consumer<FetchMessage> responder) {
    QuorumState state = log.getState();
    if (request.epoch() >= getEpoch()) {
      log.setState(state.withEpoch(request.epoch()));
      if (request.position().compareTo(state.witnessedPosition()) > 0) {
        log.setState(log.getState().withWitnessedPosition(request.position()));
        log.runAfterStateSync(() -> responder.accept(createAppendResponse()));
      }
    }
    responder.accept(createAppendResponse());
  }

  private WitnessAppendResponse createAppendResponse() {
    return new WitnessAppendResponse(
        getEpoch(), log.getSyncedState().witnessedPosition(), hasLostData());
  }

  boolean hasLostData() {
    return !log.getState().isWitness() || mayBeCopy.getAsBoolean();
  }

  private int getEpoch() {
    return Math.max(log.getState().epoch(), log.getEntries().getEndPosition().epoch());
  }
}
