package io.quorumlog.bench.report;

/** What is measured for a fault. docs/benchmark.md defines each. */
public enum FaultMeasure {
  WRITABLE_MS("writable"),
  STALL_MS("stall"),
  OUTAGE_STALL_MS(""),
  RECOVERY_STALL_MS("undoStall"),
  MEDIAN_PARTITION_STALL_MS(""),
  PRODUCE_P99_MS("p99"),
  CONSUMER_STALL_MS("consumer"),
  METADATA_CHANGE_MS("metadata"),
  FULL_ISR_MS("fullIsr"),
  RECOVERY_MS(""),
  LEADER_EPOCH_CHANGES("epochs"),
  ISR_CHANGES("isrs"),
  REBALANCES("rebal");

  /** Empty if the table omits the measure. */
  final String columnTitle;

  FaultMeasure(String columnTitle) {
    this.columnTitle = columnTitle;
  }
}
