package io.quorumlog.bench.report;

import io.quorumlog.bench.report.ControllerHistory.Change;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Relates the changes that the controllers logged to the faults of a run. */
record ChangeAttribution(
    ControllerHistory history, List<FaultResult> faults, List<Timeline.Event> events) {
  /** A shard takes its first view this long before a fault. It also allows for a view's delay. */
  private static final double MARGIN_SECONDS = 1;

  record Fencing(int brokerId, double seconds) {}

  /** Returns the faults with the measures that come from the controllers' logs. */
  List<FaultResult> attributeFaults() {
    return faults.stream().map(this::attributeFault).toList();
  }

  /**
   * Describes each scheduled controller fault during which the controllers reacted to a failure, or
   * more leader epochs changed than failbacks and moves explain.
   */
  List<String> listViolations() {
    List<String> violations = new ArrayList<>();
    for (FaultResult fault : faults) {
      FaultResult.Span span = fault.span();
      if (span == null || span.hasBrokerTarget() || fault.atSeconds() == null) {
        continue;
      }
      String subject = "the controller fault %s at %d s".formatted(fault.kind(), fault.atSeconds());
      double viewSeconds = span.startSeconds() - MARGIN_SECONDS;
      List<Change> reactions =
          history.listChanges(viewSeconds, span.endSeconds()).stream()
              .filter(ChangeAttribution::isReaction)
              .toList();
      long observedCount =
          Math.round(fault.measurements().getOrDefault(FaultMeasure.LEADER_EPOCH_CHANGES, 0.0));
      int plannedCount =
          history.coversAllVoters()
              ? countPlannedEpochs(viewSeconds - MARGIN_SECONDS, span.endSeconds() + MARGIN_SECONDS)
              : 0;
      if (!reactions.isEmpty()) {
        violations.add(
            "%s changed the leader epoch of %d partitions and shrank %d ISRs: causes %s, fenced brokers %s, first at %.1f s"
                .formatted(
                    subject,
                    reactions.stream().mapToInt(Change::leaderEpochs).sum(),
                    reactions.stream().mapToInt(Change::isrShrinks).sum(),
                    reactions.stream().map(Change::cause).distinct().toList(),
                    reactions.stream().flatMap(change -> change.fencedIds().stream()).toList(),
                    reactions.getFirst().seconds()));
      } else if (observedCount > plannedCount) {
        violations.add(
            "%s changed the leader epoch of %d partitions, and the logs of controllers %s explain %d"
                .formatted(subject, observedCount, history.controllerIds(), plannedCount));
      }
    }
    return violations;
  }

  /** Returns the logged fencings, or the polled ones if the logs are incomplete or Kafka's. */
  List<Fencing> listFencings() {
    if (history.coversAllVoters() && !history.changes().isEmpty()) {
      return history.changes().stream()
          .flatMap(
              change -> change.fencedIds().stream().map(id -> new Fencing(id, change.seconds())))
          .toList();
    }
    return events.stream()
        .filter(event -> event.kind() == Timeline.EventKind.FENCING)
        .map(
            event ->
                new Fencing(
                    Integer.parseInt(event.description().replace("broker ", "")), event.seconds()))
        .toList();
  }

  List<Fencing> listUntargetedFencings() {
    return listFencings().stream()
        .filter(fencing -> faults.stream().noneMatch(fault -> isTarget(fencing, fault)))
        .toList();
  }

  private static boolean isTarget(Fencing fencing, FaultResult fault) {
    FaultResult.Span span = fault.span();
    return fault.nodeIds().contains(fencing.brokerId)
        && (span == null
            || (fencing.seconds >= span.startSeconds() - MARGIN_SECONDS
                && fencing.seconds < span.endSeconds()));
  }

  private static boolean isReaction(Change change) {
    return !change.isPlanned()
        && (change.leaderEpochs() + change.isrShrinks() > 0 || !change.fencedIds().isEmpty());
  }

  private FaultResult attributeFault(FaultResult fault) {
    FaultResult.Span span = fault.span();
    if (span == null || !history.coversAllVoters()) {
      return fault;
    }
    Map<FaultMeasure, Double> measurements = new EnumMap<>(FaultMeasure.class);
    measurements.putAll(fault.measurements());
    measurements.put(
        FaultMeasure.PLANNED_EPOCH_CHANGES,
        (double) countPlannedEpochs(span.startSeconds(), span.endSeconds()));
    for (ControllerHistory.Spread spread : history.spreads()) {
      if (spread.seconds() >= span.startSeconds() && spread.seconds() < span.undoSeconds()) {
        measurements.merge(FaultMeasure.PEER_SPREAD_MS, spread.peersMillis(), Math::max);
        measurements.merge(FaultMeasure.FULL_SPREAD_MS, spread.allMillis(), Math::max);
      }
    }
    return new FaultResult(fault.kind(), fault.nodeIds(), measurements, fault.atSeconds(), span);
  }

  private int countPlannedEpochs(double startSeconds, double endSeconds) {
    return history.listChanges(startSeconds, endSeconds).stream()
        .filter(Change::isPlanned)
        .mapToInt(Change::leaderEpochs)
        .sum();
  }
}
