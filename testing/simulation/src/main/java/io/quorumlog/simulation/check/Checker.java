package io.quorumlog.simulation.check;

import java.util.function.Supplier;

/** One safety property. */
interface Checker {
  /** Throws an {@link AssertionError} if {@code observation} contradicts the earlier ones. */
  void checkObservation(Observation observation);

  /** Reports a violation of this property unless {@code condition} holds. */
  default void require(boolean condition, Supplier<String> violation) {
    if (!condition) {
      throw new AssertionError(getClass().getSimpleName() + ": " + violation.get());
    }
  }
}
