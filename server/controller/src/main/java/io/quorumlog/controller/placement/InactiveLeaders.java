package io.quorumlog.controller.placement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Lets each inactive broker lead its proportional part of the partitions that it holds. Otherwise
 * the active brokers of its cell cannot have their share of both replicas and leaders, because a
 * move between cells changes the two counts in a fixed ratio. Reordering copies no data.
 */
final class InactiveLeaders {
  private InactiveLeaders() {}

  /**
   * Reorders replica lists in {@code model}. No inactive broker gets more leaders than it has in
   * {@code initialAssignments}.
   */
  static void reorderReplicas(ClusterModel model, List<int[]> initialAssignments) {
    List<int[]> assignments = new ArrayList<>(model.listAssignments());
    for (BrokerLocation broker : model.locations) {
      if (!broker.active()) {
        int brokerId = broker.brokerId();
        long maxCount = countLeaders(initialAssignments, brokerId);
        reorderReplicas(model, assignments, brokerId, maxCount);
      }
    }
    model.setAssignments(assignments);
  }

  private static void reorderReplicas(
      ClusterModel model, List<int[]> assignments, int brokerId, long maxCount) {
    int[] indexes =
        IntStream.range(0, assignments.size())
            .filter(index -> Arrays.stream(assignments.get(index)).anyMatch(id -> id == brokerId))
            .toArray();
    double share =
        Arrays.stream(indexes).mapToDouble(index -> 1.0 / assignments.get(index).length).sum();
    long excessCount = countLeaders(assignments, brokerId) - Math.min(maxCount, Math.round(share));
    for (int index : indexes) {
      int[] replicas = assignments.get(index);
      int activeId =
          Arrays.stream(replicas)
              .filter(id -> model.getBroker(id).location.active())
              .findFirst()
              .orElse(brokerId);
      if (excessCount > 0 && replicas[0] == brokerId && activeId != brokerId) {
        assignments.set(index, moveToFront(replicas, activeId));
        excessCount--;
      } else if (excessCount < 0 && replicas[0] != brokerId && replicas[0] == activeId) {
        assignments.set(index, moveToFront(replicas, brokerId));
        excessCount++;
      }
    }
  }

  private static long countLeaders(List<int[]> assignments, int brokerId) {
    return assignments.stream().filter(replicas -> replicas[0] == brokerId).count();
  }

  private static int[] moveToFront(int[] replicas, int brokerId) {
    return IntStream.concat(IntStream.of(brokerId), Arrays.stream(replicas)).distinct().toArray();
  }
}
