package io.quorumlog.broker.fetch;

import io.quorumlog.broker.request.BrokerServices;
import io.quorumlog.broker.request.LeaderLookup;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.replication.Replica;
import io.quorumlog.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.Errors;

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

  private record RefusalKey(long connectionOpenNanos, PartitionKey partition) {
    RefusalKey(RequestContext context, PartitionKey partition) {
      this(context.getConnectionOpenNanos(), partition);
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
  private final MetadataView metadata;
  private final int brokerId;
  private final String rack;

  /** Oldest first. */
  private final LinkedHashMap<Key, Redirect> redirects = new LinkedHashMap<>();

  /** The leader epoch in which a consumer with a rack was last sent away, oldest first. */
  private final LinkedHashMap<RefusalKey, Integer> refusedEpochs = new LinkedHashMap<>();

  RackRouting(BrokerServices services) {
    metadata = services.metadata();
    loop = services.loop();
    brokerId = services.settings().get(NodeSettings.NODE_ID);
    rack = services.settings().get(NodeSettings.RACK);
  }

  /** Returns whether this broker serves a consumer in {@code clientRack} as a follower. */
  boolean isLocalRack(String clientRack) {
    return !clientRack.isEmpty() && clientRack.equals(rack);
  }

  /**
   * Returns whether a consumer that this broker cannot serve is redirected to the leader, in place
   * of an error. KafkaJS and librdkafka may keep a selected replica after an error. But KafkaJS
   * refreshes no metadata after a redirect, and then keeps that leader even if it fails. So a
   * consumer first gets the error, unless it is known to follow redirects and is in this rack.
   */
  boolean redirectsToLeader(
      RequestContext context, String clientRack, PartitionKey partition, PartitionState state) {
    return hasRemoteLeader(state)
        && ((isLocalRack(clientRack) && context.getClientBehavior().followsRedirectToLeader())
            || Objects.equals(
                refusedEpochs.get(new RefusalKey(context, partition)), state.leaderEpoch()));
  }

  /** Returns whether {@code state} names another broker as the leader. */
  private boolean hasRemoteLeader(PartitionState state) {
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

  /** Notes the refusals and the redirects to followers among {@code results}, which are sent. */
  void recordResponse(RequestContext context, String clientRack, List<PartitionResult> results) {
    if (clientRack.isEmpty()) {
      return;
    }
    for (PartitionResult result : results) {
      if (result.error() == Errors.NOT_LEADER_OR_FOLLOWER) {
        recordRefusal(context, result.partition().key);
      } else if (result.isRedirectToFollower()) {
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

  private void recordRefusal(RequestContext context, PartitionKey partition) {
    PartitionState state =
        LeaderLookup.findPartition(
            partition.findTopic(metadata.getImage()), partition.partitionIndex());
    if (state != null) {
      refusedEpochs.putLast(new RefusalKey(context, partition), state.leaderEpoch());
      if (refusedEpochs.size() > MAX_ENTRY_COUNT) {
        refusedEpochs.pollFirstEntry();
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
