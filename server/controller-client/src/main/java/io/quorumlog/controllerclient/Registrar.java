package io.quorumlog.controllerclient;

import io.quorumlog.common.BrokerIds;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.FeatureRange;
import io.quorumlog.common.StartupException;
import io.quorumlog.common.config.ClientListener;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.controllerclient.message.ControllerRequest;
import io.quorumlog.controllerclient.message.ControllerResponse;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ListenerStage;
import io.quorumlog.metadata.MetadataFootprint;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.MemoryBudget;
import io.quorumlog.runtime.NodeIdentity;
import io.quorumlog.runtime.NodeRuntime;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Registers this process, and halts the node if the registration is refused or later replaced. A
 * process registers at most once, so two processes with one {@code node.id} cannot keep displacing
 * each other. Confined to the main loop.
 */
final class Registrar {
  private static final Logger LOG = LoggerFactory.getLogger(Registrar.class);

  /** A broker that cannot load the metadata in this time registers without its heap's check. */
  private static final long HEAP_CHECK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final NodeIdentity identity;
  private final IncarnationHistory history;
  private final MetadataView metadata;
  private final ControllerChannel channel;
  private final MetadataBarrier barrier;
  private final UUID incarnationId;
  private final Map<String, Endpoint> clientEndpoints = new TreeMap<>();
  private final Endpoint internalEndpoint;
  private final String rack;
  private final FeatureRange supportedLevels;
  private final long duplicateIdTimeoutNanos;
  private boolean lostSyncedData;
  private int lastLeaderEpoch;
  private long previousBrokerEpoch;
  private int duplicateIdResponseCount;

  /** An image with this end offset must contain the registration. Known once it has committed. */
  private long registeredOffset = Long.MAX_VALUE;

  Registrar(
      NodeRuntime runtime,
      EventLoop loop,
      Settings settings,
      NodeIdentity identity,
      IncarnationHistory history,
      MetadataView metadata,
      ControllerChannel channel,
      MetadataBarrier barrier) {
    this.barrier = barrier;
    this.runtime = runtime;
    this.loop = loop;
    this.identity = identity;
    this.history = history;
    this.metadata = metadata;
    this.channel = channel;
    this.incarnationId = history.getIncarnationId();
    for (ClientListener listener : ClientListener.listAll(settings)) {
      clientEndpoints.put(
          listener.name(), NodeSettings.getAdvertisedEndpoint(settings, listener.name()));
    }
    this.internalEndpoint =
        NodeSettings.getAdvertisedEndpoint(settings, NodeSettings.INTERNAL_LISTENER);
    this.rack = settings.get(NodeSettings.RACK);
    FeatureRange levels = NodeSettings.getSupportedLevels(settings);
    // A controller of an earlier release would put several replicas of a partition on one node.
    this.supportedLevels =
        BrokerIds.isDerived(settings.get(NodeSettings.NODE_ID))
            ? new FeatureRange(
                Math.max(levels.minLevel(), FeatureLevels.SEVERAL_DIRECTORIES), levels.maxLevel())
            : levels;
    this.duplicateIdTimeoutNanos = settings.get(SessionSettings.DUPLICATE_ID_TIMEOUT).toNanos();
    if (settings.get(NodeSettings.VOTERS).containsKey(identity.nodeId())) {
      throw new StartupException(
          "node.id=%d of this broker is the id of a controller in controller.quorum.voters"
              .formatted(identity.nodeId()));
    }
  }

  UUID getIncarnationId() {
    return incarnationId;
  }

  /** Returns this incarnation's registration if the applied image has it. */
  @Nullable BrokerRegistration getRegistration() {
    BrokerRegistration registration = metadata.getImage().getBroker(identity.nodeId());
    return registration != null && registration.incarnationId().equals(incarnationId)
        ? registration
        : null;
  }

  void startRegistration(LocalReplicas localReplicas) {
    lostSyncedData = localReplicas.hasLostSyncedData();
    lastLeaderEpoch = localReplicas.findLastLeaderEpoch();
    metadata.addListener(ListenerStage.CONTROLLER_SESSION, _ -> checkRegistration());
    startFirstRequest();
  }

  /**
   * A registered broker gets replicas, and its heap limits all metadata, even while it is down. The
   * largest default heap needs no check, because it holds many times the design size.
   */
  private void startFirstRequest() {
    BrokerRegistration previous = metadata.getImage().getBroker(identity.nodeId());
    if (metadata.getClusterId() == null) {
      loop.schedule(ControllerChannel.RETRY_DELAY_NANOS, this::startFirstRequest);
    } else if (lastLeaderEpoch >= 0
        || runtime.getMaxHeapBytes() >= MemoryBudget.LARGE.heapBytes()
        || (previous != null && previous.directoryId().equals(identity.directoryId()))) {
      sendRequest();
    } else {
      barrier.waitForCurrentMetadata(HEAP_CHECK_TIMEOUT_NANOS, _ -> registerIfHeapSuffices());
    }
  }

  private void registerIfHeapSuffices() {
    long metadataBytes = MetadataFootprint.estimateImage(metadata.getImage());
    long limitBytes = MemoryBudget.computeStoredStateLimit(runtime.getMaxHeapBytes());
    if (metadataBytes <= limitBytes) {
      sendRequest();
    } else {
      runtime.halt(
          new StartupException(
              "the cluster's metadata needs %d bytes, and the heap of %d bytes allows %d: give node.id=%d more memory"
                  .formatted(
                      metadataBytes, runtime.getMaxHeapBytes(), limitBytes, identity.nodeId())));
    }
  }

  private void sendRequest() {
    if (registeredOffset != Long.MAX_VALUE) {
      // The image has shown the registration, so a refusal of its repetition means a successor.
      return;
    }
    channel.sendRequest(
        new ControllerRequest.Register(
            Objects.requireNonNull(metadata.getClusterId()),
            identity.nodeId(),
            previousBrokerEpoch,
            incarnationId,
            identity.directoryId(),
            clientEndpoints,
            internalEndpoint,
            rack,
            history.getRecoveredWalPosition(),
            lastLeaderEpoch,
            history.getPredecessors(),
            lostSyncedData,
            supportedLevels,
            history.getFingerprint()),
        this::handleResponse);
  }

  private void handleResponse(ControllerResponse.Envelope envelope) {
    switch (envelope.response()) {
      case ControllerResponse.Completed _ -> {
        registeredOffset = Math.min(registeredOffset, envelope.commitOffset());
        checkRegistration();
      }
      case ControllerResponse.StaleRegistration(long currentBrokerEpoch) -> {
        previousBrokerEpoch = currentBrokerEpoch;
        sendRequest();
      }
      case ControllerResponse.BrokerIdInUse(Endpoint holder) -> handleDuplicateId(holder);
      case ControllerResponse.Rejected(String reason) ->
          runtime.halt(
              new StartupException(
                  "the controller rejected the registration of node.id=%d: %s"
                      .formatted(identity.nodeId(), reason)));
      default ->
          throw new MalformedMessageException(
              "unexpected response to a registration: " + envelope.response());
    }
  }

  private void handleDuplicateId(Endpoint holder) {
    if (duplicateIdResponseCount++ == 0) {
      LOG.info(
          "Waiting until the process at {} that holds node.id={} is fenced",
          holder,
          identity.nodeId());
    }
    if (duplicateIdResponseCount * ControllerChannel.RETRY_DELAY_NANOS < duplicateIdTimeoutNanos) {
      loop.schedule(ControllerChannel.RETRY_DELAY_NANOS, this::sendRequest);
    } else {
      runtime.halt(
          new StartupException(
              "node.id=%d is in use by a live broker at %s".formatted(identity.nodeId(), holder)));
    }
  }

  private void checkRegistration() {
    long endOffset = metadata.getImage().getEndOffset();
    if (getRegistration() != null) {
      registeredOffset = Math.min(registeredOffset, endOffset);
      history.handleRegistration();
    } else if (endOffset >= registeredOffset) {
      runtime.halt(new StartupException(describeLostRegistration()));
    }
  }

  private String describeLostRegistration() {
    BrokerRegistration holder = metadata.getImage().getBroker(identity.nodeId());
    if (holder == null) {
      return "the registration of node.id=%d was removed".formatted(identity.nodeId());
    }
    if (history.getPredecessors().stream()
        .anyMatch(predecessor -> predecessor.incarnationId().equals(holder.incarnationId()))) {
      // An ended process cannot have registered later, so the local log is not a prefix of the
      // quorum's.
      return "node.id=%d was registered before metadata offset %d, but its own log has other entries there: the controllers have lost committed metadata. See docs/emergencies.md before changing its data"
          .formatted(identity.nodeId(), registeredOffset);
    }
    return "the registration of node.id=%d was replaced by the process at %s"
        .formatted(identity.nodeId(), holder.internalEndpoint());
  }
}
