package io.quorumlog.simulation.check;

import io.quorumlog.harness.check.OffsetRegister;
import java.util.HashMap;
import java.util.Map;

/**
 * A group's committed offset is a linearizable register. A commit without an acknowledgement may
 * take effect later, but only once, and not after a higher offset was acknowledged. The exception
 * is a commit on a connection that had not answered yet, which the broker may accept after a newer
 * one.
 */
final class CommittedOffsetChecker implements Checker {
  private final Map<String, OffsetRegister> registers = new HashMap<>();

  /** Orders the operations, which never overlap because each group has one sequential client. */
  private long logicalTime;

  @Override
  public void checkObservation(Observation observation) {
    long time = logicalTime++;
    switch (observation) {
      case Observation.OffsetCommitted commit ->
          getRegister(commit.groupId())
              .addCommit(
                  new OffsetRegister.Commit(
                      commit.offset(),
                      time,
                      time,
                      commit.acknowledged(),
                      commit.connectionAnswered()));
      case Observation.CommittedOffsetRead read ->
          getRegister(read.groupId())
              .checkRead(read.offset(), time, time)
              .ifPresent(violation -> fail(violation + " " + read));
      default -> {}
    }
  }

  private OffsetRegister getRegister(String groupId) {
    return registers.computeIfAbsent(groupId, _ -> new OffsetRegister());
  }
}
