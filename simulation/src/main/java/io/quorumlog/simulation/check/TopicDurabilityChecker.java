package io.quorumlog.simulation.check;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** An acknowledged creation or deletion of a topic is never undone. */
final class TopicDurabilityChecker implements Checker {
  private final Map<String, Observation.Existence> expectedStates = new TreeMap<>();

  @Override
  public void checkObservation(Observation observation) {
    if (observation instanceof Observation.TopicChanged change) {
      expectedStates.put(change.topic(), change.existence());
    } else if (observation instanceof Observation.TopicsListed(Set<String> topics)) {
      expectedStates.forEach(
          (topic, state) ->
              require(
                  state == Observation.Existence.UNKNOWN
                      || topics.contains(topic) == (state == Observation.Existence.CREATED),
                  () -> "topic %s was %s, but the cluster has %s".formatted(topic, state, topics)));
    }
  }
}
