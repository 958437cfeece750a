package io.quorumlog.simulation.run.plan;

import java.util.EnumSet;
import java.util.List;

/**
 * A family of faults. A run draws a subset of its profile, because leaving faults out reaches
 * states that a mix of all never does (swarm testing).
 */
public enum FaultProfile {
  NONE,
  PROCESS,
  NETWORK,
  POWER,
  DISK,
  /**
   * Faults of controllers alone, under which {@code ControllerFaultMonitor} checks availability.
   */
  CONTROLLERS,
  /** The sequences of {@code ReplicationFaults}, and no independent faults. */
  REPLICATION,
  /** Faults that stay, under which {@code AvailabilityMonitor} checks that writes succeed. */
  PERSISTENT,
  /** The outages and operator elections of {@code RecoveryRun}. No seed selects it by default. */
  RECOVERY,
  ALL;

  public List<Fault> listFaults() {
    return switch (this) {
      case NONE, REPLICATION, PERSISTENT, RECOVERY -> List.of();
      case PROCESS -> List.copyOf(EnumSet.range(Fault.CRASH, Fault.CLOCK_DRIFT));
      case NETWORK -> List.copyOf(EnumSet.range(Fault.ISOLATION, Fault.DELAY_SPIKES));
      case POWER -> List.copyOf(EnumSet.range(Fault.POWER_LOSS, Fault.DISK_ERROR));
      case DISK -> List.copyOf(EnumSet.range(Fault.POWER_LOSS_OF_MANY, Fault.FILE_TRUNCATION));
      case CONTROLLERS ->
          List.copyOf(
              EnumSet.complementOf(
                  EnumSet.of(
                      Fault.CLIENT_CUT,
                      Fault.CLIENT_REQUEST_DELAYS,
                      Fault.DELAY_SPIKES,
                      Fault.EVENT_LOOP_STALL,
                      Fault.HOST_FAILURE,
                      Fault.RACK_FAILURE,
                      Fault.RACK_ISOLATION,
                      Fault.BARE_MAJORITY_ROLLBACK,
                      Fault.RECENT_ROLLBACK,
                      Fault.STALLED_COMMITS)));
      case ALL -> List.of(Fault.values());
    };
  }

  /** Even seeds use scripted sequences or every kind of fault. */
  public static FaultProfile selectForSeed(long seed) {
    if (seed % 6 == 2) {
      return REPLICATION;
    }
    return seed % 2 == 0
        ? ALL
        : List.of(PROCESS, NETWORK, POWER, DISK, CONTROLLERS, PERSISTENT)
            .get(Math.floorMod(seed / 2, 6));
  }
}
