package io.quorumlog.replication;

import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.BrokerRegistration.State;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.runtime.PauseAwareClock;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Postpones the confirmations that only release former members, after the fencing of many brokers.
 * No write waits for them, and they change as many partitions as that fencing, so they would cost
 * every broker as much again while writes wait for its new leaderships. Meanwhile an election from
 * an empty ISR waits for the fenced brokers too. See journal/grouped-isr-proposals.md.
 */
public final class ConfirmationDelay {
  private static final long DELAY_NANOS_PER_BROKER = TimeUnit.MILLISECONDS.toNanos(10);

  /** The brokers of one machine cause no delay. */
  private static final long EXEMPT_NANOS = 8 * DELAY_NANOS_PER_BROKER;

  private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private long endNanos = PauseAwareClock.NEVER;

  public void applyDelta(MetadataDelta delta, long nowNanos) {
    for (int brokerId : delta.changedBrokerIds()) {
      if (hasState(delta.previousImage().getBroker(brokerId), State.ACTIVE)
          && hasState(delta.image().getBroker(brokerId), State.FENCED)) {
        long startNanos = Math.max(endNanos, nowNanos - EXEMPT_NANOS);
        endNanos = Math.min(startNanos + DELAY_NANOS_PER_BROKER, nowNanos + MAX_DELAY_NANOS);
      }
    }
  }

  public boolean isActive(long nowNanos) {
    return nowNanos < endNanos;
  }

  private static boolean hasState(@Nullable BrokerRegistration broker, State state) {
    return broker != null && broker.state() == state;
  }
}
