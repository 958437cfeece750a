package io.quorumlog.simulation.check;

import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/**
 * A partition's leader epoch has one leader, and only that broker acknowledges the writes of the
 * epoch.
 */
final class LeaderEpochChecker implements Checker {
  private record Epoch(TopicPartition partition, int leaderEpoch) {}

  private final Map<Epoch, Integer> leaderIds = new HashMap<>();
  private final Map<String, Integer> acknowledgingBrokerIds = new HashMap<>();

  @Override
  public void checkObservation(Observation observation) {
    switch (observation) {
      case Observation.LeaderAssigned assignment ->
          checkLeader(
              new Epoch(assignment.partition(), assignment.leaderEpoch()), assignment.leaderId());
      case Observation.Acknowledged write when !write.retried() ->
          acknowledgingBrokerIds.put(write.value(), write.brokerId());
      case Observation.LogRead log -> {
        for (Observation.StoredRecord stored : log.records()) {
          Integer brokerId = acknowledgingBrokerIds.get(stored.value());
          if (brokerId != null) {
            checkLeader(new Epoch(log.partition(), stored.leaderEpoch()), brokerId);
          }
        }
      }
      default -> {}
    }
  }

  private void checkLeader(Epoch epoch, int brokerId) {
    int leaderId = leaderIds.computeIfAbsent(epoch, _ -> brokerId);
    require(
        leaderId == brokerId,
        () -> "brokers %d and %d both led %s".formatted(leaderId, brokerId, epoch));
  }
}
