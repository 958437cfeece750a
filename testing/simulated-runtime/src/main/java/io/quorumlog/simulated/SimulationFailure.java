package io.quorumlog.simulated;

import org.jspecify.annotations.Nullable;

/** A failed simulation. The message names the seed and the simulated time. */
public final class SimulationFailure extends AssertionError {
  SimulationFailure(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
