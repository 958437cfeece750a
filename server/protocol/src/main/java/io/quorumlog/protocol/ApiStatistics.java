package io.quorumlog.protocol;

import io.quorumlog.common.DurationHistogram;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.protocol.Errors;

/**
 * Totals of one API's requests since start-up. Thread-safe.
 *
 * @param errorCounts the error codes in responses, of which one response may have several
 */
public record ApiStatistics(
    DurationHistogram durations,
    AtomicLong requestBytes,
    AtomicLong responseBytes,
    Map<Errors, AtomicLong> errorCounts) {
  ApiStatistics() {
    this(new DurationHistogram(), new AtomicLong(), new AtomicLong(), new ConcurrentHashMap<>());
  }

  void countErrors(Errors error, int count) {
    errorCounts.computeIfAbsent(error, _ -> new AtomicLong()).addAndGet(count);
  }
}
