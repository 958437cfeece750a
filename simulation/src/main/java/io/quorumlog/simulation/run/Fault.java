package io.quorumlog.simulation.run;

/** The kinds of fault. {@link FaultScheduler} defines each one. */
enum Fault {
  CRASH,
  CONTROLLED_SHUTDOWN,
  PAUSE,
  THREAD_STALLS,
  CLOCK_JUMP,
  CLOCK_DRIFT,
  ISOLATION,
  SPLIT,
  LINK_CUTS,
  CONNECTION_RESETS,
  DELAY_SPIKES,
  POWER_LOSS,
  POWER_LOSS_DURING_IO,
  POWER_LOSS_OF_MANY,
  DISK_STALL,
  DISK_FULL,
  DISK_ERROR,
  DISK_WIPE,
  DISK_ROLLBACK,
  BIT_FLIP,
  FILE_TRUNCATION
}
