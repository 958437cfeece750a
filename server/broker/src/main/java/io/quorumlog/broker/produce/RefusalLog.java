package io.quorumlog.broker.produce;

import io.quorumlog.common.LogThrottle;
import io.quorumlog.protocol.ClientIdentity;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.runtime.EventLoop;
import java.util.Objects;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the batches that a broker refuses, at most one each second. */
final class RefusalLog {
  private static final Logger LOG = LoggerFactory.getLogger(RefusalLog.class);

  private final EventLoop loop;
  private final LogThrottle throttle = new LogThrottle();
  private long omittedCount;

  RefusalLog(EventLoop loop) {
    this.loop = loop;
  }

  /** A batch that reaches a former leader is routine, and is only counted. */
  void recordRefusal(RequestContext context, PartitionAppend append) {
    context.countError(append.error);
    if (append.error == Errors.NOT_LEADER_OR_FOLLOWER) {
      return;
    }
    if (!throttle.tryAcquire(loop.getNanos())) {
      omittedCount++;
      return;
    }
    ClientIdentity client = context.getClientIdentity();
    LOG.warn(
        "Refused a batch for {}-{} from client.id={} ({} at {}) with {}: {} ({} refusals since the previous line were not logged)",
        removeControlCharacters(append.topicName),
        append.partitionIndex,
        removeControlCharacters(client.clientId()),
        removeControlCharacters(client.principal()),
        client.host(),
        append.error,
        Objects.requireNonNullElse(append.errorMessage, append.error.message()),
        omittedCount);
    omittedCount = 0;
  }

  /** A client chooses these names, and a line break in one would forge a log line. */
  private static String removeControlCharacters(String name) {
    return name.replaceAll("\\p{Cntrl}", "?");
  }
}
