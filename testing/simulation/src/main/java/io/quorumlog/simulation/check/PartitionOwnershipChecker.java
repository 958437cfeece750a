package io.quorumlog.simulation.check;

import java.util.HashMap;
import java.util.Map;

/**
 * Two members of a group never hold a partition at the same time with both their commits accepted.
 * A member that was removed without noticing is harmless only because its commits are refused.
 */
final class PartitionOwnershipChecker implements Checker {
  private record GroupPartition(String groupId, int partitionIndex) {}

  private record OwnershipPeriod(String memberId, long startNanos) {}

  private final Map<GroupPartition, Map<OwnershipPeriod, Long>> endNanosByPartition =
      new HashMap<>();

  @Override
  public void checkObservation(Observation observation) {
    if (observation instanceof Observation.OwnershipConfirmed ownership) {
      Map<OwnershipPeriod, Long> periods =
          endNanosByPartition.computeIfAbsent(
              new GroupPartition(ownership.groupId(), ownership.partitionIndex()),
              _ -> new HashMap<>());
      periods.forEach(
          (other, endNanos) ->
              require(
                  other.memberId.equals(ownership.memberId())
                      || endNanos < ownership.startNanos()
                      || ownership.endNanos() < other.startNanos,
                  () ->
                      "%s overlaps %s, which lasted until endNanos=%d"
                          .formatted(ownership, other, endNanos)));
      periods.put(
          new OwnershipPeriod(ownership.memberId(), ownership.startNanos()), ownership.endNanos());
    }
  }
}
