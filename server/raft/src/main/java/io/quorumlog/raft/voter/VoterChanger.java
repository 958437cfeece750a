package io.quorumlog.raft.voter;

import io.quorumlog.common.Endpoint;
import io.quorumlog.raft.VoterChange;
import io.quorumlog.raft.VoterChange.Outcome;
import io.quorumlog.raft.VoterChange.Result;
import io.quorumlog.raft.cluster.DiskTrust;
import io.quorumlog.raft.cluster.QuorumRule;
import io.quorumlog.raft.cluster.VoterSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds or removes one voter at a time, in one leadership (Raft dissertation, chapter 4).
 *
 * <p>An attempt first appends an empty probe entry. The new set is appended when enough of its
 * members are verified and have synced the probe to form a {@link QuorumRule quorum} with the
 * responding witnesses, so the change cannot stop the commits. The probe must also have committed,
 * and with it the previous change: the quorums of sets that are two changes apart need not overlap.
 */
final class VoterChanger {
  private static final Logger LOG = LoggerFactory.getLogger(VoterChanger.class);

  /** The leadership's side. */
  interface Leader {
    /** Appends an entry with {@code voters}, or an empty one for null, and returns its offset. */
    long appendQuorumEntry(@Nullable VoterSet voters);

    /** Returns whether {@code nodeId} is verified and has synced the entry at {@code offset}. */
    boolean hasVerifiedCopy(int nodeId, long offset);

    /**
     * Asks the witnesses to respond, and returns those that have done so since {@code sinceNanos}.
     */
    Set<Integer> queryWitnesses(long sinceNanos);

    void handOver(String reason);
  }

  private static final class Attempt {
    final VoterChange change;
    final VoterSet newVoters;
    final long startNanos;
    final List<Consumer<Result>> callbacks = new ArrayList<>();

    /** That of the probe, and then that of the new set. */
    long entryOffset;

    boolean isAppended;

    Attempt(VoterChange change, VoterSet newVoters, long startNanos) {
      this.change = change;
      this.newVoters = newVoters;
      this.startNanos = startNanos;
    }
  }

  private final VoterContext context;
  private final Leader leader;
  private @Nullable Attempt attempt;

  VoterChanger(VoterContext context, Leader leader) {
    this.context = context;
    this.leader = leader;
  }

  /**
   * The leadership must be established, so that every voter set of an earlier epoch is committed or
   * gone.
   */
  void startAttempt(VoterChange change, Consumer<Result> callback) {
    if (attempt != null) {
      if (attempt.change.changeId().equals(change.changeId())) {
        attempt.callbacks.add(callback);
      } else {
        callback.accept(
            new Result(
                Outcome.RETRIABLE,
                "A change of voter %d is in progress.".formatted(attempt.change.voterId())));
      }
      return;
    }
    VoterSet voters = context.getVoters();
    Result result =
        change.changeId().equals(voters.changeId())
            ? Result.COMPLETED
            : findRefusal(change, voters);
    if (result != null) {
      callback.accept(result);
      return;
    }
    Endpoint endpoint = change.endpoint();
    Attempt started =
        new Attempt(
            change,
            endpoint == null
                ? voters.withoutVoter(change.changeId(), change.voterId())
                : voters.withVoter(change.changeId(), change.voterId(), endpoint),
            context.clock().getNanos());
    started.callbacks.add(callback);
    started.entryOffset = leader.appendQuorumEntry(null);
    attempt = started;
  }

  void handleTick() {
    Attempt current = attempt;
    if (current == null) {
      return;
    }
    if (current.isAppended) {
      if (context.log().getCommitOffset() > current.entryOffset) {
        context
            .runtime()
            .countEvent(
                current.change.endpoint() == null ? "raft.voter_removed" : "raft.voter_added");
        endAttempt(Result.COMPLETED);
      }
      return;
    }
    Result refusal = findProbeRefusal(current);
    if (refusal != null) {
      if (context.clock().getNanos() - current.startNanos
          >= 2 * context.timing().electionTimeoutNanos()) {
        context.runtime().countEvent("raft.voter_change_declined");
        endAttempt(refusal);
      }
    } else if (current.change.voterId() == context.nodeId()) {
      // A leader that is always a voter needs no special case in elections and commits.
      context.runtime().countEvent("raft.handover_for_removal");
      leader.handOver("this voter is to be removed");
    } else {
      LOG.info(
          "Changing the voters from {} to {}",
          context.getVoters().getIds(),
          current.newVoters.getIds());
      context.runtime().countEvent("raft.voter_set_appended");
      current.isAppended = true;
      current.entryOffset =
          leader.appendQuorumEntry(
              current.newVoters.withWitnesses(context.getVoters().witnessIds()));
    }
  }

  void endLeadership() {
    endAttempt(new Result(Outcome.RETRIABLE, "The active controller has changed."));
  }

  private void endAttempt(Result result) {
    Attempt ended = attempt;
    attempt = null;
    if (ended != null) {
      ended.callbacks.forEach(callback -> callback.accept(result));
    }
  }

  private @Nullable Result findRefusal(VoterChange change, VoterSet voters) {
    int voterId = change.voterId();
    Endpoint endpoint = change.endpoint();
    if (endpoint != null && voters.containsVoter(voterId)) {
      return new Result(
          Outcome.DUPLICATE_VOTER,
          "Controller %d is already among the voters %s.".formatted(voterId, voters.getIds()));
    }
    if (endpoint == null && !voters.containsVoter(voterId)) {
      return new Result(
          Outcome.VOTER_NOT_FOUND,
          "Controller %d is not among the voters %s.".formatted(voterId, voters.getIds()));
    }
    if (voters.version() - change.baseVersion() >= 2) {
      // An earlier attempt may have made the first of those changes, and another request undone it.
      return new Result(
          Outcome.REFUSED,
          "The voters have changed to %s since this request began. Send it again if it still applies."
              .formatted(voters.getIds()));
    }
    if (voters.getSize() == (endpoint == null ? 1 : VoterSet.MAX_SIZE)) {
      return new Result(
          Outcome.REFUSED,
          "A quorum has 1 to %d voters, and this one has %d."
              .formatted(VoterSet.MAX_SIZE, voters.getSize()));
    }
    VoterTransport transport = context.transport();
    if (endpoint != null && !transport.isClusterMember(voterId)) {
      return Result.createNotConnected(voterId);
    }
    if (endpoint != null && !endpoint.equals(transport.findEndpoint(voterId))) {
      return new Result(
          Outcome.REFUSED,
          "Controller %d advertises %s, not %s."
              .formatted(voterId, transport.findEndpoint(voterId), endpoint));
    }
    UUID directoryId = transport.getDirectoryId(voterId);
    if (change.directoryId() != null
        && directoryId != null
        && !directoryId.equals(change.directoryId())) {
      return new Result(
          endpoint == null ? Outcome.VOTER_NOT_FOUND : Outcome.REFUSED,
          "Controller %d has another directory id.".formatted(voterId));
    }
    return null;
  }

  private @Nullable Result findProbeRefusal(Attempt current) {
    VoterChange change = current.change;
    List<Integer> currentIds =
        current.newVoters.getIds().stream()
            .filter(nodeId -> leader.hasVerifiedCopy(nodeId, current.entryOffset))
            .toList();
    if (change.endpoint() != null && !currentIds.contains(change.voterId())) {
      return new Result(
          Outcome.RETRIABLE, "Controller %d has not caught up.".formatted(change.voterId()));
    }
    if (currentIds.size() < current.newVoters.getMajoritySize()) {
      return new Result(
          change.endpoint() == null ? Outcome.REFUSED : Outcome.RETRIABLE,
          "The voters %s would need a majority of %d, but only %s are running and caught up."
              .formatted(
                  current.newVoters.getIds(), current.newVoters.getMajoritySize(), currentIds));
    }
    if (context.log().getCommitOffset() <= current.entryOffset) {
      return new Result(
          Outcome.RETRIABLE, "Too few controllers and brokers have stored the latest metadata.");
    }
    var rule = new QuorumRule(current.newVoters, context.log().listWitnessSets());
    List<DiskTrust> voterTrust = Collections.nCopies(currentIds.size(), DiskTrust.VERIFIED);
    if (rule.isSupermajority(voterTrust)) {
      return null;
    }
    Set<Integer> witnessIds = leader.queryWitnesses(current.startNanos);
    return rule.isCommitQuorum(voterTrust, witnessIds)
        ? null
        : new Result(
            change.endpoint() == null ? Outcome.REFUSED : Outcome.RETRIABLE,
            "Of the voters %s, only the bare majority %s is running and caught up. That needs half of the witness brokers %s, but only %s respond."
                .formatted(
                    current.newVoters.getIds(), currentIds, rule.collectWitnessIds(), witnessIds));
  }
}
