package io.quorumlog.simulation.check;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;

/**
 * A record that was acknowledged or consumed is in every later read of the whole partition, unless
 * it lies below the start offset.
 */
final class DurabilityChecker implements Checker {
  private final Map<TopicPartition, Map<Long, String>> promisedValues = new HashMap<>();

  @Override
  public void checkObservation(Observation observation) {
    switch (observation) {
      case Observation.Acknowledged write ->
          getPromisedValues(write.partition()).put(write.offset(), write.value());
      case Observation.Fetched fetch ->
          fetch
              .records()
              .forEach(
                  stored ->
                      getPromisedValues(fetch.partition()).put(stored.offset(), stored.value()));
      case Observation.LogRead log -> {
        Map<Long, String> missing =
            new TreeMap<>(getPromisedValues(log.partition())).tailMap(log.startOffset());
        log.records().forEach(stored -> missing.remove(stored.offset(), stored.value()));
        require(
            missing.isEmpty(), () -> "%s lost the records %s".formatted(log.partition(), missing));
      }
      default -> {}
    }
  }

  private Map<Long, String> getPromisedValues(TopicPartition partition) {
    return promisedValues.computeIfAbsent(partition, _ -> new HashMap<>());
  }
}
