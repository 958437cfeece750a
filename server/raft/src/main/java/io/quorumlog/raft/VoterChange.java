package io.quorumlog.raft;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.wire.WireTag;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The addition or removal of one voter.
 *
 * @param changeId the same in every attempt, so that one which finds its own change committed
 *     succeeds
 * @param baseVersion the version of the voter set before the first attempt
 * @param endpoint the address of the voter to add, or null to remove the voter
 * @param directoryId if given, the change is refused for a process with another data directory
 */
public record VoterChange(
    UUID changeId,
    int baseVersion,
    int voterId,
    @Nullable Endpoint endpoint,
    @Nullable UUID directoryId) {
  /** How an attempt has ended. */
  public enum Outcome {
    /** The new voter set is committed. */
    @WireTag(0)
    COMPLETED,
    /** Another attempt may succeed. */
    @WireTag(1)
    RETRIABLE,
    @WireTag(2)
    DUPLICATE_VOTER,
    @WireTag(3)
    VOTER_NOT_FOUND,
    @WireTag(4)
    REFUSED
  }

  /** An outcome, and its reason for the operator. */
  public record Result(Outcome outcome, String reason) {
    public static final Result COMPLETED = new Result(Outcome.COMPLETED, "");

    public static Result createNotConnected(int voterId) {
      return new Result(
          Outcome.RETRIABLE,
          "No controller with node.id=%d is connected. Start it with the current voters in controller.quorum.voters."
              .formatted(voterId));
    }
  }
}
