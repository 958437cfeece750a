package io.quorumlog.verify.check;

import io.quorumlog.verify.history.Event.FaultEpisode;
import io.quorumlog.verify.history.Event.FinalPhase;
import io.quorumlog.verify.history.Event.UnexpectedExit;
import io.quorumlog.verify.history.History;
import java.util.ArrayList;
import java.util.List;

/** Checks that the cluster healed by itself after each fault. */
final class RecoveryCheck {
  private RecoveryCheck() {}

  static CheckResult check(History history) {
    List<String> violations = new ArrayList<>();
    List<FaultEpisode> episodes = history.listEvents(FaultEpisode.class);
    episodes.stream()
        .filter(episode -> episode.recoveredMicros() < 0)
        .forEach(episode -> violations.add("no recovery after " + episode));
    history
        .listEvents(UnexpectedExit.class)
        .forEach(
            exit ->
                violations.add("node %d exited by itself; see its log".formatted(exit.nodeId())));
    if (history.listEvents(FinalPhase.class).isEmpty()) {
      violations.add("the cluster could not be read to its end after the faults");
    }
    return new CheckResult(
        "Once a fault ends, every replica and voter catches up without an operator.",
        !episodes.isEmpty(),
        "%d faults of %d kinds"
            .formatted(
                episodes.size(), episodes.stream().map(FaultEpisode::name).distinct().count()),
        violations);
  }
}
