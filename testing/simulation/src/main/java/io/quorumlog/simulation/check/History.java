package io.quorumlog.simulation.check;

import java.util.List;

/** Checks each observation against all safety properties as it is recorded. */
public final class History {
  private boolean checking = true;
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
    for (Checker checker : checkers) {
      checker.checkObservation(observation);
    }
  }

  /** Ignores all further observations. */
  public void stopChecking() {
    checking = false;
  }
}
