package io.quorumlog.simulation.check;

import java.util.HashMap;
import java.util.Map;

/** All nodes, in all their incarnations, have the same metadata at the same offset. */
final class MetadataAgreementChecker implements Checker {
  private final Map<Long, Observation.MetadataApplied> firstByEndOffset = new HashMap<>();

  @Override
  public void checkObservation(Observation observation) {
    if (observation instanceof Observation.MetadataApplied applied) {
      Observation.MetadataApplied first =
          firstByEndOffset.computeIfAbsent(applied.endOffset(), _ -> applied);
      require(
          first.imageHash() == applied.imageHash(),
          () -> "%s differs from %s".formatted(applied, first));
    }
  }
}
