package io.quorumlog.replication;

/** Compares how fast a backlog is sent with how fast its partition grows. */
final class CatchUpRate {
  private long sampleNanos = LivenessClock.NEVER;
  private long sampledSentOffset;
  private long sampledEndOffset;

  void clearSample() {
    sampleNanos = LivenessClock.NEVER;
  }

  /** Returns true, at most once per stall timeout, if less than twice the growth was sent. */
  boolean isTooSlow(ReplicationContext context, long sentOffset, long endOffset) {
    boolean hasSample = sampleNanos != LivenessClock.NEVER;
    if (hasSample && !context.clock.hasElapsed(sampleNanos, context.config.stallTimeoutNanos())) {
      return false;
    }
    boolean tooSlow =
        hasSample && sentOffset - sampledSentOffset < 2 * (endOffset - sampledEndOffset);
    sampleNanos = context.clock.getNanos();
    sampledSentOffset = sentOffset;
    sampledEndOffset = endOffset;
    return tooSlow;
  }
}
