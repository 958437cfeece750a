package io.quorumlog.replication;

import io.quorumlog.common.config.Settings;

/** The parsed {@link ReplicationSettings}, and the intervals that derive from the stall timeout. */
public record ReplicationConfig(
    long stallTimeoutNanos,
    long maxLagNanos,
    long maxTickNanos,
    int busyAppendsPerSecond,
    int windowBytes,
    int chunkBytes,
    int maxWaitingAppends,
    int slicePartitionCount) {
  public static ReplicationConfig parseSettings(Settings settings) {
    return new ReplicationConfig(
        settings.get(ReplicationSettings.STALL_TIMEOUT).toNanos(),
        settings.get(ReplicationSettings.MAX_LAG_TIME).toNanos(),
        settings.get(ReplicationSettings.MAX_TICK_INTERVAL).toNanos(),
        settings.get(ReplicationSettings.BUSY_APPEND_RATE),
        settings.get(ReplicationSettings.WINDOW_BYTES),
        settings.get(ReplicationSettings.CHUNK_BYTES),
        settings.get(ReplicationSettings.MAX_WAITING_APPENDS),
        settings.get(ReplicationSettings.SLICE_PARTITION_COUNT));
  }

  /** Returns the period of the monitor. */
  public long getMonitorIntervalNanos() {
    return stallTimeoutNanos / 7;
  }

  /** Returns how long a link may carry no frame before an empty one is sent. */
  public long getKeepAliveIntervalNanos() {
    return 2 * getMonitorIntervalNanos();
  }

  /**
   * Returns the same for a link on which nothing has waited for a setup timeout. It is below the
   * controllers' session timeout, so that an idle peer can contradict a fencing.
   */
  public long getIdleKeepAliveIntervalNanos() {
    return 2 * getKeepAliveIntervalNanos();
  }

  /**
   * Returns the timeout for a step that also depends on a peer's metadata or on a new connection.
   */
  public long getSetupTimeoutNanos() {
    return 3 * stallTimeoutNanos;
  }
}
