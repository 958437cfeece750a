package io.quorumlog.protocol;

import io.quorumlog.protocol.RequestContext.ReservationState;
import io.quorumlog.runtime.BufferSizes;
import io.quorumlog.runtime.EventLoop;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Makes the responses that cannot be shortened to their allowance wait for {@link ClientMemory}, so
 * that they do not close the connections that are still reading earlier ones.
 *
 * <p>A response is admitted while a quarter of the limit stays free, or if no admitted one makes
 * progress. Waiters are ordered by self-clocked fair queueing, which gives each connection the same
 * bytes. A response that fits into a separate eighth of the limit bypasses them, so that small ones
 * never depend on a slow link.
 *
 * <p>Equal bytes would give a fast connection the rate of the slowest. So one response at a time
 * has priority, if its connection is much faster than a recent holder, and the others leave memory
 * for it. That lasts for as long again as that holder has taken, so the queue never starves.
 */
final class ResponseAdmission {
  private static final int BYPASS_DIVISOR = 8;

  /** A response also counts with the part that its socket is writing. */
  private static final int MAX_WRITTEN_CHUNK_BYTES = 1 << 20;

  /** Far below every client's request timeout. The connection keeps its position in the queue. */
  private static final long WAIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The kernel reports progress after about an eighth of a frame. */
  private static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** The default {@code request.timeout.ms} of clients. */
  private static final long HOLD_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** A fast connection holds its memory for at most this fraction of a slow holder's time. */
  private static final int FAST_HOLD_DIVISOR = 4;

  /** How long memory stays free for a fast connection's next response. */
  private static final long HEADROOM_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The position of a response of {@code sizeBytes}, as the bytes that precede its end. */
  record QueuePosition(int sizeBytes, long virtualEndBytes, long sequence) {}

  /** One response's memory, from its request until its socket has taken it. */
  final class Reservation {
    private final ClientConnection connection;
    private final QueuePosition position;
    private final long chargedBytes;
    private final Runnable onWaitEnded;
    private ReservationState state = ReservationState.REFUSED;
    private boolean hasWaited;
    private boolean isBypass;
    private boolean isSent;

    /** When the wait or the admission began. */
    private long startNanos;

    private long progressNanos;
    private long outputPosition;

    private Reservation(ClientConnection connection, QueuePosition position, Runnable onWaitEnded) {
      this.connection = connection;
      this.position = position;
      this.onWaitEnded = onWaitEnded;
      chargedBytes =
          (long) BufferSizes.computeCapacityBytes(position.sizeBytes)
              + Math.min(position.sizeBytes, MAX_WRITTEN_CHUNK_BYTES);
    }

    /** Returns the state of a response of {@code sizeBytes} with this reservation. */
    ReservationState getState(int sizeBytes) {
      return state == ReservationState.GRANTED && sizeBytes > position.sizeBytes
          ? ReservationState.REFUSED
          : state;
    }

    /** From now on {@link ClientMemory} counts the response. Returns whether it was admitted. */
    boolean markSent() {
      if (state != ReservationState.GRANTED) {
        release();
        return false;
      }
      unsentBytes -= chargedBytes;
      isSent = true;
      progressNanos = loop.getNanos();
      outputPosition = connection.getOutputPosition();
      return true;
    }

    void release() {
      if (state == ReservationState.WAITING) {
        waiters.remove(this);
        connection.responsePosition = position;
        loop.execute(onWaitEnded);
      } else if (holders.remove(this)) {
        unsentBytes -= isSent ? 0 : chargedBytes;
        bypassBytes -= isBypass ? chargedBytes : 0;
        activeHolders.remove(this);
        if (priorityHolder == this) {
          priorityHolder = null;
        }
        if (isSent) {
          recordHoldTime();
        }
      }
      state = ReservationState.REFUSED;
      scheduleAdmission();
    }

    /** The estimate rises gradually, so that one pause does not cost a round of the queue. */
    private void recordHoldTime() {
      long holdNanos = loop.getNanos() - startNanos;
      long previousNanos = connection.responseHoldNanos;
      connection.responseHoldNanos =
          previousNanos < 0 ? holdNanos : Math.min(holdNanos, (2 * previousNanos + holdNanos) / 3);
      if (!isBypass && isFast()) {
        reserveHeadroom(chargedBytes);
      }
    }

    private boolean isFast() {
      return isPriorityActive()
          && connection.responseHoldNanos >= 0
          && connection.responseHoldNanos <= slowHoldNanos / FAST_HOLD_DIVISOR;
    }

    private void grant() {
      state = ReservationState.GRANTED;
      startNanos = loop.getNanos();
      holders.add(this);
      unsentBytes += chargedBytes;
      if (isBypass) {
        bypassBytes += chargedBytes;
      } else {
        activeHolders.add(this);
        if (priorityHolder != this) {
          virtualBytes = Math.max(virtualBytes, position.virtualEndBytes);
        }
      }
      QueuePosition last = connection.responsePosition;
      if (last != null && last.sequence == position.sequence) {
        connection.responsePosition = null;
      }
    }

    private boolean isStalled() {
      long nowNanos = loop.getNanos();
      if (outputPosition != connection.getOutputPosition()) {
        outputPosition = connection.getOutputPosition();
        progressNanos = nowNanos;
      }
      return nowNanos - startNanos > HOLD_TIMEOUT_NANOS
          || (isSent && nowNanos - progressNanos > STALL_TIMEOUT_NANOS);
    }
  }

  private static final Comparator<Reservation> QUEUE_ORDER =
      Comparator.<Reservation>comparingLong(waiter -> waiter.position.virtualEndBytes)
          .thenComparingLong(waiter -> waiter.position.sequence);

  private final EventLoop loop;
  private final ClientMemory memory;
  private final TreeSet<Reservation> waiters = new TreeSet<>(QUEUE_ORDER);

  /** In the order of their admission. */
  private final Set<Reservation> holders = new LinkedHashSet<>();

  /** The holders that have not bypassed the queue, and have not been found stalled. */
  private final Set<Reservation> activeHolders = new LinkedHashSet<>();

  private @Nullable Reservation priorityHolder;

  /** The hold time of the response that has set {@link #priorityEndNanos}. */
  private long slowHoldNanos;

  private long priorityEndNanos;
  private long headroomBytes;
  private long headroomEndNanos;
  private long unsentBytes;
  private long bypassBytes;
  private long virtualBytes;
  private long nextSequence;
  private boolean admissionScheduled;
  private boolean sweepScheduled;

  ResponseAdmission(EventLoop loop, ClientMemory memory) {
    this.loop = loop;
    this.memory = memory;
    priorityEndNanos = loop.getNanos();
    headroomEndNanos = loop.getNanos();
  }

  /**
   * Returns a reservation that is granted or waits. It replaces {@code previous}, the smaller one
   * of the same request. A request waits only once, and then keeps {@code previous} instead.
   */
  Reservation reserveResponse(
      ClientConnection connection,
      @Nullable Reservation previous,
      int sizeBytes,
      Runnable onWaitEnded) {
    var reservation =
        new Reservation(connection, assignPosition(connection, sizeBytes), onWaitEnded);
    reservation.hasWaited = previous != null && previous.hasWaited;
    boolean isFirst = waiters.isEmpty() || QUEUE_ORDER.compare(reservation, waiters.first()) < 0;
    if (previous != null && !previous.hasWaited) {
      previous.release();
    }
    boolean isNext = isFirst && fitsMemory(reservation);
    boolean isBypass = !isNext && fitsBypass(reservation);
    boolean hasPriority =
        !isNext
            && !isBypass
            && priorityHolder == null
            && reservation.isFast()
            && fitsMemory(reservation);
    if (isNext || isBypass || hasPriority) {
      if (previous != null) {
        previous.release();
      }
      reservation.isBypass = isBypass;
      if (hasPriority) {
        priorityHolder = reservation;
      }
      reservation.grant();
    } else if (previous != null && previous.hasWaited) {
      return previous;
    } else {
      reservation.state = ReservationState.WAITING;
      reservation.hasWaited = true;
      reservation.startNanos = loop.getNanos();
      connection.responsePosition = null;
      waiters.add(reservation);
      scheduleSweep();
    }
    return reservation;
  }

  /** A response that is at least as large resumes the connection's last unsuccessful wait. */
  private QueuePosition assignPosition(ClientConnection connection, int sizeBytes) {
    QueuePosition last = connection.responsePosition;
    return last != null && sizeBytes >= last.sizeBytes
        ? new QueuePosition(sizeBytes, last.virtualEndBytes, last.sequence)
        : new QueuePosition(sizeBytes, virtualBytes + sizeBytes, nextSequence++);
  }

  private boolean fitsMemory(Reservation reservation) {
    long freeBytes = reservation.isFast() ? 0 : getUnusedHeadroomBytes();
    return (activeHolders.isEmpty() && freeBytes == 0)
        || memory.hasSpareBytes(unsentBytes + reservation.chargedBytes + freeBytes);
  }

  private boolean isPriorityActive() {
    return loop.getNanos() - priorityEndNanos < 0;
  }

  private long getHeadroomBytes() {
    return isPriorityActive() && loop.getNanos() - headroomEndNanos < 0 ? headroomBytes : 0;
  }

  private long getUnusedHeadroomBytes() {
    return Math.max(
        0, getHeadroomBytes() - (priorityHolder == null ? 0 : priorityHolder.chargedBytes));
  }

  private void reserveHeadroom(long sizeBytes) {
    if (sizeBytes >= getHeadroomBytes()) {
      headroomBytes = sizeBytes;
      headroomEndNanos = loop.getNanos() + HEADROOM_TIMEOUT_NANOS;
    }
  }

  /**
   * Only responses from the queue extend the priority, so it ends if the queue does not advance.
   */
  private void extendPriority(Reservation holder) {
    long holdNanos = loop.getNanos() - holder.startNanos;
    if (holder != priorityHolder && loop.getNanos() + holdNanos - priorityEndNanos > 0) {
      priorityEndNanos = loop.getNanos() + holdNanos;
      slowHoldNanos = holdNanos;
    }
  }

  /** Each leaves a part of the free bytes to smaller ones. */
  private boolean fitsBypass(Reservation reservation) {
    long freeBytes = memory.getLimitBytes() / BYPASS_DIVISOR - bypassBytes;
    return reservation.chargedBytes <= freeBytes - freeBytes / BYPASS_DIVISOR;
  }

  /** Uses a task of its own, because a connection releases its buffers after its reservations. */
  private void scheduleAdmission() {
    if (!admissionScheduled && !waiters.isEmpty()) {
      admissionScheduled = true;
      loop.execute(
          () -> {
            admissionScheduled = false;
            admitWaiters();
          });
    }
  }

  private void admitWaiters() {
    if (priorityHolder == null && isPriorityActive()) {
      waiters.stream()
          .filter(Reservation::isFast)
          .min(Comparator.comparingLong(waiter -> waiter.connection.responseHoldNanos))
          .ifPresent(this::admitWithPriority);
    }
    while (!waiters.isEmpty() && fitsMemory(waiters.first())) {
      admitWaiter(waiters.first());
    }
  }

  private void admitWithPriority(Reservation waiter) {
    reserveHeadroom(waiter.chargedBytes);
    if (fitsMemory(waiter)) {
      priorityHolder = waiter;
      admitWaiter(waiter);
    }
  }

  private void admitWaiter(Reservation waiter) {
    waiters.remove(waiter);
    waiter.grant();
    loop.execute(waiter.onWaitEnded);
  }

  private void scheduleSweep() {
    if (!sweepScheduled && !waiters.isEmpty()) {
      sweepScheduled = true;
      loop.schedule(ClientMemory.SWEEP_INTERVAL_NANOS, this::sweepReservations);
    }
  }

  /** Runs only while responses wait. */
  private void sweepReservations() {
    sweepScheduled = false;
    List.copyOf(holders).forEach(holder -> holder.connection.handleBufferChange());
    activeHolders.forEach(this::extendPriority);
    List<Reservation> stalled = holders.stream().filter(Reservation::isStalled).toList();
    stalled.forEach(activeHolders::remove);
    admitWaiters();
    for (int index = 0; index < stalled.size() && !waiters.isEmpty(); index++) {
      Reservation holder = stalled.get(index);
      holder.connection.abortConnection(
          "protocol.memory_limit",
          "it does not read its response of %d bytes, and %d others wait, with connections.max.memory.bytes=%d"
              .formatted(holder.position.sizeBytes, waiters.size(), memory.getLimitBytes()));
      admitWaiters();
    }
    waiters.stream()
        .filter(waiter -> loop.getNanos() - waiter.startNanos >= WAIT_TIMEOUT_NANOS)
        .toList()
        .forEach(Reservation::release);
    scheduleSweep();
  }
}
