package io.quorumlog.simulation.check;

import java.util.HashMap;
import java.util.Map;

/**
 * A generation of a group has one leader, one assignment and one owner per partition, across all
 * coordinators.
 */
final class GroupGenerationChecker implements Checker {
  private record Property(String groupId, int generation, String name) {}

  private final Map<Property, String> values = new HashMap<>();

  @Override
  public void checkObservation(Observation observation) {
    if (observation instanceof Observation.GroupJoined join) {
      checkUnique(new Property(join.groupId(), join.generation(), "leader"), join.leaderId());
    } else if (observation instanceof Observation.PartitionsAssigned assigned) {
      checkUnique(
          new Property(assigned.groupId(), assigned.generation(), "assignment"),
          assigned.assignmentId());
      for (int partitionIndex : assigned.partitionIndexes()) {
        checkUnique(
            new Property(
                assigned.groupId(), assigned.generation(), "owner of partition " + partitionIndex),
            assigned.memberId());
      }
    }
  }

  private void checkUnique(Property property, String value) {
    String knownValue = values.computeIfAbsent(property, _ -> value);
    require(
        knownValue.equals(value),
        () -> "%s was %s and is now %s".formatted(property, knownValue, value));
  }
}
