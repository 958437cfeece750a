package io.quorumlog.broker.produce;

import io.quorumlog.common.LogThrottle;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.runtime.EventLoop;
import java.util.Objects;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the batches that a broker refuses, at most one per warning interval. */
final class RefusalLog {
  private static final Logger LOG = LoggerFactory.getLogger(RefusalLog.class);

  private final EventLoop loop;
  private final LogThrottle throttle = new LogThrottle();
  private long omittedCount;

  RefusalLog(EventLoop loop) {
    this.loop = loop;
  }

  /**
   * A batch that reaches a former leader, or overtakes one that did, is routine and only counted.
   */
  void recordRefusal(RequestContext context, PartitionAppend append) {
    context.countError(append.error);
    if (append.error == Errors.NOT_LEADER_OR_FOLLOWER || append.hasTransientGap) {
      return;
    }
    if (!throttle.tryAcquire(loop.getNanos())) {
      omittedCount++;
      return;
    }
    LOG.warn(
        "Refused a batch for {}-{} from {} with {}: {} ({} refusals since the previous line were not logged)",
        append.topicName.replaceAll("\\p{Cntrl}", "?"),
        append.partitionIndex,
        context.getClientIdentity().describe(),
        append.error,
        Objects.requireNonNullElse(append.errorMessage, append.error.message()),
        omittedCount);
    omittedCount = 0;
  }
}
