package io.quorumlog.simulation.check;

import io.quorumlog.harness.check.EpochLeaders;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;

/**
 * A partition's leader epoch has one leader, and only that broker acknowledges the writes of the
 * epoch.
 */
final class LeaderEpochChecker implements Checker {
  private final EpochLeaders<TopicPartition> leaders = new EpochLeaders<>();
  private final Map<String, Integer> acknowledgingBrokerIds = new HashMap<>();
  private final Set<String> reusedTopicNames = new HashSet<>();

  @Override
  public void checkObservation(Observation observation) {
    switch (observation) {
      case Observation.TopicNameReused reuse -> reusedTopicNames.add(reuse.topic());
      case Observation.LeaderAssigned assignment
          when !reusedTopicNames.contains(assignment.partition().topic()) ->
          leaders
              .checkLeader(assignment.partition(), assignment.leaderEpoch(), assignment.leaderId())
              .ifPresent(this::fail);
      case Observation.Acknowledged write when !write.retried() ->
          acknowledgingBrokerIds.put(write.value(), write.brokerId());
      case Observation.LogRead log -> {
        for (Observation.StoredRecord stored : log.records()) {
          Integer brokerId = acknowledgingBrokerIds.get(stored.value());
          if (brokerId != null) {
            leaders
                .checkLeader(log.partition(), stored.leaderEpoch(), brokerId)
                .ifPresent(this::fail);
          }
        }
      }
      default -> {}
    }
  }
}
