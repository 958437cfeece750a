package io.quorumlog.bench.report;

import io.quorumlog.common.ChangeCause;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * What the controllers logged during a run. Times are seconds since the start of the load.
 *
 * @param controllerIds the controllers whose logs were read
 * @param voterCount the number of controllers in the cluster, or 0 if no log was read
 */
public record ControllerHistory(
    List<Integer> controllerIds, int voterCount, List<Change> changes, List<Spread> spreads) {
  public static final ControllerHistory NONE =
      new ControllerHistory(List.of(), 0, List.of(), List.of());

  /** One metadata batch. The counts are of partitions. */
  public record Change(
      double seconds,
      ChangeCause cause,
      int leaderEpochs,
      int leaders,
      int isrShrinks,
      int isrExpansions,
      List<Integer> fencedIds) {
    /** Returns whether the cluster chose this change, rather than reacted to a failure. */
    boolean isPlanned() {
      return cause == ChangeCause.FAILBACK
          || cause == ChangeCause.BALANCER
          || cause == ChangeCause.REASSIGNMENT;
    }
  }

  /** The time from the commit of a broker's loss until its peers, and all brokers, applied it. */
  public record Spread(double seconds, double peersMillis, double allMillis) {}

  /** Returns whether the log of every controller was read. */
  boolean coversAllVoters() {
    return voterCount > 0 && controllerIds.size() >= voterCount;
  }

  List<Change> listChanges(double startSeconds, double endSeconds) {
    return changes.stream()
        .filter(change -> change.seconds >= startSeconds && change.seconds < endSeconds)
        .toList();
  }

  ControllerHistory mergeWith(ControllerHistory other) {
    // Shards that share a machine have read the same logs.
    if (controllerIds.containsAll(other.controllerIds)) {
      return this;
    }
    return new ControllerHistory(
        Stream.concat(controllerIds.stream(), other.controllerIds.stream()).toList(),
        Math.max(voterCount, other.voterCount),
        Stream.concat(changes.stream(), other.changes.stream())
            .sorted(Comparator.comparingDouble(Change::seconds))
            .toList(),
        Stream.concat(spreads.stream(), other.spreads.stream()).toList());
  }
}
