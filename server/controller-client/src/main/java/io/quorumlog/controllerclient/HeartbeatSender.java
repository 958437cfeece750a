package io.quorumlog.controllerclient;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controllerclient.message.ControllerStatus;
import io.quorumlog.controllerclient.message.LivenessMessage;
import io.quorumlog.controllerclient.message.LivenessMessage.Heartbeat;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Timer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends heartbeats to the controllers and learns from the answers which one is active. That one
 * gets each heartbeat. A standby gets one in ten, and all while the active one does not answer.
 *
 * <p>Confined to the heartbeat loop, so a busy main loop does not look like a dead process. The
 * main loop supplies a sample in each interval. If it is late, the previous one is repeated.
 */
final class HeartbeatSender {
  private static final Logger LOG = LoggerFactory.getLogger(HeartbeatSender.class);

  /** A controller counts as responsive for this many heartbeat intervals after an answer. */
  private static final int RESPONSIVE_INTERVAL_COUNT = 5;

  /** A controller answers every second heartbeat, so an answer is then overdue. */
  private static final double OVERDUE_INTERVAL_COUNT = 2.5;

  /** A standby gets a heartbeat, or an attempt to connect, once in this many intervals. */
  private static final int STANDBY_INTERVAL_COUNT = 10;

  private final EventLoop loop;
  private final EventLoop mainLoop;
  private final Runnable routeListener;
  private final Consumer<List<Integer>> silenceListener;
  private final long intervalNanos;

  /** How long after one heartbeat the next is sent without a new sample. */
  private final long sampleTimeoutNanos;

  private final long responseTimeoutNanos;
  private final long stallTimeoutNanos;
  private final List<HeartbeatLink> links = new ArrayList<>();
  private final StallDetector stalls;
  private final LatencyMeter latency = new LatencyMeter();
  private final StealMeter steal;
  private final PauseReportLink pauseReports;
  private HeartbeatSample latestSample;
  private volatile QuorumView view = QuorumView.EMPTY;
  private @Nullable Timer sampleTimer;
  private long lastIntervalNanos;

  /**
   * Counted in timeouts, so that a pause of the whole process does not count as a stall of the main
   * loop.
   */
  private long missedSampleCount;

  /**
   * {@code routeListener} runs when the route in {@link #getView} has changed, and {@code
   * silenceListener} receives {@link ControllerStatus#silentBrokerIds}.
   */
  HeartbeatSender(
      EventLoop loop,
      EventLoop mainLoop,
      Settings settings,
      HeartbeatSample firstSample,
      Runnable routeListener,
      Consumer<List<Integer>> silenceListener) {
    this.silenceListener = silenceListener;
    this.loop = loop;
    this.mainLoop = mainLoop;
    this.steal = new StealMeter(loop);
    this.pauseReports = new PauseReportLink(loop);
    this.routeListener = routeListener;
    this.latestSample = firstSample;
    this.intervalNanos = settings.get(SessionSettings.HEARTBEAT_INTERVAL).toNanos();
    this.sampleTimeoutNanos = intervalNanos + intervalNanos / 4;
    this.responseTimeoutNanos = settings.get(SessionSettings.RESPONSE_TIMEOUT).toNanos();
    this.lastIntervalNanos = loop.getNanos();
    this.stallTimeoutNanos = settings.get(SessionSettings.STALL_TIMEOUT).toNanos();
    this.stalls = new StallDetector(stallTimeoutNanos);
  }

  /** Returns what the latest answers say. Any thread may call it. */
  QuorumView getView() {
    return view;
  }

  /** Replaces the controllers that receive heartbeats. */
  void setControllers(SortedMap<Integer, Endpoint> controllers) {
    links.removeIf(link -> link.closeUnlessListed(controllers));
    for (Map.Entry<Integer, Endpoint> controller : controllers.entrySet()) {
      var hop = new ControllerRoute.Hop(controller.getKey(), controller.getValue());
      if (links.stream().noneMatch(link -> link.getHop().equals(hop))) {
        links.add(
            new HeartbeatLink(
                loop,
                hop,
                responseTimeoutNanos,
                () -> latestSample.voterIds(),
                this::handleStatus));
      }
    }
    updateView();
  }

  /** Sends the heartbeats that are due with {@code sample}, which may precede its interval. */
  void sendSample(HeartbeatSample sample) {
    latestSample = sample;
    missedSampleCount = 0;
    runInterval();
  }

  private void handleSampleTimeout() {
    missedSampleCount++;
    runInterval();
  }

  private void runInterval() {
    if (sampleTimer != null) {
      sampleTimer.cancel();
    }
    sampleTimer = loop.schedule(sampleTimeoutNanos, this::handleSampleTimeout);
    measureDelays();
    updateView();
    long nowNanos = loop.getNanos();
    for (HeartbeatLink link : links) {
      boolean isSparse = isSparse(link);
      if (defersReconnection(link)) {
        continue;
      }
      if (!isSparse || link.isDueBefore(nowNanos + intervalNanos / 2)) {
        link.sendHeartbeat(createHeartbeat(isSparse));
      }
      if (acceptsPauseReports(link)) {
        pauseReports.maintainConnection(link.getHop(), latestSample.incarnationId());
      }
    }
  }

  private boolean acceptsPauseReports(HeartbeatLink link) {
    ControllerRoute route = view.route();
    return route != null
        && route.leaderId() == link.getHop().controllerId()
        && link.hasReachedFeatureLevel(FeatureLevels.PAUSE_REPORTS);
  }

  /**
   * Returns whether {@code link} is a closed one that the quorum can spare for now. A refused
   * connection costs as much CPU time as dozens of heartbeats, on every broker at once.
   */
  private boolean defersReconnection(HeartbeatLink link) {
    ControllerRoute route = view.route();
    return route != null
        && route.leaderId() != link.getHop().controllerId()
        && isMajorityConnected()
        && link.hasClosedSince(loop.getNanos() - STANDBY_INTERVAL_COUNT * intervalNanos)
        && !hasLeaderBecomeOverdue(route.leaderId(), link);
  }

  /**
   * Returns whether an answer of {@code leaderId} has become overdue after {@code closedLink}
   * closed. That controller may miss the heartbeats, and reach only this standby.
   */
  private boolean hasLeaderBecomeOverdue(int leaderId, HeartbeatLink closedLink) {
    for (HeartbeatLink link : links) {
      if (link.getHop().controllerId() == leaderId) {
        long overdueNanos =
            link.getLastResponseNanos() + (long) (OVERDUE_INTERVAL_COUNT * intervalNanos);
        return overdueNanos < loop.getNanos() && !closedLink.hasClosedSince(overdueNanos);
      }
    }
    return false;
  }

  private boolean isMajorityConnected() {
    return 2 * view.connectedHops().size() > links.size();
  }

  /** Returns whether {@code link} is an open one to a standby, while the active one answers. */
  private boolean isSparse(HeartbeatLink link) {
    ControllerRoute route = view.route();
    if (route == null
        || route.leaderId() == link.getHop().controllerId()
        || !link.reportsLeader(route.leaderId(), route.leaderEpoch())) {
      return false;
    }
    long sinceNanos = loop.getNanos() - RESPONSIVE_INTERVAL_COUNT * intervalNanos;
    for (HeartbeatLink other : links) {
      if (other.getHop().controllerId() == route.leaderId()) {
        return other.getStatus() != null && other.hasAnsweredSince(sinceNanos);
      }
    }
    return false;
  }

  private void measureDelays() {
    long nowNanos = loop.getNanos();
    boolean wasStalled = stalls.isStalled(nowNanos);
    long gapNanos = nowNanos - lastIntervalNanos;
    long pauseNanos = Math.max(0, gapNanos - sampleTimeoutNanos);
    lastIntervalNanos = nowNanos;
    stalls.recordInterval(
        nowNanos,
        Math.max(missedSampleCount * sampleTimeoutNanos, latestSample.syncStallNanos()),
        pauseNanos,
        missedSampleCount > 0 && mainLoop.isRunnable());
    stalls.recordIdleStall(nowNanos, latestSample.idleStallNanos());
    if (!wasStalled && stalls.isStalled(nowNanos)) {
      LOG.warn(
          "Reporting a stall: the main event loop is {} ms late, a WAL sync has taken {} ms, and a metadata write {} ms",
          TimeUnit.NANOSECONDS.toMillis(missedSampleCount * sampleTimeoutNanos),
          TimeUnit.NANOSECONDS.toMillis(latestSample.syncStallNanos()),
          TimeUnit.NANOSECONDS.toMillis(latestSample.metadataWriteAgeNanos()));
    }
    HeartbeatSample.Delays delays = latestSample.delays();
    // An early sample does not count, and a pause counts for at most two intervals.
    for (long count = Math.min(2, Math.round((double) gapNanos / intervalNanos));
        count > 0;
        count--) {
      latency.recordSample(
          getRoundTripNanos(),
          delays.syncNanos(),
          Math.max(delays.queueingNanos(), missedSampleCount * sampleTimeoutNanos),
          pauseNanos);
    }
  }

  /**
   * Returns the shortest round trip to a controller, so that a slow controller does not make this
   * broker slow. With less than a majority connected the two cannot be told apart, and it is 0.
   * While the nearest controller is down, the additional distance to the next one is deducted.
   */
  private long getRoundTripNanos() {
    long roundTripNanos = isMajorityConnected() ? Long.MAX_VALUE : 0;
    long nearestNanos = Long.MAX_VALUE;
    long nearestConnectedNanos = Long.MAX_VALUE;
    for (HeartbeatLink link : links) {
      nearestNanos = Math.min(nearestNanos, link.getMinRoundTripNanos());
      if (link.getStatus() != null) {
        roundTripNanos = Math.min(roundTripNanos, link.getRoundTripNanos());
        nearestConnectedNanos = Math.min(nearestConnectedNanos, link.getMinRoundTripNanos());
      }
    }
    return Math.max(0, roundTripNanos - (nearestConnectedNanos - nearestNanos));
  }

  private Heartbeat createHeartbeat(boolean isSparse) {
    long nowNanos = loop.getNanos();
    boolean isStalled = stalls.isStalled(nowNanos);
    return new Heartbeat(
        latestSample.brokerId(),
        latestSample.incarnationId(),
        latestSample.appliedOffset(),
        latestSample.walPosition(),
        latestSample.requestsUnfencing() && !isStalled,
        isStalled,
        latestSample.metadataWriteAgeNanos() >= stallTimeoutNanos,
        latestSample.isDiskNearlyFull(),
        new LivenessMessage.Timing(
            nowNanos,
            latestSample.lossAppliedNanos(),
            isSparse ? STANDBY_INTERVAL_COUNT * intervalNanos : intervalNanos,
            latestSample.registeredNanos(),
            nowNanos - latestSample.sampleNanos(),
            stalls.getWorkDelayNanos(nowNanos),
            latency.getLatencyNanos(),
            latency.getWriteLatencyNanos(),
            steal.measureStealPercent()),
        latestSample.peers(),
        latestSample.maxHeapBytes());
  }

  private void handleStatus(HeartbeatLink link, @Nullable ControllerStatus status) {
    updateView();
    if (status != null && !status.silentBrokerIds().isEmpty()) {
      silenceListener.accept(status.silentBrokerIds());
    }
    if (status != null && status.nonce() != 0 && !stalls.isStalled(loop.getNanos())) {
      link.sendEcho(status.nonce());
    }
    if (status != null && status.requestsHeartbeat()) {
      link.sendHeartbeat(createHeartbeat(/* isSparse= */ false));
    }
  }

  private void updateView() {
    QuorumView previous = view;
    view =
        QuorumView.computeView(links, loop.getNanos() - RESPONSIVE_INTERVAL_COUNT * intervalNanos);
    if (!Objects.equals(view.route(), previous.route())) {
      routeListener.run();
    }
  }
}
