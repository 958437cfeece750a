package io.quorumlog.protocol;

import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Timer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Makes large requests wait in arrival order until their decoded form fits in {@link ClientMemory},
 * so that they do not close each other's connections. A waiting request holds only its encoded
 * body.
 */
final class DecodedRequestAdmission {
  /** A request of up to this fraction of the client memory never waits. */
  private static final int SMALL_REQUEST_DIVISOR = 16;

  /** A client decides the timeout of its request, so no request makes others wait for longer. */
  private static final long HOLD_TIMEOUT_NANOS =
      TimeUnit.MILLISECONDS.toNanos(RequestContext.MAX_LARGE_REQUEST_WAIT_MILLIS) * 3 / 2;

  private record WaitingRequest(long heapBytes, Runnable admissionListener) {}

  private final EventLoop loop;
  private final ClientMemory memory;
  private final SequencedMap<ClientRequest, WaitingRequest> waitingRequests = new LinkedHashMap<>();
  private final SequencedMap<ClientRequest, Long> holdDeadlinesByRequest = new LinkedHashMap<>();
  private @Nullable Timer timer;

  DecodedRequestAdmission(EventLoop loop, ClientMemory memory) {
    this.loop = loop;
    this.memory = memory;
  }

  /**
   * Returns whether {@code request} may be charged {@code heapBytes} now. Otherwise {@code
   * admissionListener} runs later, and must charge them.
   */
  boolean admitOrEnqueue(ClientRequest request, long heapBytes, Runnable admissionListener) {
    if (heapBytes <= memory.getLimitBytes() / SMALL_REQUEST_DIVISOR) {
      return true;
    }
    if (waitingRequests.isEmpty() && computeWaitNanos(heapBytes) <= 0) {
      recordAdmission(request);
      return true;
    }
    waitingRequests.put(request, new WaitingRequest(heapBytes, admissionListener));
    scheduleAdmission(0);
    return false;
  }

  void releaseRequest(ClientRequest request) {
    if (holdDeadlinesByRequest.isEmpty() && waitingRequests.isEmpty()) {
      return;
    }
    if (holdDeadlinesByRequest.remove(request) != null || waitingRequests.remove(request) != null) {
      scheduleAdmission(0);
    }
  }

  /** Called when the charge of a request in progress has fallen. */
  void handleReducedCharge() {
    if (!waitingRequests.isEmpty()) {
      scheduleAdmission(0);
    }
  }

  /** Uses a task of its own, because a charge may close any connection. */
  private void scheduleAdmission(long delayNanos) {
    if (timer != null) {
      timer.cancel();
    }
    timer = loop.schedule(delayNanos, this::admitFirstRequest);
  }

  private void admitFirstRequest() {
    timer = null;
    Map.Entry<ClientRequest, WaitingRequest> first = waitingRequests.firstEntry();
    if (first == null) {
      return;
    }
    long waitNanos = computeWaitNanos(first.getValue().heapBytes);
    scheduleAdmission(Math.clamp(waitNanos, 0, ClientMemory.SWEEP_INTERVAL_NANOS));
    if (waitNanos <= 0) {
      waitingRequests.remove(first.getKey());
      recordAdmission(first.getKey());
      first.getValue().admissionListener.run();
    }
  }

  private void recordAdmission(ClientRequest request) {
    holdDeadlinesByRequest.put(request, loop.getNanos() + HOLD_TIMEOUT_NANOS);
  }

  private long computeWaitNanos(long heapBytes) {
    Map.Entry<ClientRequest, Long> newest = holdDeadlinesByRequest.lastEntry();
    return newest == null || memory.hasSpareBytes(heapBytes)
        ? 0
        : newest.getValue() - loop.getNanos();
  }
}
