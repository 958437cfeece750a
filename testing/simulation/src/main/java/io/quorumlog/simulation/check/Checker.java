package io.quorumlog.simulation.check;

import java.util.function.Supplier;

/** One safety property. */
interface Checker {
  /** Throws an {@link AssertionError} if {@code observation} contradicts the earlier ones. */
  void checkObservation(Observation observation);

  /** Reports {@code violation} of this property. */
  default void fail(String violation) {
    throw new AssertionError(getClass().getSimpleName() + ": " + violation);
  }

  /** Reports a violation of this property unless {@code condition} holds. */
  default void require(boolean condition, Supplier<String> violation) {
    if (!condition) {
      fail(violation.get());
    }
  }
}
