package io.quorumlog.monitoring.dashboard;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One broker loss or controller election, as one controller saw it.
 *
 * @param id the same on all controllers
 * @param nodeId the lost broker or the elected controller
 * @param isObservedByActive whether that controller was the active one, which has the exact times
 * @param startMillis the wall-clock time at which the first phase began
 * @param reason why the broker was fenced, if that is known
 * @param phases the completed phases, in order
 * @param currentPhase the phase that has not ended, if any
 */
public record Failover(
    String id,
    int nodeId,
    boolean isObservedByActive,
    long startMillis,
    String title,
    String detail,
    @Nullable String reason,
    List<Phase> phases,
    @Nullable String currentPhase) {
  /** One step of a failover. {@code nanos} is null if its duration is unknown. */
  public record Phase(String name, @JsonIgnore @Nullable Long nanos) {
    @JsonProperty("millis")
    public @Nullable Double getMillis() {
      return nanos == null ? null : nanos / 1e6;
    }
  }

  Failover withReason(@Nullable String newReason) {
    return new Failover(
        id,
        nodeId,
        isObservedByActive,
        startMillis,
        title,
        detail,
        newReason,
        phases,
        currentPhase);
  }
}
