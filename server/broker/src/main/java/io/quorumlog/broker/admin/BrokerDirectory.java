package io.quorumlog.broker.admin;

import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.protocol.KafkaUuids;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.replication.Replicas;
import io.quorumlog.runtime.NodeRuntime;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Keeps a {@link ClusterDescription} of the local image for each listener. */
final class BrokerDirectory {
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
        delta -> {
          if (!delta.changedBrokerIds().isEmpty()) {
            descriptionsByListener.clear();
          }
        });
  }

  /**
   * Returns the description, or closes the connection of {@code context} and returns null. An
   * isolated broker would keep naming itself as a leader, and a client that trusts it would never
   * find the real one; a closed connection sends the client to another broker.
   */
  @Nullable ClusterDescription describeClusterOrDisconnect(RequestContext context) {
    ClusterDescription description =
        descriptionsByListener.computeIfAbsent(
            context.getSession().getListenerName(), this::buildDescription);
    if (description == null || replicas.isIsolated()) {
      runtime.countEvent("admin.metadata_refused");
      context.closeConnection(
          description == null
              ? "this broker knows no live broker yet"
              : "this broker is isolated, so its metadata may be stale");
      return null;
    }
    return description;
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
