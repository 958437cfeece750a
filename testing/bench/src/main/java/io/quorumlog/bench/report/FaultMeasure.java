package io.quorumlog.bench.report;

import java.util.Locale;

/** What is measured for a fault. docs/development/benchmark.md defines each. */
public enum FaultMeasure {
  WRITABLE_MS,
  STALL_MS,
  OUTAGE_STALL_MS,
  RECOVERY_STALL_MS,
  MEDIAN_PARTITION_STALL_MS,
  PRODUCE_P99_MS,
  CONSUMER_STALL_MS,
  OUTAGE_CONSUMER_STALL_MS,
  METADATA_CHANGE_MS,
  FULL_ISR_MS,
  RECOVERY_MS,
  LEADER_EPOCH_CHANGES,
  PLANNED_EPOCH_CHANGES,
  ISR_CHANGES,
  REBALANCES,
  SOCKETS_CLOSED_MS,
  DECIDED_MS,
  APPENDED_MS,
  COMMITTED_MS,
  APPLIED_MS,
  CONFIRMED_MS,
  RECONCILED_MS,
  SPREAD_MS,
  PEER_SPREAD_MS,
  FULL_SPREAD_MS,
  START_DELAY_MS,
  REROUTED_MS,
  STARTED_MS,
  REPLAYED_MS,
  SERVING_MS,
  FAILBACK_START_MS,
  LEAN_OUTAGE_STALL_MS,
  LEAN_RECOVERY_STALL_MS,
  LEAN_PRODUCE_P99_MS,
  LEAN_CONSUMER_STALL_MS,
  DEGRADED,
  UNRECOVERED;

  /** Combines two shards' values for one fault: the longer time, or the sum of two counts. */
  double mergeValues(double first, double second) {
    return name().endsWith("_MS") ? Math.max(first, second) : first + second;
  }

  /** Returns the column title. */
  String getTitle() {
    return switch (this) {
      case STALL_MS -> "stall";
      case OUTAGE_STALL_MS -> "outageStall";
      case RECOVERY_STALL_MS -> "undoStall";
      case PRODUCE_P99_MS -> "p99";
      case CONSUMER_STALL_MS -> "consumer";
      case OUTAGE_CONSUMER_STALL_MS -> "outageConsumer";
      case METADATA_CHANGE_MS -> "metadata";
      case FULL_ISR_MS -> "fullIsr";
      case LEADER_EPOCH_CHANGES -> "epochs";
      case PLANNED_EPOCH_CHANGES -> "planned";
      case PEER_SPREAD_MS -> "peersApplied";
      case FULL_SPREAD_MS -> "allApplied";
      case START_DELAY_MS -> "startDelay";
      case ISR_CHANGES -> "isrs";
      case REBALANCES -> "rebal";
      case SOCKETS_CLOSED_MS -> "closed";
      case FAILBACK_START_MS -> "failback";
      case LEAN_OUTAGE_STALL_MS -> "leanOutageStall";
      case LEAN_RECOVERY_STALL_MS -> "leanUndoStall";
      case LEAN_PRODUCE_P99_MS -> "leanP99";
      case LEAN_CONSUMER_STALL_MS -> "leanConsumer";
      default -> name().toLowerCase(Locale.ROOT).replace("_ms", "");
    };
  }
}
