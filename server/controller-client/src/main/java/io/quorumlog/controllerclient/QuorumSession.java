package io.quorumlog.controllerclient;

import io.quorumlog.common.NodeEvent;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controllerclient.LocalReplicas.ReplicaPosition;
import io.quorumlog.controllerclient.message.ControllerRequest;
import io.quorumlog.controllerclient.message.ControllerResponse;
import io.quorumlog.controllerclient.message.ProbeRequest;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ListenerStage;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.raft.Observer;
import io.quorumlog.raft.VoterChange;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeIdentity;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.Service;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link ControllerSession} of a broker process. Confined to the main loop. */
public final class QuorumSession implements ControllerSession {
  private static final Logger LOG = LoggerFactory.getLogger(QuorumSession.class);

  /** Above this many pending requests, a request with a timeout fails at once. */
  private static final int MAX_PENDING_REQUEST_COUNT = 4096;

  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final EventLoop heartbeatLoop;
  private final Settings settings;
  private final int brokerId;
  private final MetadataView metadata;
  private final Observer observer;
  private final ControllerChannel channel;
  private final IsrProposalSender isrProposals;
  private final Registrar registrar;
  private final MetadataBarrier barrier;
  private final IdleDiskProbe diskProbe;
  private final long responseTimeoutNanos;
  private final long shutdownTimeoutNanos;
  private final SortedSet<Long> pendingAdminSequences = new TreeSet<>();
  private BrokerRegistration.@Nullable State reportedState;
  private long registrationNanos;
  private long lossAppliedNanos;
  private Runnable heartbeatTrigger = () -> {};
  private Consumer<List<Integer>> silenceListener = _ -> {};
  private boolean quorumReachable;
  private List<Long> clockOriginsMillis = List.of();
  private int clockMajorityCount = 1;

  private boolean stopping;
  private long nextAdminSequence;

  public QuorumSession(
      NodeRuntime runtime,
      EventLoop loop,
      Settings settings,
      NodeIdentity identity,
      IncarnationHistory history,
      MetadataView metadata,
      Observer observer) {
    this.runtime = runtime;
    this.loop = loop;
    this.heartbeatLoop = runtime.createEventLoop("heartbeat");
    this.settings = settings;
    this.brokerId = identity.nodeId();
    this.metadata = metadata;
    this.observer = observer;
    this.channel = new ControllerChannel(runtime, loop, settings, observer);
    this.isrProposals = new IsrProposalSender(channel, metadata);
    this.barrier = new MetadataBarrier(loop, metadata, channel);
    this.registrar =
        new Registrar(runtime, loop, settings, identity, history, metadata, channel, barrier);
    this.diskProbe =
        new IdleDiskProbe(observer, settings.get(SessionSettings.STALL_TIMEOUT).toNanos());
    this.responseTimeoutNanos = settings.get(SessionSettings.RESPONSE_TIMEOUT).toNanos();
    this.shutdownTimeoutNanos = settings.get(SessionSettings.SHUTDOWN_TIMEOUT).toNanos();
  }

  @Override
  public void start(LocalReplicas localReplicas) {
    HeartbeatSampler sampler =
        new HeartbeatSampler(
            loop,
            heartbeatLoop,
            settings,
            localReplicas,
            delays -> takeSample(localReplicas, delays),
            this::applyView,
            brokerIds -> silenceListener.accept(brokerIds));
    heartbeatTrigger = sampler::sendHeartbeat;
    observer.watchControllers(sampler::setControllers);
    metadata.addListener(
        ListenerStage.CONTROLLER_SESSION,
        delta -> {
          if (delta.deactivatesBroker()) {
            lossAppliedNanos = loop.getNanos();
          }
          logFencings(delta);
          if (recordStateChange()) {
            heartbeatTrigger.run();
          }
        });
    registrar.startRegistration(localReplicas);
    UUID incarnationId = registrar.getIncarnationId();
    ProbeHandler.ReplicaDescriber describer =
        (request, callback) -> describeReplicas(localReplicas, request, callback);
    heartbeatLoop.execute(
        () ->
            heartbeatLoop
                .getNetwork()
                .serve(
                    Service.BROKER_PROBE,
                    connection -> new ProbeHandler(connection, incarnationId, describer)));
    loop.execute(sampler::runInterval);
  }

  @Override
  public long getBrokerEpoch() {
    BrokerRegistration registration = registrar.getRegistration();
    return registration == null ? UNREGISTERED : registration.brokerEpoch();
  }

  @Override
  public LongStream estimateControllerClocks() {
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(loop.getNanos());
    return clockOriginsMillis.stream().mapToLong(originMillis -> originMillis + elapsedMillis);
  }

  @Override
  public int getClockMajorityCount() {
    return clockMajorityCount;
  }

  @Override
  public int getNextHopId(int controllerId) {
    return channel.getNextHopId(controllerId);
  }

  @Override
  public long getRecoveredMetadataOffset() {
    return observer.getRecoveredEndOffset();
  }

  @Override
  public boolean isQuorumReachable() {
    return quorumReachable;
  }

  @Override
  public void setSilenceListener(Consumer<List<Integer>> listener) {
    silenceListener = listener;
  }

  @Override
  public void reportPeerLoss() {
    heartbeatTrigger.run();
  }

  @Override
  public void proposeIsrChanges(
      List<IsrProposal> proposals, Consumer<List<IsrProposal.Outcome>> callback) {
    isrProposals.sendProposals(
        new ControllerRequest.ChangeIsrs(brokerId, getBrokerEpoch(), List.copyOf(proposals)),
        callback);
  }

  @Override
  public void prioritizeFetch() {
    observer.prioritizeFetch();
  }

  @Override
  public void sendAdminRequest(
      byte[] request, long timeoutNanos, Consumer<byte @Nullable []> callback) {
    long sequence = nextAdminSequence++;
    pendingAdminSequences.add(sequence);
    sendAndSyncRequest(
        new ControllerRequest.Administer(
            brokerId, getBrokerEpoch(), sequence, pendingAdminSequences.first(), request),
        timeoutNanos,
        response -> {
          pendingAdminSequences.remove(sequence);
          callback.accept(
              response instanceof ControllerResponse.AdminResult result ? result.response() : null);
        });
  }

  @Override
  public void changeVoters(
      VoterChange change, long timeoutNanos, Consumer<VoterChange.@Nullable Result> callback) {
    sendAndSyncRequest(
        new ControllerRequest.ChangeVoters(change),
        timeoutNanos,
        response ->
            callback.accept(
                response instanceof ControllerResponse.VoterChangeResult(var result)
                    ? result
                    : null));
  }

  @Override
  public void raiseFeatureLevel(
      int level, boolean validateOnly, long timeoutNanos, Consumer<ControllerResponse> callback) {
    sendAndSyncRequest(
        new ControllerRequest.RaiseFeatureLevel(level, validateOnly), timeoutNanos, callback);
  }

  @Override
  public void describeQuorum(long timeoutNanos, Consumer<@Nullable QuorumStatus> callback) {
    sendAndApplyRequest(
        new ControllerRequest.ReadQuorumStatus(),
        timeoutNanos,
        response ->
            callback.accept(
                response instanceof ControllerResponse.QuorumResult result
                    ? result.status()
                    : null));
  }

  @Override
  public void waitForCurrentMetadata(long timeoutNanos, Consumer<Boolean> callback) {
    if (quorumReachable) {
      barrier.waitForCurrentMetadata(timeoutNanos, callback);
    } else {
      callback.accept(false);
    }
  }

  @Override
  public void requestControlledShutdown(Runnable onComplete) {
    stopping = true;
    long brokerEpoch = getBrokerEpoch();
    if (brokerEpoch == UNREGISTERED) {
      loop.execute(onComplete);
      return;
    }
    sendAndApplyRequest(
        new ControllerRequest.ShutDown(brokerId, brokerEpoch),
        shutdownTimeoutNanos,
        response -> {
          if (!(response instanceof ControllerResponse.Completed)) {
            LOG.warn(
                "No controller completed the controlled shutdown within {} ms",
                TimeUnit.NANOSECONDS.toMillis(shutdownTimeoutNanos));
          }
          onComplete.run();
        });
  }

  /**
   * Like {@link #sendAndApplyRequest}, but also syncs the effects, so that {@code recover-metadata}
   * finds every acknowledged change.
   */
  private void sendAndSyncRequest(
      ControllerRequest request, long timeoutNanos, Consumer<ControllerResponse> callback) {
    sendAndApplyRequest(
        request,
        timeoutNanos,
        response -> {
          if (response instanceof ControllerResponse.Unavailable) {
            callback.accept(response);
          } else {
            observer.waitForSync(() -> callback.accept(response));
          }
        });
  }

  /**
   * Calls back once the local image includes the effects of {@code request}, or with {@link
   * ControllerResponse.Unavailable} after {@code timeoutNanos}.
   */
  private void sendAndApplyRequest(
      ControllerRequest request, long timeoutNanos, Consumer<ControllerResponse> callback) {
    if (channel.getPendingRequestCount() >= MAX_PENDING_REQUEST_COUNT) {
      runtime.countEvent("session.request_queue_full");
      loop.execute(() -> callback.accept(new ControllerResponse.Unavailable()));
      return;
    }
    long startNanos = loop.getNanos();
    channel.sendRequest(
        request,
        timeoutNanos,
        () -> callback.accept(new ControllerResponse.Unavailable()),
        envelope ->
            metadata.waitForOffset(
                envelope.commitOffset(),
                Math.max(0, timeoutNanos - (loop.getNanos() - startNanos)),
                applied ->
                    callback.accept(
                        applied ? envelope.response() : new ControllerResponse.Unavailable())));
  }

  private void logFencings(MetadataDelta delta) {
    if (reportedState == null) {
      return;
    }
    for (int changedId : delta.changedBrokerIds()) {
      BrokerRegistration previous = delta.previousImage().getBroker(changedId);
      BrokerRegistration current = delta.image().getBroker(changedId);
      if (previous != null
          && current != null
          && previous.state() != current.state()
          && current.state() == BrokerRegistration.State.FENCED) {
        // One line per entry, however many brokers it fences.
        LOG.info(
            NodeEvent.FENCING_APPLIED.getMarker(),
            "Applied the fencing of broker {} at metadata offset {}",
            changedId,
            delta.image().getEndOffset());
        return;
      }
    }
  }

  /** Returns whether the state of this incarnation's registration differs from the last call. */
  private boolean recordStateChange() {
    BrokerRegistration registration = registrar.getRegistration();
    if (registration == null || registration.state() == reportedState) {
      return false;
    }
    if (reportedState == null) {
      observer.markCaughtUp();
      registrationNanos = loop.getNanos();
    }
    reportedState = registration.state();
    LOG.info(
        reportedState == BrokerRegistration.State.FENCED
            ? NodeEvent.OWN_FENCING_APPLIED.getMarker()
            : null,
        "Broker {} is {} with brokerEpoch={}",
        brokerId,
        reportedState,
        registration.brokerEpoch());
    return true;
  }

  private HeartbeatSample takeSample(LocalReplicas localReplicas, HeartbeatSample.Delays delays) {
    long nowNanos = loop.getNanos();
    return new HeartbeatSample(
        nowNanos,
        brokerId,
        registrar.getIncarnationId(),
        metadata.getImage().getEndOffset(),
        lossAppliedNanos,
        localReplicas.getSyncedWalPosition(),
        reportedState == BrokerRegistration.State.FENCED && !stopping,
        reportedState == null ? 0 : nowNanos - registrationNanos,
        Math.max(localReplicas.getSyncStallNanos(), observer.getStallNanos()),
        observer.getWriteAgeNanos(),
        diskProbe.measureStallNanos(nowNanos, localReplicas.getSyncedWalPosition()),
        localReplicas.isDiskNearlyFull(),
        delays,
        localReplicas.listPeerObservations(),
        observer.getVoterIds(),
        runtime.getMaxHeapBytes());
  }

  private void applyView(QuorumView view) {
    quorumReachable = view.isQuorumReachable();
    if (!view.clockOriginsMillis().isEmpty()) {
      clockOriginsMillis = view.clockOriginsMillis();
      clockMajorityCount = view.majorityCount();
    }
    channel.setControllers(view.route(), view.connectedHops());
    channel.recordBacklog(view.backlogNanos());
    view.commitOffsets().forEach(observer::handleCommitHint);
  }

  /** Called, and calls back, on the heartbeat loop. */
  private void describeReplicas(
      LocalReplicas localReplicas, ProbeRequest request, Consumer<List<ReplicaPosition>> callback) {
    loop.execute(
        () ->
            metadata.waitForOffset(
                request.metadataOffset(),
                responseTimeoutNanos,
                applied -> {
                  List<ReplicaPosition> positions =
                      applied && getBrokerEpoch() != UNREGISTERED
                          ? request.partitionIds().stream()
                              .map(localReplicas::describeReplica)
                              .toList()
                          : List.of();
                  // Otherwise a replica could be elected for records that a power loss removes.
                  localReplicas.waitForSync(
                      () -> {
                        long walPosition = localReplicas.getSyncedWalPosition();
                        List<ReplicaPosition> syncedPositions =
                            positions.stream()
                                .map(position -> position.withWalPosition(walPosition))
                                .toList();
                        heartbeatLoop.execute(() -> callback.accept(syncedPositions));
                      });
                }));
  }
}
