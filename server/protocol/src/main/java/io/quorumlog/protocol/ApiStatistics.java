package io.quorumlog.protocol;

import io.quorumlog.common.DurationHistogram;
import java.util.concurrent.atomic.AtomicLong;

/** Totals of one API's requests since start-up. Thread-safe. */
public record ApiStatistics(
    DurationHistogram durations, AtomicLong requestBytes, AtomicLong responseBytes) {
  ApiStatistics() {
    this(new DurationHistogram(), new AtomicLong(), new AtomicLong());
  }
}
