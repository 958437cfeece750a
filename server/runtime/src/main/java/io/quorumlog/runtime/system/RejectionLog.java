package io.quorumlog.runtime.system;

import io.quorumlog.common.LogThrottle;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs refused connections, at most one per warning interval, because peers retry. Thread-safe. */
final class RejectionLog {
  private static final Logger LOG = LoggerFactory.getLogger(RejectionLog.class);

  private final LogThrottle throttle = new LogThrottle();

  void logRejection(String message) {
    if (throttle.tryAcquire(System.nanoTime())) {
      LOG.warn("{}", message);
    }
  }
}
