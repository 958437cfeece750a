package io.quorumlog.protocol;

import io.quorumlog.common.config.Settings;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.MemoryBudget;
import io.quorumlog.runtime.NodeRuntime;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The broker-wide bound on what client connections hold: request bytes, requests in progress and
 * unsent responses. It has four stages.
 *
 * <ol>
 *   <li>Fetch responses become shorter as the memory fills.
 *   <li>A large request is read only once its whole size is reserved, within half the limit. Every
 *       request that is being read can therefore complete. While others wait, a connection that
 *       keeps its reservation for too long is closed.
 *   <li>Above half the limit, a connection is read only when it has no request in progress and no
 *       unsent response.
 *   <li>Above the limit, connections are closed in the order of held bytes times holding time.
 *       {@link DisplacedConsumers} keeps their clients from doing that to each other again.
 * </ol>
 */
final class ClientMemory {
  /**
   * A request of up to one socket read needs no reservation, so it never waits behind large ones.
   */
  private static final int MAX_UNRESERVED_BYTES = 32 << 10;

  private static final int RESPONSE_ALLOWANCE_DIVISOR = 8;

  /** Larger responses share only the first quarter of the limit. */
  private static final int LARGE_RESPONSE_BYTES = 2 << 20;

  static final long SWEEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** One connection's share. */
  final class Account {
    private final ClientConnection connection;
    private long heldBytes;

    /** The consecutive sweeps that found {@link #heldBytes} above 0. */
    private int holdingSweepCount;

    /** The size of the large request that is being read or waits to be read, or 0. */
    private int requestBytes;

    private long requestSequence;
    private boolean reserved;
    private long reservationNanos;

    private DisplacedConsumers.@Nullable Consumer consumer;
    private boolean mayInheritDisplacement = true;

    private Account(ClientConnection connection) {
      this.connection = connection;
    }

    /** Records what the connection holds now. This may close any connection. */
    void updateHeldBytes() {
      long previousBytes = heldBytes;
      refreshHeldBytes();
      if (getUsedBytes() > getLimitBytes()) {
        closeLargestHolders();
      } else if (displacedConsumers.needsSweep()
          && displacedConsumers.isLarge(previousBytes - heldBytes)) {
        displacedConsumers.grantFreeMemory();
      }
      if (isUnderPressure()) {
        scheduleSweep();
      }
    }

    /** Implements {@link RequestContext#admitRecords}. */
    boolean admitRecords(
        ClientRequest request, Predicate<FetchPosition> isRequested, Runnable listener) {
      if (consumer == null && mayInheritDisplacement) {
        // A connection's first Fetch may lack some of its client's partitions.
        mayInheritDisplacement = displacedConsumers.hasInheritableDisplacement(request);
        consumer = displacedConsumers.inheritDisplacement(request, isRequested);
      }
      return consumer == null || consumer.admitRecords(request, listener);
    }

    /** Implements {@link RequestContext#recordFetchResponse}. */
    void recordFetchResponse(
        ClientRequest request, int recordBytes, Supplier<FetchPosition> position) {
      if (consumer == null && displacedConsumers.isLarge(recordBytes)) {
        consumer = displacedConsumers.createConsumer(request);
      }
      if (consumer != null) {
        consumer.recordResponse(recordBytes, position);
      }
    }

    /** Reserves memory for the request that is arriving, or joins the queue for it. */
    void reserveRequest(int sizeBytes) {
      if (sizeBytes > MAX_UNRESERVED_BYTES && requestBytes == 0) {
        requestBytes = sizeBytes;
        requestSequence = nextRequestSequence++;
        waitingAccounts.add(this);
        grantReservations();
        if (!reserved) {
          runtime.countEvent("protocol.request_waited_for_memory");
          scheduleSweep();
        }
      }
    }

    /** Ends the reservation, or the wait for one. */
    void releaseRequest() {
      if (requestBytes > 0) {
        waitingAccounts.remove(this);
        reservedBytes -= reserved ? requestBytes : 0;
        reserved = false;
        requestBytes = 0;
        grantReservations();
      }
    }

    /**
     * Returns whether to read from the connection, which is {@code busy} if it has an unanswered
     * request or an unsent response.
     */
    boolean permitsReading(boolean busy) {
      return (requestBytes == 0 || reserved) && !(busy && isUnderPressure());
    }

    AtomicLong getEncodingBytes() {
      return encodingBytes;
    }

    int getMaxHeldBytes() {
      return getLimitBytes();
    }

    /** Returns the size for a response that may be shortened: a share of the free memory. */
    int getResponseAllowanceBytes() {
      long shareBytes = (getLimitBytes() / 2 - totalBytes) / RESPONSE_ALLOWANCE_DIVISOR;
      // A few clients that do not read their large responses must not shorten all others.
      long largeShareBytes = 2 * (getLimitBytes() / 4 - totalBytes) / RESPONSE_ALLOWANCE_DIVISOR;
      return (int)
          Math.max(
              MAX_UNRESERVED_BYTES,
              Math.min(shareBytes, Math.max(LARGE_RESPONSE_BYTES, largeShareBytes)));
    }

    void close() {
      accounts.remove(this);
      totalBytes -= heldBytes;
      heldBytes = 0;
      releaseRequest();
      if (consumer != null) {
        consumer.close();
      }
    }

    private void refreshHeldBytes() {
      long currentBytes = connection.getHeldBytes();
      totalBytes += currentBytes - heldBytes;
      heldBytes = currentBytes;
      if (currentBytes == 0) {
        holdingSweepCount = 0;
      }
      if (consumer != null) {
        consumer.recordHeldBytes(connection.getResponseBytes());
      }
    }
  }

  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final int configuredBytes;
  private final long reservationTimeoutNanos;
  private final DisplacedConsumers displacedConsumers;
  private final Set<Account> accounts = new LinkedHashSet<>();

  /** Smallest first, so that a queue of huge requests does not delay ordinary ones. */
  private final TreeSet<Account> waitingAccounts =
      new TreeSet<>(
          Comparator.<Account>comparingInt(account -> account.requestBytes)
              .thenComparingLong(account -> account.requestSequence));

  /** An upper bound, because the transport does not report when a peer has read a response. */
  private long totalBytes;

  /** The responses that workers are encoding, which no connection holds yet. */
  private final AtomicLong encodingBytes = new AtomicLong();

  private long reservedBytes;
  private long nextRequestSequence;
  private boolean sweepScheduled;

  ClientMemory(NodeRuntime runtime, EventLoop loop, Settings settings) {
    this.runtime = runtime;
    this.loop = loop;
    displacedConsumers = new DisplacedConsumers(loop, this);
    configuredBytes = settings.get(ProtocolSettings.MAX_CLIENT_MEMORY_BYTES);
    reservationTimeoutNanos = settings.get(ProtocolSettings.REQUEST_READ_TIMEOUT).toNanos();
  }

  /** Returns the limit on all reservations together, and so on one request. */
  int getMaxReservedBytes() {
    return getLimitBytes() / 2;
  }

  Account openAccount(ClientConnection connection) {
    Account account = new Account(connection);
    accounts.add(account);
    return account;
  }

  /** Returns whether a quarter of the limit stays free with {@code sizeBytes} more. */
  boolean hasSpareBytes(long sizeBytes) {
    return getUsedBytes() + sizeBytes <= getLimitBytes() - getLimitBytes() / 4;
  }

  int getLimitBytes() {
    return runtime
        .getMemoryBudget()
        .limitBytes(MemoryBudget.Pool.CLIENT_CONNECTIONS, configuredBytes);
  }

  /** Connections keep half of the limit, so that one large response does not close them all. */
  long getUsedBytes() {
    return totalBytes + Math.min(encodingBytes.get(), getLimitBytes() / 2);
  }

  private boolean isUnderPressure() {
    return totalBytes > getLimitBytes() / 2;
  }

  /** A request that was legal before the limit shrank may exceed it, and is then read alone. */
  private void grantReservations() {
    while (!waitingAccounts.isEmpty()
        && (reservedBytes == 0
            || reservedBytes + waitingAccounts.first().requestBytes <= getMaxReservedBytes())) {
      Account account = waitingAccounts.removeFirst();
      reservedBytes += account.requestBytes;
      account.reserved = true;
      account.reservationNanos = loop.getNanos();
      account.connection.updateReadEnabled();
    }
  }

  /** Frees a quarter of the limit, which amortizes the pass over all connections. */
  private void closeLargestHolders() {
    accounts.forEach(Account::refreshHeldBytes);
    List<Account> holders =
        accounts.stream()
            .filter(account -> account.heldBytes > 0)
            .sorted(
                Comparator.comparingLong(
                    account -> -account.heldBytes * (1 + account.holdingSweepCount)))
            .toList();
    for (int index = 0; index < holders.size() && !hasSpareBytes(0); index++) {
      Account account = holders.get(index);
      if (account.consumer != null) {
        account.consumer.recordDisplacement();
      }
      account.connection.abortConnection(
          "protocol.memory_limit",
          "it holds %d of %d bytes, with connections.max.memory.bytes=%d"
              .formatted(account.heldBytes, totalBytes, getLimitBytes()));
    }
  }

  void scheduleSweep() {
    if (!sweepScheduled) {
      sweepScheduled = true;
      loop.schedule(SWEEP_INTERVAL_NANOS, this::sweepAccounts);
    }
  }

  /** Runs only under pressure or while requests wait, and once more to resume the connections. */
  private void sweepAccounts() {
    sweepScheduled = false;
    runtime.countEvent("protocol.memory_pressure");
    accounts.forEach(Account::refreshHeldBytes);
    if (getUsedBytes() > getLimitBytes()) {
      closeLargestHolders();
    }
    for (Account account : List.copyOf(accounts)) {
      account.holdingSweepCount += account.heldBytes > 0 ? 1 : 0;
      if (account.reserved
          && !waitingAccounts.isEmpty()
          && loop.getNanos() - account.reservationNanos > reservationTimeoutNanos) {
        account.connection.abortConnection(
            "protocol.request_read_timeout",
            "its request of %d bytes is incomplete after request.read.timeout.ms, and %d others wait for memory"
                .formatted(account.requestBytes, waitingAccounts.size()));
      }
      account.connection.updateReadEnabled();
    }
    displacedConsumers.sweepConsumers();
    if (isUnderPressure() || !waitingAccounts.isEmpty() || displacedConsumers.needsSweep()) {
      scheduleSweep();
    }
  }
}
