package io.quorumlog.simulation;

import io.quorumlog.broker.request.RequestSettings;
import io.quorumlog.common.config.Setting;
import io.quorumlog.protocol.ProtocolSettings;
import io.quorumlog.runtime.MemoryBudget.Pool;
import io.quorumlog.storage.StorageSettings;

/**
 * Fails a simulation in which a broker's reference-counted buffers exceed their budgets or leak.
 */
public final class BufferCheck {
  /** A Fetch request may reserve this much if it is the only one, whatever the limit is. */
  private static final int MIN_FETCH_READ_BYTES = 1 << 20;

  private BufferCheck() {}

  /** Runs after every event of {@code broker}, in every simulated cluster. */
  static void checkBudget(ClusterNode broker) {
    long liveBytes = broker.getMachine().getLiveBufferBytes();
    if (liveBytes <= MIN_FETCH_READ_BYTES) {
      return;
    }
    long limitBytes =
        getLimitBytes(broker, Pool.CLIENT_CONNECTIONS, ProtocolSettings.MAX_CLIENT_MEMORY_BYTES)
            + getLimitBytes(broker, Pool.BACKLOG_CACHE, StorageSettings.BACKLOG_CACHE_BYTES)
            + Math.max(
                MIN_FETCH_READ_BYTES,
                getLimitBytes(broker, Pool.FETCH_READS, RequestSettings.MAX_DISK_READ_BYTES));
    if (liveBytes > limitBytes) {
      throw new AssertionError(
          "broker %d has buffers of %d bytes, above its budgets of %d"
              .formatted(broker.getId(), liveBytes, limitBytes));
    }
  }

  /** Requires that no client fetches or leaves a response unread. The caches expire meanwhile. */
  public static void waitUntilReleased(SimulatedCluster cluster) {
    for (ClusterNode broker : cluster.getBrokers()) {
      cluster.waitUntil(
          "broker %d has released all buffers".formatted(broker.getId()),
          () -> broker.getMachine().getLiveBufferBytes() == 0);
    }
  }

  private static long getLimitBytes(ClusterNode broker, Pool pool, Setting<Integer> setting) {
    return broker
        .getMachine()
        .getMemoryBudget()
        .limitBytes(pool, broker.getSettings().get(setting));
  }
}
