package io.quorumlog.simulation.check;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** An acknowledged creation, growth or deletion of a topic is never undone. */
final class TopicDurabilityChecker implements Checker {
  private final Map<String, Observation.Existence> expectedStates = new TreeMap<>();

  private final Map<String, Integer> minPartitionCounts = new HashMap<>();

  @Override
  public void checkObservation(Observation observation) {
    if (observation instanceof Observation.TopicChanged change) {
      expectedStates.put(change.topic(), change.existence());
    } else if (observation instanceof Observation.TopicGrown(String topic, int partitionCount)) {
      minPartitionCounts.merge(topic, partitionCount, Math::max);
    } else if (observation instanceof Observation.TopicsListed(Map<String, Integer> topics)) {
      topics.forEach(
          (topic, partitionCount) ->
              require(
                  partitionCount >= minPartitionCounts.getOrDefault(topic, 0),
                  () ->
                      "topic %s has %d partitions, but had grown to %d"
                          .formatted(topic, partitionCount, minPartitionCounts.get(topic))));
      expectedStates.forEach(
          (topic, state) ->
              require(
                  state == Observation.Existence.UNKNOWN
                      || topics.containsKey(topic) == (state == Observation.Existence.CREATED),
                  () -> "topic %s was %s, but the cluster has %s".formatted(topic, state, topics)));
    }
  }
}
