package io.quorumlog.protocol;

import io.quorumlog.runtime.BufferSizes;
import io.quorumlog.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;

/**
 * Makes the responses that cannot be shortened to their allowance wait for {@link ClientMemory}, in
 * arrival order. Each would otherwise close a connection that is still reading an earlier one.
 */
final class OversizedResponseQueue {
  /** The transport does not report when a peer has read a response. */
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** After this long without free memory the holders are assumed not to read, and are closed. */
  private static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private record Waiter(RequestContext request, int capacityBytes, Runnable onAdmitted) {}

  private final EventLoop loop;
  private final LongPredicate fitsMemory;
  private final LongConsumer memoryReleaser;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

  /** 0 unless a response has waited since the last one fit. It outlasts waiters that disconnect. */
  private long deadlineNanos;

  OversizedResponseQueue(EventLoop loop, LongPredicate fitsMemory, LongConsumer memoryReleaser) {
    this.memoryReleaser = memoryReleaser;
    this.loop = loop;
    this.fitsMemory = fitsMemory;
  }

  /** Implements {@link RequestContext#admitOversizedResponse}. */
  boolean admitOrEnqueue(RequestContext request, int sizeBytes, Runnable onAdmitted) {
    int capacityBytes = BufferSizes.computeCapacityBytes(sizeBytes);
    if (waiters.isEmpty()) {
      if (fitsMemory.test(capacityBytes)) {
        deadlineNanos = 0;
        return true;
      }
      loop.schedule(POLL_INTERVAL_NANOS, this::admitFirstWaiter);
    }
    waiters.add(new Waiter(request, capacityBytes, onAdmitted));
    return false;
  }

  /** Admits one in each task, because each encodes a large response. */
  private void admitFirstWaiter() {
    Waiter first = waiters.element();
    if (first.request().isConnected()) {
      if (!fitsMemory.test(first.capacityBytes())) {
        if (deadlineNanos == 0) {
          deadlineNanos = loop.getNanos() + STALL_TIMEOUT_NANOS;
        }
        if (loop.getNanos() < deadlineNanos) {
          loop.schedule(POLL_INTERVAL_NANOS, this::admitFirstWaiter);
          return;
        }
        memoryReleaser.accept(first.capacityBytes());
      }
      deadlineNanos = 0;
    }
    waiters.remove();
    if (!waiters.isEmpty()) {
      loop.execute(this::admitFirstWaiter);
    }
    first.onAdmitted().run();
  }
}
