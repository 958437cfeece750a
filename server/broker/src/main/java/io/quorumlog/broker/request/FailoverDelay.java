package io.quorumlog.broker.request;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.function.IntSupplier;

/**
 * Gives writes priority while many leaders change. Consumers send most of a broker's requests, and
 * each needs about 20 more to follow the change. These would compete with the role changes and with
 * the producers' retries, so consumers wait for a moment: first for the new leaders, and a little
 * longer for records. See journal/broker-failover.md.
 */
public final class FailoverDelay {
  /** Fewer leader changes in one metadata entry cause too little work to matter. */
  private static final int MIN_LEADER_CHANGE_COUNT = 32;

  /** So do fewer client connections. */
  private static final int MIN_CONNECTION_COUNT = 64;

  /** Up to this cluster size, most clients of a broker are also clients of any other. */
  private static final int SMALL_CLUSTER_BROKER_COUNT = 32;

  private final EventLoop loop;
  private final int brokerId;
  private final long delayNanos;
  private final IntSupplier connectionCount;
  private final Gate metadataGate = new Gate();
  private final Gate fetchGate = new Gate();

  /** Keeps a series of changes from delaying consumers for more than half of the time. */
  private long earliestStartNanos = Long.MIN_VALUE;

  public FailoverDelay(
      EventLoop loop, Settings settings, MetadataView metadata, IntSupplier connectionCount) {
    this.loop = loop;
    this.connectionCount = connectionCount;
    brokerId = settings.get(NodeSettings.NODE_ID);
    delayNanos = settings.get(RequestSettings.FETCH_FAILOVER_DELAY).toNanos();
    metadata.addListener(this::handleDelta);
  }

  /** Runs {@code responder}, which answers a consumer's Metadata request, after any delay. */
  public void delayMetadata(Runnable responder) {
    metadataGate.runWhenOpen(responder);
  }

  public boolean isDelayingFetches() {
    return fetchGate.closed;
  }

  /** Runs {@code responder}, which answers a Fetch request, after any delay. */
  public void delayFetch(Runnable responder) {
    fetchGate.runWhenOpen(responder);
  }

  private void handleDelta(MetadataDelta delta) {
    if (delayNanos > 0
        && loop.getNanos() >= earliestStartNanos
        && connectionCount.getAsInt() >= MIN_CONNECTION_COUNT
        && (affectsMostClients(delta) || changesManyLocalLeaders(delta))) {
      earliestStartNanos = loop.getNanos() + 2 * delayNanos;
      metadataGate.closeFor(delayNanos * 4 / 5);
      fetchGate.closeFor(delayNanos);
    }
  }

  private static boolean affectsMostClients(MetadataDelta delta) {
    ClusterImage image = delta.image();
    return delta.deactivatesBroker()
        && image.getBrokers().size() <= SMALL_CLUSTER_BROKER_COUNT
        && image.getPartitionCount() >= MIN_LEADER_CHANGE_COUNT * image.getBrokers().size();
  }

  private boolean changesManyLocalLeaders(MetadataDelta delta) {
    int changeCount = 0;
    for (PartitionId partitionId : delta.changedPartitions()) {
      PartitionState previous = delta.previousImage().getPartition(partitionId);
      if (previous != null && previous.getReplicaBit(brokerId) != 0) {
        PartitionState current = delta.image().getPartition(partitionId);
        if (current != null
            && current.leaderId() != previous.leaderId()
            && ++changeCount == MIN_LEADER_CHANGE_COUNT) {
          return true;
        }
      }
    }
    return false;
  }

  /** Queues actions while it is closed. */
  private final class Gate {
    /** Bounded by the requests that arrive during one delay. */
    private final ArrayDeque<Runnable> waitingActions = new ArrayDeque<>();

    private boolean closed;

    void runWhenOpen(Runnable action) {
      if (closed) {
        waitingActions.add(action);
      } else {
        action.run();
      }
    }

    void closeFor(long durationNanos) {
      closed = true;
      loop.schedule(durationNanos, this::open);
    }

    private void open() {
      closed = false;
      while (!waitingActions.isEmpty()) {
        waitingActions.remove().run();
      }
    }
  }
}
