package io.quorumlog.metadata;

import java.util.Arrays;

/**
 * A change of a partition's replicas that has not completed. Until it does, the partition's replica
 * list starts with the original replicas and continues with the added ones.
 *
 * @param originalCount the number of replicas to which a cancellation returns
 * @param targetReplicas the replicas after completion, with the preferred leader first; must not be
 *     modified
 */
public record Reassignment(int originalCount, int[] targetReplicas) {

  @Override
  public boolean equals(Object other) {
    return other instanceof Reassignment reassignment
        && originalCount == reassignment.originalCount
        && Arrays.equals(targetReplicas, reassignment.targetReplicas);
  }

  @Override
  public int hashCode() {
    return 31 * originalCount + Arrays.hashCode(targetReplicas);
  }

  @Override
  public String toString() {
    return "originalCount=%d targetReplicas=%s"
        .formatted(originalCount, Arrays.toString(targetReplicas));
  }
}
