package io.quorumlog.bench.load;

import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;

/**
 * Bounds the queues of an overloaded run. A producer counts and drops a new record instead of
 * queueing it behind one that has waited too long. Such a record gets no sequence number, so every
 * record that is sent is still checked.
 */
public final class LoadShedder {
  static final Duration MAX_WAIT = Duration.ofSeconds(10);

  private static final long MAX_WAIT_NANOS = MAX_WAIT.toNanos();

  private final LongAdder shedCount = new LongAdder();
  private volatile boolean isEnabled = true;

  /**
   * Returns whether the producer must drop a new record.
   *
   * @param waitNanos the age of the oldest unacknowledged record of its partition, itself included
   */
  public boolean shedRecord(long waitNanos) {
    if (waitNanos <= MAX_WAIT_NANOS || !isEnabled) {
      return false;
    }
    shedCount.increment();
    return true;
  }

  /** Called before the faults, during which every record must be acknowledged. */
  public void disableShedding() {
    isEnabled = false;
  }

  public long getShedCount() {
    return shedCount.sum();
  }
}
