package io.quorumlog.verify.check;

import io.quorumlog.verify.history.Event;
import io.quorumlog.verify.history.Event.FaultEpisode;
import io.quorumlog.verify.history.Event.Write;
import io.quorumlog.verify.history.History;
import java.util.List;

/** Checks the stock producers' writes that overlap a node's change of release. */
final class UpgradeCheck {
  private UpgradeCheck() {}

  static List<FaultEpisode> listRestarts(History history) {
    return history.listEvents(FaultEpisode.class).stream()
        .filter(episode -> episode.scope() == Event.Scope.ROLLING_UPGRADE)
        .toList();
  }

  static CheckResult check(History history) {
    List<FaultEpisode> restarts = listRestarts(history);
    List<Write> writes =
        history.listEvents(Write.class).stream()
            .filter(
                write ->
                    write.brokerId() == Write.STOCK_CLIENT
                        && restarts.stream()
                            .anyMatch(
                                restart ->
                                    restart.startMicros() <= write.startMicros()
                                        && write.startMicros() < restart.recoveredMicros()))
            .toList();
    long maxLatencyMicros =
        writes.stream().mapToLong(write -> write.endMicros() - write.startMicros()).max().orElse(0);
    return new CheckResult(
        "No send fails while the nodes change their release one at a time.",
        !writes.isEmpty(),
        "%d sends during %d restarts; the slowest took %d ms"
            .formatted(writes.size(), restarts.size(), maxLatencyMicros / 1000),
        writes.stream()
            .filter(write -> write.outcome() != Event.Outcome.ACKNOWLEDGED)
            .map(write -> "failed: " + write)
            .toList());
  }
}
