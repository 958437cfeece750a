package io.quorumlog.simulation.check;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks each observation against all safety properties as it is recorded. */
public final class History {
  private boolean checking = true;
  private @Nullable List<Observation> deferredObservations;
  private final List<Checker> checkers =
      List.of(
          new LogAgreementChecker(),
          new DurabilityChecker(),
          new StartOffsetChecker(),
          new CleanupChecker(),
          new GroupGenerationChecker(),
          new PartitionOwnershipChecker(),
          new ProducerOrderChecker(),
          new LeaderEpochChecker(),
          new FreshnessChecker(),
          new CommittedOffsetChecker(),
          new MetadataAgreementChecker(),
          new QuorumLeaderChecker(),
          new TopicDurabilityChecker());

  /** Throws an {@link AssertionError} that names the violated property. */
  public void recordObservation(Observation observation) {
    if (!checking) {
      return;
    }
    if (deferredObservations != null) {
      deferredObservations.add(observation);
      return;
    }
    for (Checker checker : checkers) {
      checker.checkObservation(observation);
    }
  }

  /** Queues all further observations until {@link #resumeChecking}. */
  public void deferChecking() {
    if (deferredObservations == null) {
      deferredObservations = new ArrayList<>();
    }
  }

  /** Checks the queued observations in order, unless {@link #stopChecking} was called. */
  public void resumeChecking() {
    List<Observation> observations = deferredObservations;
    deferredObservations = null;
    if (observations != null) {
      observations.forEach(this::recordObservation);
    }
  }

  /** Ignores all further observations. */
  public void stopChecking() {
    checking = false;
  }
}
