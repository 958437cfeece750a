package io.quorumlog.replication.link;

import io.quorumlog.replication.ReplicationConfig;
import io.quorumlog.runtime.PauseAwareClock;
import org.jspecify.annotations.Nullable;

/**
 * Whether a peer's acknowledgements are far behind the live frames. It decides if writes wait for a
 * follower outside the ISR (journal/starved-machines.md).
 */
public final class PeerLag {
  /** A state other than {@link #CLOSE} outlasts the lag by one setup timeout. */
  public enum State {
    CLOSE,
    /** A slow peer was close until now. Writes wait for it, so that it stays a usable spare. */
    FALLING_BEHIND,
    /** Writes would stall for as long as the peer takes to catch up. */
    BEHIND
  }

  private final ReplicationConfig config;
  private final PauseAwareClock clock;
  private State state = State.CLOSE;
  private long lagStartNanos;
  private long lastLagNanos;

  PeerLag(ReplicationConfig config, PauseAwareClock clock) {
    this.config = config;
    this.clock = clock;
  }

  State getState() {
    return state;
  }

  /** Returns whether the state has changed. */
  boolean updateState(@Nullable PeerLink link, boolean isPeerSlow) {
    State previousState = state;
    if (link != null && isLagging(link.getPushStream(), isPeerSlow)) {
      lastLagNanos = clock.getNanos();
      if (state == State.CLOSE) {
        lagStartNanos = lastLagNanos;
        state = isPeerSlow ? State.FALLING_BEHIND : State.BEHIND;
      } else if (!isPeerSlow || clock.hasElapsed(lagStartNanos, config.maxLagNanos())) {
        state = State.BEHIND;
      }
    } else if (link == null || clock.hasElapsed(lastLagNanos, config.getSetupTimeoutNanos())) {
      state = State.CLOSE;
    }
    return state != previousState;
  }

  /** A full window is normal at the highest rates, but hides how far a slow peer is behind. */
  private boolean isLagging(PushStream stream, boolean isPeerSlow) {
    return stream.hasFrameOlderThan(config.getSetupTimeoutNanos())
        || (isPeerSlow && stream.getUnackedBytes() >= config.windowBytes());
  }
}
