package io.quorumlog.controllerclient;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controllerclient.message.LivenessMessage;
import io.quorumlog.controllerclient.message.LivenessMessage.Heartbeat;
import io.quorumlog.controllerclient.message.PeerObservation;
import io.quorumlog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Sends heartbeats to every controller and learns from the answers which one is active.
 *
 * <p>Confined to the heartbeat loop, so a busy main loop does not look like a dead process. Each
 * heartbeat repeats the latest sample of the main loop, and says when that sample is overdue.
 */
final class HeartbeatSender {
  /** A controller counts as responsive for this many heartbeat intervals after an answer. */
  private static final int RESPONSIVE_INTERVAL_COUNT = 10;

  /**
   * While most controllers are connected, a closed link waits this many intervals. A refused
   * connection costs as much CPU as dozens of heartbeats, on every broker at once.
   */
  private static final int RECONNECT_INTERVAL_COUNT = 4;

  /** The main loop's side. Every method is called on the main loop. */
  interface Source {
    Sample takeSample();

    void handleQuorumView(QuorumView view);

    /** Reports the current result of the {@link StarvationDetector}. */
    void setStarved(boolean isStarved);
  }

  /** The state of the main loop at {@code sampleNanos}. See {@link Heartbeat} for the others. */
  record Sample(
      long sampleNanos,
      int brokerId,
      UUID incarnationId,
      long appliedOffset,
      long walPosition,
      boolean requestsUnfencing,
      long registeredNanos,
      long syncStallNanos,
      boolean reportsStarvation,
      List<PeerObservation> peers) {}

  private final EventLoop loop;
  private final EventLoop mainLoop;
  private final Source source;
  private final long intervalNanos;
  private final long responseTimeoutNanos;
  private final List<HeartbeatLink> links = new ArrayList<>();
  private final StarvationDetector starvation;
  private final StallDetector stalls;
  private Sample latestSample;
  private QuorumView publishedView = QuorumView.EMPTY;
  private boolean isSamplePending;
  private long lastIntervalNanos;

  /**
   * Written by the main loop and taken at the next interval, which saves a wake-up of this loop.
   */
  private final AtomicReference<@Nullable Sample> completedSample = new AtomicReference<>();

  /** Counted in intervals, so that a pause of the whole process is not blamed on the main loop. */
  private long overdueIntervalCount;

  HeartbeatSender(EventLoop loop, EventLoop mainLoop, Settings settings, Source source) {
    this.loop = loop;
    this.mainLoop = mainLoop;
    this.source = source;
    this.latestSample = source.takeSample();
    this.intervalNanos = settings.get(SessionSettings.HEARTBEAT_INTERVAL).toNanos();
    this.responseTimeoutNanos = settings.get(SessionSettings.RESPONSE_TIMEOUT).toNanos();
    this.lastIntervalNanos = loop.getNanos();
    this.starvation = new StarvationDetector(intervalNanos, loop.getNanos());
    this.stalls = new StallDetector(settings.get(SessionSettings.STALL_TIMEOUT).toNanos());
  }

  /** Replaces the controllers that receive heartbeats. */
  void setControllers(SortedMap<Integer, Endpoint> controllers) {
    links.removeIf(link -> link.closeUnlessListed(controllers));
    for (Map.Entry<Integer, Endpoint> controller : controllers.entrySet()) {
      var hop = new ControllerRoute.Hop(controller.getKey(), controller.getValue());
      if (links.stream().noneMatch(link -> link.getHop().equals(hop))) {
        links.add(new HeartbeatLink(loop, hop, responseTimeoutNanos, this::publishRouteChange));
      }
    }
    publishRouteChange();
  }

  /** Sends one round of heartbeats and schedules the next. */
  void runInterval() {
    loop.scheduleAligned(intervalNanos, this::runInterval);
    long nowNanos = loop.getNanos();
    starvation.recordTick(nowNanos);
    Sample sample = completedSample.getAndSet(null);
    if (sample != null) {
      acceptSample(sample);
      isSamplePending = false;
    }
    overdueIntervalCount = isSamplePending ? overdueIntervalCount + 1 : 0;
    stalls.recordInterval(
        nowNanos,
        Math.max(overdueIntervalCount * intervalNanos, latestSample.syncStallNanos()),
        nowNanos - lastIntervalNanos - intervalNanos);
    lastIntervalNanos = nowNanos;
    if (!isSamplePending) {
      requestSample();
    }
    sendHeartbeats();
  }

  /** Sends {@code sample} ahead of the next interval. */
  void sendSample(Sample sample) {
    acceptSample(sample);
    sendHeartbeats();
  }

  /** The two kinds of sample travel separately, and an earlier one must not replace a later one. */
  private void acceptSample(Sample sample) {
    if (sample.sampleNanos() >= latestSample.sampleNanos()
        && sample.appliedOffset() >= latestSample.appliedOffset()) {
      latestSample = sample;
    }
  }

  private void requestSample() {
    isSamplePending = true;
    QuorumView view = computeView();
    publishedView = view;
    boolean isStarved = starvation.isStarved();
    mainLoop.execute(
        () -> {
          source.handleQuorumView(view);
          source.setStarved(isStarved);
          completedSample.set(source.takeSample());
        });
  }

  private void sendHeartbeats() {
    byte[] encodedHeartbeat = LivenessMessage.CODEC.encodeToBytes(createHeartbeat(latestSample));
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

  private Heartbeat createHeartbeat(Sample sample) {
    long nowNanos = loop.getNanos();
    boolean isStalled = stalls.isStalled(nowNanos) || sample.reportsStarvation();
    return new Heartbeat(
        sample.brokerId(),
        sample.incarnationId(),
        sample.appliedOffset(),
        sample.walPosition(),
        sample.requestsUnfencing() && !isStalled,
        isStalled,
        new LivenessMessage.Timing(
            intervalNanos,
            sample.registeredNanos(),
            nowNanos - sample.sampleNanos(),
            stalls.getWorkDelayNanos(nowNanos)),
        sample.peers());
  }

  /** Wakes the main loop at once for a new route. Other changes travel with the next sample. */
  private void publishRouteChange() {
    QuorumView view = computeView();
    if (!Objects.equals(view.route(), publishedView.route())) {
      publishedView = view;
      mainLoop.execute(() -> source.handleQuorumView(view));
    }
  }

  private QuorumView computeView() {
    return QuorumView.computeView(
        links, loop.getNanos() - RESPONSIVE_INTERVAL_COUNT * intervalNanos);
  }
}
