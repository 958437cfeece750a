package io.quorumlog.verify.soak;

/** What is sampled on each node, with the growth that is within its normal variation. */
enum Resource {
  LIVE_HEAP_BYTES(0.03, 0),
  RESIDENT_BYTES(0.1, 0),
  FILE_DESCRIPTORS(0, 8),
  THREADS(0, 2),
  DISK_BYTES(0.1, 4 << 20),
  FILES(0.1, 4);

  private final double relativeTolerance;
  private final long absoluteTolerance;

  Resource(double relativeTolerance, long absoluteTolerance) {
    this.relativeTolerance = relativeTolerance;
    this.absoluteTolerance = absoluteTolerance;
  }

  boolean isWithinTolerance(long earlierValue, long laterValue) {
    return laterValue - earlierValue
        <= Math.max(relativeTolerance * earlierValue, (double) absoluteTolerance);
  }

  boolean survivesRestart() {
    return this == DISK_BYTES || this == FILES;
  }
}
