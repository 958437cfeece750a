package io.quorumlog.protocol;

import io.quorumlog.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps consumers of large batches from displacing each other's responses for ever. A response's
 * first batch ignores the allowance, so it can make {@link ClientMemory} close the oldest holder,
 * whose client reconnects and displaces the next.
 *
 * <p>A consumer <i>contends</i> once it was displaced repeatedly, or has repeatedly displaced those
 * that contend. No other consumer ever waits. One that contends reserves memory before it reads,
 * and waits only for responses that are about as fast as its own. It still displaces slower ones,
 * so a slow or stalled consumer cannot delay a fast one.
 */
final class DisplacedConsumers {
  /** A smaller share of the limit is no large response. This also bounds {@link #holders}. */
  private static final int LARGE_RESPONSE_DIVISOR = 256;

  /** The share of the limit that reservations leave to requests and small responses. */
  private static final int HEADROOM_DIVISOR = 32;

  private static final int MIN_CONTENDING_SCORE = 2;
  private static final int MAX_SCORE = 4;
  private static final int MAX_DISPLACEMENT_COUNT = 4096;

  /** A faster response completes before a displaced client has reconnected and fetched again. */
  private static final long FAST_HOLD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** For how long a displacement or a wait counts. */
  private static final long CONTENTION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** For how long a queue position or a reservation outlasts its request. */
  private static final long RENEWAL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** What the next connection of a displaced client inherits. */
  private record Displacement(
      int clientHash,
      FetchPosition position,
      long closeNanos,
      int score,
      long chargeBytes,
      long expectedHoldNanos) {
    boolean precedesConnection(int connectionClientHash, long connectionOpenNanos) {
      return clientHash == connectionClientHash && closeNanos <= connectionOpenNanos;
    }
  }

  /** The state of a connection that has had a large response, or has inherited a displacement. */
  final class Consumer {
    private final int clientHash;

    /** Rises with each displacement, and falls with responses that need no queue. */
    private int score;

    private long contentionNanos;

    /** The memory that its current or last large response took. */
    private long chargeBytes;

    private long expectedHoldNanos;

    /** When its reservation or response began, while it is in {@link #holders}. */
    private long holdStartNanos;

    /** The size of the records that it is being sent, or 0. */
    private int responseBytes;

    /** Where the largest part of its current or last large response starts. */
    private @Nullable FetchPosition responsePosition;

    private boolean isReserved;

    /** The last request that asked for a reservation, until that is used or has expired. */
    private @Nullable ClientRequest request;

    private @Nullable Runnable reservationListener;
    private long renewalNanos;

    private Consumer(int clientHash) {
      this.clientHash = clientHash;
    }

    /** Implements {@link RequestContext#admitRecords}. */
    boolean admitRecords(ClientRequest context, Runnable listener) {
      boolean isNewWaiter = request == null;
      if (isNewWaiter) {
        expireScore();
        if (!isContending()) {
          return true;
        }
      }
      request = context;
      reservationListener = listener;
      renewalNanos = loop.getNanos();
      if (isNewWaiter) {
        waiters.add(this);
        grantReservations(Consumer::mayReserve);
        memory.scheduleSweep();
      }
      if (!isReserved) {
        contentionNanos = renewalNanos;
      }
      return isReserved;
    }

    /** Must precede the charge for a response with {@code recordBytes} above 0. */
    void recordResponse(int recordBytes, Supplier<FetchPosition> position) {
      boolean hadReservation = isReserved;
      endRequest();
      if (!isLarge(recordBytes)) {
        score = Math.max(0, score - 1);
        return;
      }
      if (hadReservation) {
        score = MAX_SCORE;
      } else if (memory.getUsedBytes() + recordBytes > memory.getLimitBytes()
          && holders.stream().anyMatch(Consumer::isContending)) {
        raiseScore();
      }
      responseBytes = recordBytes;
      responsePosition = position.get();
      chargeBytes = recordBytes;
      holdStartNanos = loop.getNanos();
      holders.add(this);
    }

    /** {@code heldBytes} counts only the connection's unsent responses. */
    void recordHeldBytes(long heldBytes) {
      if (responseBytes == 0) {
        return;
      }
      if (heldBytes >= responseBytes / 4) {
        chargeBytes = Math.max(chargeBytes, heldBytes);
        return;
      }
      long holdNanos = loop.getNanos() - holdStartNanos;
      if (holdNanos < Math.max(FAST_HOLD_NANOS, expectedHoldNanos / 4)) {
        // It is fast, or was displaced during a pause, so repeating a request gets its records.
        score = 0;
      }
      // One delayed response must not make a fast consumer wait for slow ones.
      expectedHoldNanos =
          expectedHoldNanos == 0 ? holdNanos : Math.min(holdNanos, 2 * expectedHoldNanos);
      responseBytes = 0;
      holders.remove(this);
    }

    /** Must precede the close of a connection that exceeds the limit. */
    void recordDisplacement() {
      if (responseBytes == 0) {
        return;
      }
      raiseScore();
      if (displacements.size() == MAX_DISPLACEMENT_COUNT) {
        displacements.removeFirst();
      }
      // A consumer that never completes a response learns its duration by exponential backoff.
      long nowNanos = loop.getNanos();
      long ageNanos = nowNanos - holdStartNanos;
      long holdNanos = ageNanos > expectedHoldNanos ? 2 * ageNanos : expectedHoldNanos;
      FetchPosition position = Objects.requireNonNull(responsePosition);
      displacements.addLast(
          new Displacement(clientHash, position, nowNanos, score, chargeBytes, holdNanos));
    }

    void close() {
      endRequest();
      holders.remove(this);
      responseBytes = 0;
    }

    private boolean isContending() {
      return score >= MIN_CONTENDING_SCORE;
    }

    private void raiseScore() {
      expireScore();
      score = Math.min(MAX_SCORE, score + 1);
      contentionNanos = loop.getNanos();
    }

    private void expireScore() {
      if (score > 0 && loop.getNanos() - contentionNanos > CONTENTION_TIMEOUT_NANOS) {
        score = 0;
      }
    }

    /** Returns whether its response fits without those that are much slower, or meets no other. */
    private boolean mayReserve() {
      if (responseBytes > 0) {
        // A client that pipelines requests first reads its previous response.
        return false;
      }
      long nowNanos = loop.getNanos();
      long maxHoldNanos = 2 * expectedHoldNanos + ClientMemory.SWEEP_INTERVAL_NANOS;
      long availableBytes = getFreeBytes();
      boolean hasPeer = false;
      for (Consumer holder : holders) {
        if (Math.max(holder.expectedHoldNanos, nowNanos - holder.holdStartNanos) > maxHoldNanos) {
          availableBytes += holder.chargeBytes;
        } else {
          hasPeer = true;
        }
      }
      return !hasPeer || chargeBytes <= availableBytes;
    }

    private void reserveMemory() {
      isReserved = true;
      reservedBytes += chargeBytes;
      holdStartNanos = loop.getNanos();
      holders.add(this);
    }

    private void endRequest() {
      if (request == null) {
        return;
      }
      if (isReserved) {
        isReserved = false;
        reservedBytes -= chargeBytes;
        holders.remove(this);
      }
      waiters.remove(this);
      request = null;
      reservationListener = null;
    }
  }

  private final EventLoop loop;
  private final ClientMemory memory;
  private final ArrayDeque<Displacement> displacements = new ArrayDeque<>();

  /** The consumers with a large response or a reservation. */
  private final Set<Consumer> holders = new LinkedHashSet<>();

  private final Set<Consumer> waiters = new LinkedHashSet<>();
  private long reservedBytes;

  DisplacedConsumers(EventLoop loop, ClientMemory memory) {
    this.loop = loop;
    this.memory = memory;
  }

  boolean isLarge(long sizeBytes) {
    return sizeBytes >= memory.getLimitBytes() / LARGE_RESPONSE_DIVISOR;
  }

  Consumer createConsumer(RequestContext context) {
    return new Consumer(hashClient(context));
  }

  /** Returns whether the connection of {@code context} may replace a displaced one. */
  boolean hasInheritableDisplacement(RequestContext context) {
    while (!displacements.isEmpty()
        && loop.getNanos() - displacements.getFirst().closeNanos() > CONTENTION_TIMEOUT_NANOS) {
      displacements.removeFirst();
    }
    int clientHash = hashClient(context);
    long openNanos = context.getConnectionOpenNanos();
    return displacements.stream()
        .anyMatch(displacement -> displacement.precedesConnection(clientHash, openNanos));
  }

  /**
   * Returns a consumer if {@code context} asks again for the records of a displaced response. Each
   * displacement is inherited once, because clients can share an id.
   */
  @Nullable Consumer inheritDisplacement(
      RequestContext context, Predicate<FetchPosition> isRequested) {
    int clientHash = hashClient(context);
    for (Iterator<Displacement> iterator = displacements.descendingIterator();
        iterator.hasNext(); ) {
      Displacement displacement = iterator.next();
      if (displacement.precedesConnection(clientHash, context.getConnectionOpenNanos())
          && isRequested.test(displacement.position())) {
        iterator.remove();
        var consumer = new Consumer(clientHash);
        consumer.score = displacement.score();
        consumer.contentionNanos = displacement.closeNanos();
        consumer.chargeBytes = displacement.chargeBytes();
        consumer.expectedHoldNanos = displacement.expectedHoldNanos();
        return consumer;
      }
    }
    return null;
  }

  private static int hashClient(RequestContext context) {
    return Objects.hash(context.getClientHost(), context.getClientId());
  }

  boolean needsSweep() {
    return !waiters.isEmpty() || reservedBytes > 0;
  }

  /** Gives the free memory to the waiters that it fits, in order, before newer requests take it. */
  void grantFreeMemory() {
    if (!waiters.isEmpty()) {
      grantReservations(
          waiter -> waiter.responseBytes == 0 && waiter.chargeBytes <= getFreeBytes());
    }
  }

  /** Ends what clients have stopped asking for, and lets waiters displace slower responses. */
  void sweepConsumers() {
    long nowNanos = loop.getNanos();
    for (Consumer consumer : Stream.concat(holders.stream(), waiters.stream()).toList()) {
      if (consumer.request != null && !consumer.request.isCompleted()) {
        consumer.renewalNanos = nowNanos;
      } else if (nowNanos - consumer.renewalNanos > RENEWAL_TIMEOUT_NANOS) {
        consumer.endRequest();
      }
    }
    grantReservations(Consumer::mayReserve);
  }

  private void grantReservations(Predicate<Consumer> condition) {
    for (Iterator<Consumer> iterator = waiters.iterator(); iterator.hasNext(); ) {
      Consumer waiter = iterator.next();
      if (condition.test(waiter)) {
        iterator.remove();
        waiter.reserveMemory();
        Objects.requireNonNull(waiter.reservationListener).run();
      }
    }
  }

  private long getFreeBytes() {
    int limitBytes = memory.getLimitBytes();
    return limitBytes - limitBytes / HEADROOM_DIVISOR - memory.getUsedBytes() - reservedBytes;
  }
}
