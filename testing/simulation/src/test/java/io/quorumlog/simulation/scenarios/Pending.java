package io.quorumlog.simulation.scenarios;

import io.quorumlog.simulated.Simulator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The result of an operation that completes while the simulation runs. */
final class Pending<T> {
  private final Simulator simulator;
  private @Nullable T result;

  Pending(Simulator simulator) {
    this.simulator = simulator;
  }

  void complete(T result) {
    this.result = result;
  }

  boolean isDone() {
    return result != null;
  }

  T waitForResult() {
    simulator.waitUntil("the operation has ended", this::isDone);
    return Objects.requireNonNull(result);
  }
}
