package io.quorumlog.controllerclient;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controllerclient.message.ControllerStatus;
import io.quorumlog.controllerclient.message.LivenessMessage;
import io.quorumlog.controllerclient.message.LivenessMessage.Heartbeat;
import io.quorumlog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Sends heartbeats to every controller and learns from the answers which one is active.
 *
 * <p>Confined to the heartbeat loop, so a busy main loop does not look like a dead process. Each
 * heartbeat repeats the latest sample of the main loop, and says when that sample is overdue.
 */
final class HeartbeatSender {
  /** The quorum counts as reachable for this many heartbeat intervals after an answer. */
  private static final int REACHABLE_INTERVAL_COUNT = 10;

  /**
   * While most controllers are connected, a closed link waits this many intervals. A refused
   * connection costs as much CPU as dozens of heartbeats, on every broker at once.
   */
  private static final int RECONNECT_INTERVAL_COUNT = 4;

  /** The main loop's side. Every method is called on the main loop. */
  interface Source {
    Heartbeat sampleHeartbeat();

    /** Reports what the controllers' latest answers say. */
    void handleQuorumView(QuorumView view);

    /** Reports the current verdict of the {@link StarvationDetector}. */
    void setStarved(boolean isStarved);
  }

  /** The controllers' latest answers. {@code commitOffsets} is keyed by controller id. */
  record QuorumView(
      @Nullable ActiveController activeController,
      List<Endpoint> answeringEndpoints,
      boolean reachable,
      long timeoutExtensionNanos,
      Map<Integer, Long> commitOffsets) {}

  private final EventLoop loop;
  private final EventLoop mainLoop;
  private final Source source;
  private final long intervalNanos;
  private final long stallTimeoutNanos;
  private final long responseTimeoutNanos;
  private final List<HeartbeatLink> links = new ArrayList<>();
  private final StarvationDetector starvation;
  private Heartbeat latestSample;
  private QuorumView publishedView = new QuorumView(null, List.of(), false, 0, Map.of());
  private boolean samplePending;

  /**
   * Written by the main loop and taken at the next interval, which saves a wake-up of this loop.
   */
  private final AtomicReference<@Nullable Heartbeat> completedSample = new AtomicReference<>();

  /** Counted in intervals, so that a pause of the whole process is not blamed on the main loop. */
  private long overdueIntervalCount;

  HeartbeatSender(
      EventLoop loop, EventLoop mainLoop, Settings settings, Source source, Heartbeat firstSample) {
    this.loop = loop;
    this.mainLoop = mainLoop;
    this.source = source;
    this.latestSample = firstSample;
    this.intervalNanos = settings.get(SessionSettings.HEARTBEAT_INTERVAL).toNanos();
    this.stallTimeoutNanos = settings.get(SessionSettings.STALL_TIMEOUT).toNanos();
    this.responseTimeoutNanos = settings.get(SessionSettings.RESPONSE_TIMEOUT).toNanos();
    this.starvation = new StarvationDetector(intervalNanos, loop.getNanos());
  }

  /** Replaces the controllers that receive heartbeats. */
  void setControllers(SortedMap<Integer, Endpoint> controllers) {
    links.removeIf(link -> link.closeUnlessListed(controllers));
    controllers.forEach(
        (controllerId, endpoint) -> {
          if (links.stream().noneMatch(link -> link.getControllerId() == controllerId)) {
            links.add(
                new HeartbeatLink(
                    loop,
                    controllerId,
                    endpoint,
                    responseTimeoutNanos,
                    _ -> publishLeaderChange()));
          }
        });
    publishLeaderChange();
  }

  /** Sends one round of heartbeats and schedules the next. */
  void runInterval() {
    loop.scheduleAligned(intervalNanos, this::runInterval);
    starvation.recordTick(loop.getNanos());
    Heartbeat sample = completedSample.getAndSet(null);
    if (sample != null) {
      acceptSample(sample);
      samplePending = false;
      overdueIntervalCount = 0;
    }
    if (samplePending) {
      overdueIntervalCount++;
    } else {
      requestSample();
    }
    sendHeartbeats();
  }

  /** Sends {@code sample} ahead of the next interval. */
  void sendSample(Heartbeat sample) {
    acceptSample(sample);
    sendHeartbeats();
  }

  /** The two kinds of sample travel separately, and an earlier one must not replace a later one. */
  private void acceptSample(Heartbeat sample) {
    if (sample.appliedOffset() >= latestSample.appliedOffset()) {
      latestSample = sample;
    }
  }

  private void requestSample() {
    samplePending = true;
    QuorumView view = computeView();
    publishedView = view;
    // While several brokers are late, fencing one would only add to the load of the others.
    if (latestSample.warmingUp() || view.timeoutExtensionNanos() > 0) {
      starvation.clearDeficit();
    }
    boolean isStarved = starvation.isStarved();
    mainLoop.execute(
        () -> {
          source.handleQuorumView(view);
          source.setStarved(isStarved);
          completedSample.set(source.sampleHeartbeat());
        });
  }

  private void sendHeartbeats() {
    byte[] encodedHeartbeat =
        LivenessMessage.CODEC.encodeToBytes(
            overdueIntervalCount > 0 ? markOverdue(latestSample) : latestSample);
    long recentNanos = loop.getNanos() - RECONNECT_INTERVAL_COUNT * intervalNanos;
    for (HeartbeatLink link : links) {
      if (!link.hasClosedSince(recentNanos) || !isMajorityConnected()) {
        link.sendHeartbeat(encodedHeartbeat);
      }
    }
  }

  private boolean isMajorityConnected() {
    return 2 * links.stream().filter(link -> link.getStatus() != null).count() > links.size();
  }

  private Heartbeat markOverdue(Heartbeat sample) {
    long delayNanos = overdueIntervalCount * intervalNanos;
    boolean isStalled = delayNanos >= stallTimeoutNanos;
    // A stalled loop's peer lists are dropped because they are as old as the stall.
    return new Heartbeat(
        sample.brokerId(),
        sample.incarnationId(),
        sample.appliedOffset(),
        sample.walPosition(),
        sample.requestsUnfencing() && !isStalled,
        sample.warmingUp(),
        sample.stalled() || isStalled,
        Math.max(sample.workDelayNanos(), delayNanos),
        isStalled ? new int[0] : sample.reachablePeerIds(),
        isStalled ? new int[0] : sample.unreachablePeerIds());
  }

  /**
   * Wakes the main loop at once for a new active controller. Other changes travel with the next
   * sample.
   */
  private void publishLeaderChange() {
    QuorumView view = computeView();
    if (!Objects.equals(view.activeController(), publishedView.activeController())) {
      publishedView = view;
      mainLoop.execute(() -> source.handleQuorumView(view));
    }
  }

  private QuorumView computeView() {
    long recentNanos = loop.getNanos() - REACHABLE_INTERVAL_COUNT * intervalNanos;
    ActiveController activeController = null;
    List<Endpoint> answeringEndpoints = new ArrayList<>();
    boolean reachable = false;
    long extensionNanos = 0;
    Map<Integer, Long> commitOffsets = new TreeMap<>();
    for (HeartbeatLink link : links) {
      ActiveController claim = link.getActiveClaim();
      if (claim != null
          && (activeController == null || claim.leaderEpoch() > activeController.leaderEpoch())) {
        activeController = claim;
        extensionNanos = Objects.requireNonNull(link.getStatus()).timeoutExtensionNanos();
      }
      ControllerStatus status = link.getStatus();
      if (status != null) {
        answeringEndpoints.add(link.getEndpoint());
        commitOffsets.put(link.getControllerId(), status.commitOffset());
        // Standbys measure the same congestion, which an election does not end.
        if (activeController == null) {
          extensionNanos = Math.max(extensionNanos, status.timeoutExtensionNanos());
        }
      }
      reachable |= link.hasReportedLeaderSince(recentNanos);
    }
    return new QuorumView(
        activeController, answeringEndpoints, reachable, extensionNanos, commitOffsets);
  }
}
