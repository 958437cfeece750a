package io.quorumlog.verify.check;

import io.quorumlog.harness.check.OffsetRegister;
import io.quorumlog.verify.history.Event;
import io.quorumlog.verify.history.Event.OffsetCommit;
import io.quorumlog.verify.history.Event.OffsetRead;
import io.quorumlog.verify.history.History;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks that a group's committed offset behaves as one register on all brokers. */
final class CommittedOffsetCheck {

  private CommittedOffsetCheck() {}

  static CheckResult check(History history) {
    List<String> violations = new ArrayList<>();
    Map<String, OffsetRegister> registers = new HashMap<>();
    Set<List<Object>> coordinators = new HashSet<>();
    List<OffsetCommit> commits = history.listEvents(OffsetCommit.class);
    for (OffsetCommit commit : commits) {
      boolean isAcknowledged = commit.outcome() == Event.Outcome.ACKNOWLEDGED;
      registers
          .computeIfAbsent(commit.group(), _ -> new OffsetRegister())
          .addCommit(
              new OffsetRegister.Commit(
                  commit.offset(), commit.startMicros(), commit.endMicros(), isAcknowledged, true));
      if (isAcknowledged) {
        coordinators.add(List.of(commit.group(), commit.brokerId()));
      }
    }
    List<OffsetRead> reads =
        history.listEvents(OffsetRead.class).stream()
            .sorted(Comparator.comparingLong(OffsetRead::endMicros))
            .toList();
    for (OffsetRead read : reads) {
      registers
          .computeIfAbsent(read.group(), _ -> new OffsetRegister())
          .checkRead(read.offset(), read.startMicros(), read.endMicros())
          .ifPresent(violation -> violations.add(violation + " " + read));
    }
    long moveCount =
        coordinators.size() - coordinators.stream().map(List::getFirst).distinct().count();
    return new CheckResult(
        "An acknowledged offset commit is never lost or answered stale.",
        moveCount > 0 && !reads.isEmpty(),
        "%d commits and %d reads, across at least %d coordinator changes"
            .formatted(commits.size(), reads.size(), moveCount),
        violations);
  }
}
