package io.quorumlog.coordinator.api;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Gathers the results of a request that names several groups, whose partitions answer
 * independently.
 */
final class ResultCollector {

  private ResultCollector() {}

  /**
   * Starts {@code operation} for each input, and reports the results in input order once all have
   * one.
   */
  static <T, R> void collectResults(
      List<T> inputs, BiConsumer<T, Consumer<R>> operation, Consumer<List<R>> callback) {
    if (inputs.isEmpty()) {
      callback.accept(List.of());
    }
    Map<Integer, R> resultsByIndex = new TreeMap<>();
    for (int index = 0; index < inputs.size(); index++) {
      int inputIndex = index;
      operation.accept(
          inputs.get(index),
          result -> {
            resultsByIndex.put(inputIndex, result);
            if (resultsByIndex.size() == inputs.size()) {
              callback.accept(List.copyOf(resultsByIndex.values()));
            }
          });
    }
  }
}
