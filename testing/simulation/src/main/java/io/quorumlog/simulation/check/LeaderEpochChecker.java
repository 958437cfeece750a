package io.quorumlog.simulation.check;

import io.quorumlog.harness.check.EpochLeaders;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * A partition's leader epoch has one leader, and only that broker acknowledges the writes of the
 * epoch.
 */
final class LeaderEpochChecker implements Checker {
  /** The leader epochs of a topic that is created again repeat. */
  private record PartitionKey(@Nullable UUID topicId, TopicPartition partition) {}

  private final EpochLeaders<PartitionKey> leaders = new EpochLeaders<>();
  private final Map<String, Integer> acknowledgingBrokerIds = new HashMap<>();

  /** Only a topic whose name is not reused has its whole log read. */
  private final Map<String, UUID> topicIdsByName = new HashMap<>();

  @Override
  public void checkObservation(Observation observation) {
    switch (observation) {
      case Observation.LeaderAssigned assignment -> {
        topicIdsByName.put(assignment.partition().topic(), assignment.topicId());
        checkLeader(assignment.partition(), assignment.leaderEpoch(), assignment.leaderId());
      }
      case Observation.Acknowledged write when !write.retried() ->
          acknowledgingBrokerIds.put(write.value(), write.brokerId());
      case Observation.LogRead log -> {
        for (Observation.StoredRecord stored : log.records()) {
          Integer brokerId = acknowledgingBrokerIds.get(stored.value());
          if (brokerId != null) {
            checkLeader(log.partition(), stored.leaderEpoch(), brokerId);
          }
        }
      }
      default -> {}
    }
  }

  private void checkLeader(TopicPartition partition, int leaderEpoch, int brokerId) {
    var key = new PartitionKey(topicIdsByName.get(partition.topic()), partition);
    leaders.checkLeader(key, leaderEpoch, brokerId).ifPresent(this::fail);
  }
}
