package io.quorumlog.replication.partition;

import io.quorumlog.common.NodeEvent;
import io.quorumlog.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs when all of this broker's new leaders have been acknowledged by their ISRs. */
public final class TakeoverLog {
  private static final Logger LOG = LoggerFactory.getLogger(TakeoverLog.class);

  private final EventLoop loop;
  private int startedCount;
  private int pendingCount;
  private long startNanos;

  public TakeoverLog(EventLoop loop) {
    this.loop = loop;
  }

  void recordStart() {
    if (pendingCount++ == 0) {
      startNanos = loop.getNanos();
      startedCount = 0;
    }
    startedCount++;
  }

  /** Records that a new leader can commit, or no longer leads. */
  void recordEnd() {
    if (--pendingCount == 0) {
      LOG.info(
          NodeEvent.LEADERS_WRITABLE.getMarker(),
          "Reconciled {} new leaderships with their ISRs in {} ms",
          startedCount,
          TimeUnit.NANOSECONDS.toMillis(loop.getNanos() - startNanos));
    }
  }
}
