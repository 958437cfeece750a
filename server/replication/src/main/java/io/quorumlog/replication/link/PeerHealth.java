package io.quorumlog.replication.link;

import io.quorumlog.common.AdaptiveTimeout;
import io.quorumlog.common.DelayHistory;
import io.quorumlog.controllerclient.message.Observation;
import io.quorumlog.controllerclient.message.PeerObservation;
import io.quorumlog.replication.ReplicationConfig;
import io.quorumlog.replication.ReplicationEnvironment;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.PauseAwareClock;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state of a {@link Peer} according to the frames that it sends, and the timeouts that apply to
 * it. It is computed once for all shared partitions, and is kept across links.
 */
public final class PeerHealth {
  private static final Logger LOG = LoggerFactory.getLogger(PeerHealth.class);

  /** The time that a peer gets to receive, check and sync one byte: 10 MB/s. */
  private static final long TIMEOUT_NANOS_PER_BYTE = 100;

  /** With the keep-alive and monitor intervals, this ends a deposed leader's role within 2 s. */
  private static final long MAX_SILENCE_WITHOUT_QUORUM_NANOS = TimeUnit.MILLISECONDS.toNanos(1400);

  private enum State {
    RESPONSIVE,
    /** The peer does not sync what it is sent, or has no link. */
    STALLED,
    /** Not even keep-alive frames arrive. */
    SILENT
  }

  private final EventLoop loop;
  private final PauseAwareClock clock;
  private final ReplicationConfig config;
  private final BooleanSupplier reachesQuorum;
  private final Peers peers;
  private final Peer peer;

  /** How long the peer has recently taken to make progress on the frames that it was sent. */
  private final AdaptiveTimeout delays = new AdaptiveTimeout();

  /** When the peer's silence began. It is in the future while no frame is due. */
  private long silenceStartNanos;

  private long lastRequestNanos;
  private long lastFrameLoopNanos;
  private long lastProgressNanos;
  private State state = State.RESPONSIVE;
  private boolean isLost;
  private boolean isBehind;
  private long lastLagNanos;

  /** When the peer last reported a reachable controller quorum, unless it has denied it since. */
  private long quorumReportNanos = PauseAwareClock.NEVER;

  /** Whether the peer's last frame said that it reaches no controller quorum. */
  private boolean hasDeniedQuorum;

  PeerHealth(ReplicationEnvironment environment, Peers peers, Peer peer) {
    this.loop = environment.loop();
    this.clock = environment.clock();
    this.config = environment.config();
    this.reachesQuorum = environment.session()::isQuorumReachable;
    this.peers = peers;
    this.peer = peer;
    // The peer may not know yet that it shares a partition with this broker.
    this.silenceStartNanos = clock.getNanos() + config.getSetupTimeoutNanos();
    this.lastFrameLoopNanos = loop.getNanos();
    this.lastProgressNanos = clock.getNanos();
  }

  public boolean isResponsive() {
    return state == State.RESPONSIVE;
  }

  public boolean isSilent() {
    return state == State.SILENT;
  }

  /** Returns whether the peer has made no progress at all for the maximum lag time. */
  public boolean isLost() {
    return isLost;
  }

  /**
   * Returns whether a live frame has been unacknowledged for the setup timeout, now or within the
   * last such timeout. Writes that waited for the peer would stall until it has caught up.
   */
  public boolean isBehind() {
    return isBehind;
  }

  /** Returns whether the peer has a link, on which no frame is overdue. */
  public boolean isReachable() {
    return peer.getLink() != null && !isFrameOverdue();
  }

  /** Returns whether the peer is reachable, and has reported a quorum after {@code nanos}. */
  public boolean reachesQuorumAfter(long nanos) {
    return quorumReportNanos > nanos && isReachable();
  }

  /**
   * Returns whether the peer may be beyond a network cut, together with a controller quorum. One
   * that lost the quorum before it became silent has more likely failed during an outage.
   */
  public boolean mayBeBeyondCut() {
    return isSilent() && !hasDeniedQuorum;
  }

  public long getSilenceNanos() {
    return clock.getNanos() - silenceStartNanos;
  }

  /**
   * Returns how long the peer may make no progress. So that load is not taken for a failure, the
   * timeout grows with the peer's own recent delays, with the delay that most peers share, and with
   * the bytes in flight. None of them explains a closed link.
   */
  public long getStallTimeoutNanos() {
    long minNanos = config.stallTimeoutNanos();
    PeerLink link = peer.getLink();
    if (link == null) {
      return minNanos;
    }
    long timeoutNanos =
        Math.max(
                delays.getTimeoutNanos(clock.getNanos(), minNanos, Long.MAX_VALUE),
                DelayHistory.TIMEOUT_PER_DELAY * peers.getMedianDelayNanos())
            + link.getUnackedBytes() * TIMEOUT_NANOS_PER_BYTE;
    return Math.min(timeoutNanos, Math.max(minNanos, peers.getMaxLagNanos()));
  }

  /**
   * Returns how long the peer confirms this broker's leaderships without an answer. That is the
   * stall timeout, but bounded while no controller quorum could report a successor.
   */
  public long getConfirmationTimeoutNanos() {
    return reachesQuorum.getAsBoolean()
        ? getStallTimeoutNanos()
        : Math.min(
            getStallTimeoutNanos(),
            Math.max(config.stallTimeoutNanos(), MAX_SILENCE_WITHOUT_QUORUM_NANOS));
  }

  /** Returns the setup timeout, extended by as much as the stall timeout is. */
  public long getSetupTimeoutNanos() {
    return config.getSetupTimeoutNanos() - config.stallTimeoutNanos() + getStallTimeoutNanos();
  }

  /** Returns how long the peer may stay behind while it makes progress. */
  long getMaxLagNanos() {
    return peers.getMaxLagNanos();
  }

  long getKeepAliveIntervalNanos() {
    return hasRecentRequest()
        ? config.getKeepAliveIntervalNanos()
        : config.getIdleKeepAliveIntervalNanos();
  }

  /** Returns whether the link has recently carried a request, so that its delay is known. */
  boolean hasRecentRequest() {
    return !clock.hasElapsed(lastRequestNanos, config.getSetupTimeoutNanos());
  }

  /** Returns the longest recent or current delay of a reachable peer, and 0 for any other. */
  long getDelayNanos() {
    return isReachable()
        ? Math.max(delays.getMaxDelayNanos(clock.getNanos()), getNanosWithoutProgress())
        : 0;
  }

  /** Returns what the controllers' failure detector learns of the peer from this broker. */
  PeerObservation getObservation() {
    PeerLink link = peer.getLink();
    Observation.Status status =
        link == null
            ? Observation.Status.DISCONNECTED
            : isFrameOverdue() ? Observation.Status.SILENT : Observation.Status.ALIVE;
    return new PeerObservation(
        peer.getBrokerId(),
        new Observation(status, loop.getNanos() - lastFrameLoopNanos),
        link != null && link.isPeerDiskNearlyFull());
  }

  /** An outage is not load, so {@code delayNanos} counts only up to the current timeout. */
  void recordDelay(long delayNanos) {
    if (delayNanos > config.stallTimeoutNanos() / DelayHistory.TIMEOUT_PER_DELAY) {
      delays.recordDelay(clock.getNanos(), Math.min(delayNanos, getStallTimeoutNanos()));
    }
  }

  void recordFrame() {
    long pauseNanos = getSilenceNanos() - config.getKeepAliveIntervalNanos();
    if (pauseNanos > config.stallTimeoutNanos() / DelayHistory.TIMEOUT_PER_DELAY) {
      delays.recordPause(clock.getNanos(), Math.min(pauseNanos, getStallTimeoutNanos()));
    }
    // On an idle link, silence starts when the peer's next, slower keep-alive is due. This end
    // expects that well before the peer slows down.
    long creditNanos =
        clock.hasElapsed(lastRequestNanos, config.stallTimeoutNanos())
            ? config.getIdleKeepAliveIntervalNanos() - config.getKeepAliveIntervalNanos()
            : 0;
    lastFrameLoopNanos = loop.getNanos();
    silenceStartNanos = clock.getNanos() + creditNanos;
  }

  /** Records that either end has asked for an acknowledgement, from when on silence counts. */
  void recordRequest() {
    lastRequestNanos = clock.getNanos();
    if (silenceStartNanos > lastRequestNanos) {
      recordFrame();
    }
  }

  void recordQuorumReport(boolean isQuorumReachable) {
    hasDeniedQuorum = !isQuorumReachable;
    quorumReportNanos = isQuorumReachable ? clock.getNanos() : PauseAwareClock.NEVER;
  }

  /**
   * Applies the timeouts, and returns whether the state, {@link #isLost} or {@link #isBehind} has
   * changed.
   */
  boolean updateState() {
    State previousState = state;
    boolean wasLost = isLost;
    boolean wasBehind = isBehind;
    state = computeState();
    if (state != previousState) {
      LOG.info(
          "Broker {} changed from {} to {}: last frame {} ms ago, connected={}",
          peer.getBrokerId(),
          previousState,
          state,
          TimeUnit.NANOSECONDS.toMillis(Math.max(0, getSilenceNanos())),
          peer.getLink() != null);
    }
    if (!isFrameOverdue() && getNanosWithoutProgress() <= config.stallTimeoutNanos()) {
      lastProgressNanos = clock.getNanos();
    }
    isLost = clock.hasElapsed(lastProgressNanos, config.maxLagNanos());
    updateLag();
    return state != previousState || isLost != wasLost || isBehind != wasBehind;
  }

  private void updateLag() {
    PeerLink link = peer.getLink();
    if (link != null && link.getPushStream().hasFrameOlderThan(config.getSetupTimeoutNanos())) {
      lastLagNanos = clock.getNanos();
      isBehind = true;
    } else if (link == null || clock.hasElapsed(lastLagNanos, config.getSetupTimeoutNanos())) {
      isBehind = false;
    }
  }

  private State computeState() {
    if (getSilenceNanos() > getConfirmationTimeoutNanos() + config.getKeepAliveIntervalNanos()) {
      return State.SILENT;
    }
    PeerLink link = peer.getLink();
    // While frames arrive the peer runs, and one long sync of a busy disk is no failure.
    boolean isStalled =
        link == null ? isFrameOverdue() : link.getPushStream().isStalled(getSetupTimeoutNanos());
    return isStalled ? State.STALLED : State.RESPONSIVE;
  }

  private boolean isFrameOverdue() {
    return getSilenceNanos() > config.stallTimeoutNanos();
  }

  private long getNanosWithoutProgress() {
    PeerLink link = peer.getLink();
    return link == null ? 0 : link.getPushStream().getNanosWithoutProgress();
  }
}
