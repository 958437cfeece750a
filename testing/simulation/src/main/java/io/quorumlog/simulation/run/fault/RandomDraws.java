package io.quorumlog.simulation.run.fault;

import java.util.List;
import java.util.random.RandomGenerator;

/** Uniform choices from lists. */
final class RandomDraws {
  private RandomDraws() {}

  static <T> T drawElement(RandomGenerator random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  static <T> List<T> drawSubset(RandomGenerator random, List<T> elements) {
    return elements.stream().filter(_ -> random.nextBoolean()).toList();
  }
}
