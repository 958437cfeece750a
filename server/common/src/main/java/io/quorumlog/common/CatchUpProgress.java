package io.quorumlog.common;

import java.time.Duration;
import java.util.Locale;

/**
 * How much a broker has yet to copy from the leaders of its lagging and added replicas.
 *
 * @param bytesPerSecond the rate at which it has received backlogs in the last few seconds
 */
public record CatchUpProgress(long remainingBytes, long bytesPerSecond) {
  public static final CatchUpProgress NONE = new CatchUpProgress(0, 0);

  /** Returns the time left at the current rate, or 0 while that rate is unknown. */
  public long estimateRemainingSeconds() {
    return bytesPerSecond <= 0 ? 0 : Math.ceilDiv(remainingBytes, bytesPerSecond);
  }

  /** Returns a clause that continues a status line, or nothing if there is no backlog. */
  public String formatClause() {
    if (remainingBytes <= 0 || bytesPerSecond <= 0) {
      return "";
    }
    Duration timeLeft = Duration.ofSeconds(estimateRemainingSeconds());
    return String.format(
        Locale.ROOT,
        ", with %,.0f MB left at %.1f MB/s (%d:%02d:%02d)",
        remainingBytes / 1e6,
        bytesPerSecond / 1e6,
        timeLeft.toHours(),
        timeLeft.toMinutesPart(),
        timeLeft.toSecondsPart());
  }
}
