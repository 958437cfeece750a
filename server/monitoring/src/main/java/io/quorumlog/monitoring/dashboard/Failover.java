package io.quorumlog.monitoring.dashboard;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One broker loss or controller election, as this controller saw it.
 *
 * @param startMillis the wall-clock time at which the first phase began
 * @param phases the completed phases, in order
 * @param currentPhase the phase that has not ended, if any
 */
public record Failover(
    long startMillis,
    String title,
    String detail,
    List<Phase> phases,
    @Nullable String currentPhase) {
  /** One step of a failover. */
  public record Phase(String name, double millis) {}
}
