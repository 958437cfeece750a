package io.quorumlog.simulation.check;

import io.quorumlog.metadata.MetadataSnapshots;
import java.util.HashMap;
import java.util.Map;

/** All nodes, in all their incarnations, have the same metadata at the same offset. */
final class MetadataAgreementChecker implements Checker {
  private final Map<Long, Observation.MetadataApplied> firstByEndOffset = new HashMap<>();

  @Override
  public void checkObservation(Observation observation) {
    if (observation instanceof Observation.MetadataApplied applied) {
      Observation.MetadataApplied first =
          firstByEndOffset.computeIfAbsent(applied.image().getEndOffset(), _ -> applied);
      require(
          MetadataSnapshots.haveSameContents(first.image(), applied.image()),
          () ->
              "the image of node %d at endOffset=%d differs from that of node %d"
                  .formatted(applied.nodeId(), applied.image().getEndOffset(), first.nodeId()));
    }
  }
}
