package io.quorumlog.coordinator.log;

import io.quorumlog.common.config.Setting;
import java.time.Duration;
import java.util.List;

/**
 * The configured limits of an offsets log.
 *
 * @param checkpointIntervalBytes the least growth of the log between two checkpoints
 * @param salvagedLogs the logs that an operator allows {@link OffsetsLogSalvage} to replace
 */
public record LogLimits(
    Duration writeTimeout, int checkpointIntervalBytes, List<LogStart> salvagedLogs) {
  /** Identifies one damaged log, so that the permission does not cover a later loss. */
  public record LogStart(int partitionIndex, long startOffset) {
    /** Parses {@code PARTITION:START_OFFSET}. */
    public static LogStart parseLogStart(String text) {
      String[] fields = text.split(":", -1);
      if (fields.length != 2) {
        throw new IllegalArgumentException("expected PARTITION:START_OFFSET");
      }
      return new LogStart(
          (int) Setting.parseBoundedLong(fields[0], 0, Integer.MAX_VALUE),
          Setting.parseBoundedLong(fields[1], 1, Long.MAX_VALUE));
    }
  }
}
