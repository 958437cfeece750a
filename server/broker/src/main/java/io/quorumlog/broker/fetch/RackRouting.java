package io.quorumlog.broker.fetch;

import io.quorumlog.broker.request.BrokerServices;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.replication.Replica;
import io.quorumlog.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Decides which consumers a leader redirects to a follower in their rack (KIP-392). A consumer that
 * returns without having read anything there stays on the leader for a backoff period, since it may
 * be unable to reach that follower.
 */
final class RackRouting {
  /** For all connections. A forgotten consumer is redirected again. */
  private static final int MAX_ENTRY_COUNT = 8192;

  private static final long MIN_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MINUTES.toNanos(5);

  private record Key(long connectionOpenNanos, PartitionId partitionId) {
    Key(RequestContext context, SessionPartition partition) {
      this(context.getConnectionOpenNanos(), partition.getPartitionId());
    }
  }

  /** The last redirect of one consumer for one partition. */
  private static final class Redirect {
    long fetchOffset;
    boolean hasReturned;
    long backoffNanos;
    long backoffEndNanos;
  }

  private final EventLoop loop;
  private final int brokerId;
  private final String rack;

  /** Oldest first. */
  private final LinkedHashMap<Key, Redirect> redirects = new LinkedHashMap<>();

  RackRouting(BrokerServices services) {
    loop = services.loop();
    brokerId = services.settings().get(NodeSettings.NODE_ID);
    rack = services.settings().get(NodeSettings.RACK);
  }

  /** Returns whether this broker serves a consumer in {@code clientRack} as a follower. */
  boolean isLocalRack(String clientRack) {
    return !clientRack.isEmpty() && clientRack.equals(rack);
  }

  /**
   * Returns whether a redirect may have sent the consumer here: to a follower, or back to what was
   * then the leader.
   */
  boolean mayHaveBeenRedirected(String clientRack) {
    return !clientRack.isEmpty() && !rack.isEmpty();
  }

  /** Returns whether {@code state} names another broker as the leader. */
  boolean hasRemoteLeader(PartitionState state) {
    return state.leaderId() != PartitionState.NO_LEADER && state.leaderId() != brokerId;
  }

  /**
   * Returns the id of the follower that should serve the consumer, or {@link Replica#NO_BROKER}.
   */
  int selectFollower(
      RequestContext context, String clientRack, SessionPartition partition, Replica leader) {
    if (clientRack.isEmpty()
        || clientRack.equals(rack)
        || partition.fetchOffset < leader.getLog().getStartOffset()
        || partition.fetchOffset > leader.getLog().getHighWatermark()
        || checkBackoff(context, partition)) {
      return Replica.NO_BROKER;
    }
    String listenerName = context.getSession().getListenerName();
    return leader.selectReadableFollower(
        broker -> broker.rack().equals(clientRack) && broker.hasListener(listenerName));
  }

  /** Notes the redirects to followers among {@code results}, which are being sent. */
  void recordResponse(RequestContext context, String clientRack, List<PartitionResult> results) {
    if (clientRack.isEmpty() || clientRack.equals(rack)) {
      return;
    }
    for (PartitionResult result : results) {
      if (result.isRedirectToFollower()) {
        Key key = new Key(context, result.partition());
        Redirect redirect = redirects.computeIfAbsent(key, _ -> new Redirect());
        redirect.fetchOffset = result.partition().fetchOffset;
        redirect.hasReturned = false;
        redirects.putLast(key, redirect);
        if (redirects.size() > MAX_ENTRY_COUNT) {
          redirects.pollFirstEntry();
        }
      }
    }
  }

  /** Returns whether the consumer is in a backoff period, which its return may start. */
  private boolean checkBackoff(RequestContext context, SessionPartition partition) {
    Redirect redirect = redirects.get(new Key(context, partition));
    if (redirect == null) {
      return false;
    }
    if (!redirect.hasReturned) {
      redirect.hasReturned = true;
      redirect.backoffNanos =
          partition.fetchOffset == redirect.fetchOffset
              ? Math.clamp(2 * redirect.backoffNanos, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS)
              : 0;
      redirect.backoffEndNanos = loop.getNanos() + redirect.backoffNanos;
    }
    return loop.getNanos() < redirect.backoffEndNanos;
  }
}
