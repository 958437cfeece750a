package io.quorumlog.verify.check;

import io.quorumlog.verify.history.Event;
import io.quorumlog.verify.history.Event.OffsetCommit;
import io.quorumlog.verify.history.Event.OffsetRead;
import io.quorumlog.verify.history.History;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks that a group's committed offset behaves as one register on all brokers. */
final class CommittedOffsetCheck {
  private record CommitKey(String group, long offset) {}

  private CommittedOffsetCheck() {}

  static Verdict check(History history) {
    List<String> violations = new ArrayList<>();
    Map<CommitKey, OffsetCommit> commits = new HashMap<>();
    CompletedMaximum<String> acknowledgedOffsets = new CompletedMaximum<>();
    Set<List<Object>> coordinators = new HashSet<>();
    for (OffsetCommit commit : history.listEvents(OffsetCommit.class)) {
      commits.put(new CommitKey(commit.group(), commit.offset()), commit);
      if (commit.outcome() == Event.Outcome.ACKNOWLEDGED) {
        acknowledgedOffsets.addValue(commit.group(), commit.endMicros(), commit.offset());
        coordinators.add(List.of(commit.group(), commit.brokerId()));
      }
    }
    List<OffsetRead> reads = history.listEvents(OffsetRead.class);
    for (OffsetRead read : reads) {
      OffsetCommit source = commits.get(new CommitKey(read.group(), read.offset()));
      long acknowledgedOffset =
          acknowledgedOffsets.getMaximumBefore(read.group(), read.startMicros());

      if (read.offset() != -1 && (source == null || source.startMicros() > read.endMicros())) {
        violations.add("never committed: " + read);
      } else if (read.offset() < acknowledgedOffset) {
        violations.add("offset %d was acknowledged before %s".formatted(acknowledgedOffset, read));
      }
    }
    long moveCount =
        coordinators.size() - coordinators.stream().map(List::getFirst).distinct().count();
    return new Verdict(
        "An acknowledged offset commit is never lost or answered stale.",
        moveCount > 0 && !reads.isEmpty(),
        "%d commits and %d reads, across at least %d coordinator changes"
            .formatted(commits.size(), reads.size(), moveCount),
        violations);
  }
}
