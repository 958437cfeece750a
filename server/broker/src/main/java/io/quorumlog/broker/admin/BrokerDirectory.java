package io.quorumlog.broker.admin;

import io.quorumlog.broker.request.LeaderLookup;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ListenerStage;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.KafkaUuids;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.replication.Replicas;
import io.quorumlog.runtime.NodeRuntime;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Keeps a {@link ClusterDescription} of the local image for each listener. */
final class BrokerDirectory {
  /** Twice the time for which a default consumer's Fetch waits. */
  private static final long MAX_DATA_IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final NodeRuntime runtime;
  private final int brokerId;
  private final MetadataView view;
  private final Replicas replicas;
  private final Map<String, ClusterDescription> descriptionsByListener = new HashMap<>();
  private IntSet liveBrokerIds = IntSet.of();

  BrokerDirectory(NodeRuntime runtime, int brokerId, MetadataView view, Replicas replicas) {
    this.runtime = runtime;
    this.brokerId = brokerId;
    this.view = view;
    this.replicas = replicas;
    view.addListener(
        ListenerStage.BROKER_DIRECTORY,
        delta -> {
          if (!delta.changedBrokerIds().isEmpty()) {
            descriptionsByListener.clear();
          }
        });
  }

  /**
   * Returns the partitions of {@code topics}, by topic id, whose leaders a Metadata response must
   * not name, and closes the connection after that response if there are any. A client keeps asking
   * a broker that it is connected to and reconnects to a leader that it knows, so it takes both to
   * make it ask elsewhere. The first request of a connection gets the leaders unless this broker is
   * one of them, so that a new client can read committed records during a controller outage.
   *
   * <p>A new or busy connection stays open if this broker can still serve one of the partitions.
   * Its client would only reconnect, and kcat exits when it has no connection left.
   */
  Map<UUID, IntSet> selectWithheldLeaders(RequestContext context, Collection<TopicImage> topics) {
    Map<UUID, IntSet> unconfirmed =
        LeaderLookup.findWithheldPartitions(replicas, context.getClientBehavior());
    if (unconfirmed.isEmpty()
        || topics.stream()
            .noneMatch(topic -> withholdsLeader(context, topic, unconfirmed.get(topic.getId())))) {
      return Map.of();
    }
    runtime.countEvent("admin.leaders_withheld");
    if (context.getDataIdleNanos() > MAX_DATA_IDLE_NANOS
        || replicas.isIsolated()
        || topics.stream()
            .noneMatch(
                topic ->
                    hasConfirmedReplica(
                        topic, unconfirmed.getOrDefault(topic.getId(), IntSet.of())))) {
      context.closeAfterResponse("no controller quorum confirms the leaders that it asked for");
    }
    // kafka-go keeps a response for 6 s, and fails each write to a partition without a leader.
    return context.getClientBehavior().toleratesWithheldLeader()
        ? unconfirmed
        : replicas.findReplaceablePartitionsOnThisSide();
  }

  private boolean hasConfirmedReplica(TopicImage topic, IntSet unconfirmedIndexes) {
    return IntStream.range(0, topic.getPartitionCount())
        .anyMatch(
            index -> topic.hasReplica(index, brokerId) && !unconfirmedIndexes.contains(index));
  }

  private boolean withholdsLeader(
      RequestContext context, TopicImage topic, @Nullable IntSet unconfirmedIndexes) {
    return unconfirmedIndexes != null
        && (!context.isFirstRequest()
            || unconfirmedIndexes
                .intStream()
                .anyMatch(
                    index ->
                        index < topic.getPartitionCount() && topic.getLeaderId(index) == brokerId));
  }

  /**
   * Returns the description, or closes the connection of {@code context} and returns null. The
   * answers of an isolated broker may be stale; a closed connection sends the client to another
   * one.
   */
  @Nullable ClusterDescription describeClusterOrDisconnect(RequestContext context) {
    if (replicas.isIsolated()) {
      refuseRequest(context, "this broker is isolated, so its metadata may be stale");
      return null;
    }
    return describeLocalImageOrDisconnect(context);
  }

  /** Like {@link #describeClusterOrDisconnect}, but also answers on an isolated broker. */
  @Nullable ClusterDescription describeLocalImageOrDisconnect(RequestContext context) {
    ClusterDescription description =
        descriptionsByListener.computeIfAbsent(
            context.getSession().getListenerName(), this::buildDescription);
    if (description == null) {
      refuseRequest(context, "this broker knows no live broker yet");
    }
    return description;
  }

  private void refuseRequest(RequestContext context, String reason) {
    runtime.countEvent("admin.metadata_refused");
    context.closeConnection(reason);
  }

  private @Nullable ClusterDescription buildDescription(String listenerName) {
    UUID clusterId = view.getClusterId();
    List<BrokerRegistration> liveBrokers =
        view.getImage().getBrokers().stream()
            .filter(
                broker ->
                    broker.state() != BrokerRegistration.State.FENCED
                        && broker.hasListener(listenerName))
            .toList();
    if (clusterId == null || liveBrokers.isEmpty()) {
      return null;
    }
    IntSet currentIds =
        IntOpenHashSet.toSet(liveBrokers.stream().mapToInt(BrokerRegistration::brokerId));
    // An unchanged set stays the same object, which makes the validation of cached topics O(1).
    if (!currentIds.equals(liveBrokerIds)) {
      liveBrokerIds = currentIds;
    }
    // This broker if it is active, because the client has just reached it.
    BrokerRegistration forwarder =
        Collections.max(
            liveBrokers,
            Comparator.comparing(
                    (BrokerRegistration broker) ->
                        broker.state() == BrokerRegistration.State.ACTIVE)
                .thenComparing(broker -> broker.brokerId() == brokerId));
    return new ClusterDescription(
        listenerName,
        KafkaUuids.convertToKafka(clusterId).toString(),
        forwarder.brokerId(),
        liveBrokers,
        liveBrokerIds);
  }
}
