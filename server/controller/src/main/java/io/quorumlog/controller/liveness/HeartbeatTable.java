package io.quorumlog.controller.liveness;

import io.quorumlog.common.AdaptiveTimeout;
import io.quorumlog.controllerclient.message.LivenessMessage.Heartbeat;
import io.quorumlog.controllerclient.message.Observation;
import io.quorumlog.controllerclient.message.Observation.Status;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.runtime.PauseAwareClock;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The latest heartbeat and the recent delays of each broker process, by incarnation id. */
final class HeartbeatTable {
  private static final class Entry {
    final AdaptiveTimeout timeout = new AdaptiveTimeout();
    int connectionCount;
    long disconnectNanos = PauseAwareClock.NEVER;

    /** When the latest heartbeat arrived on a connection to this controller, or 0. */
    long directArrivalNanos;

    /** When the next heartbeat to this controller is due, or 0. */
    long dueNanos;

    /** The latest heartbeat, which a standby may have relayed, and its arrival time. */
    Heartbeat heartbeat;

    long arrivalNanos;

    /** The arrival time of the latest heartbeat that reported no stall. */
    long lastProgressNanos;

    /** When the watchdog reported a pause, unless the process has enabled the next report since. */
    long pauseReportNanos = PauseAwareClock.NEVER;

    Entry(Heartbeat heartbeat) {
      this.heartbeat = heartbeat;
    }

    void setHeartbeat(Heartbeat latest, long latestArrivalNanos) {
      heartbeat = latest;
      arrivalNanos = latestArrivalNanos;
      if (!latest.stalled()) {
        lastProgressNanos = latestArrivalNanos;
      }
    }
  }

  private final PauseAwareClock clock;
  private final LivenessTimeouts timeouts;
  private final NodeHeaps heaps;
  private final Supplier<ClusterImage> imageSupplier;
  private final Map<UUID, Entry> entries = new LinkedHashMap<>();

  HeartbeatTable(
      PauseAwareClock clock,
      LivenessTimeouts timeouts,
      NodeHeaps heaps,
      Supplier<ClusterImage> imageSupplier) {
    this.imageSupplier = imageSupplier;
    this.heaps = heaps;
    this.clock = clock;
    this.timeouts = timeouts;
  }

  /** Records a new connection, whose first message is {@code heartbeat}. */
  void recordConnect(Heartbeat heartbeat) {
    getOrCreateEntry(heartbeat).connectionCount++;
  }

  /** Returns whether the process has no connection left. */
  boolean recordDisconnect(UUID incarnationId) {
    Entry entry = Objects.requireNonNull(entries.get(incarnationId));
    entry.disconnectNanos = clock.getNanos();
    if (--entry.connectionCount > 0) {
      return false;
    }
    entry.dueNanos = Math.min(entry.dueNanos, clock.getNanos());
    return true;
  }

  /** Records a heartbeat from a connection, on which the previous one was {@code previous}. */
  void recordHeartbeat(Heartbeat heartbeat, @Nullable Heartbeat previous) {
    Entry entry = getOrCreateEntry(heartbeat);
    long nowNanos = clock.getNanos();
    long gapNanos = nowNanos - entry.directArrivalNanos;
    // A longer gap, or one between two connections, was an outage and predicts no delay.
    if (previous != null && gapNanos < timeouts.maxSessionNanos()) {
      entry.timeout.recordPause(nowNanos, gapNanos - previous.timing().intervalNanos());
    }
    // A broker raises its rate to a standby when the active controller fails. The standby has seen
    // a tenth of its delays until then, and the failover adds to them, so it assumes a long one.
    if (previous != null
        && previous.timing().intervalNanos() > heartbeat.timing().intervalNanos()) {
      entry.timeout.recordDelay(nowNanos, timeouts.sessionNanos());
    }
    entry.directArrivalNanos = nowNanos;
    entry.dueNanos = nowNanos + heartbeat.timing().intervalNanos();
    entry.setHeartbeat(heartbeat, nowNanos);
  }

  /** Records a heartbeat that a standby received at {@code arrivalNanos} or later. */
  void recordRelayedHeartbeat(Heartbeat heartbeat, long arrivalNanos) {
    Entry entry = getOrCreateEntry(heartbeat);
    if (arrivalNanos > entry.arrivalNanos
        && heartbeat.appliedOffset() >= entry.heartbeat.appliedOffset()) {
      entry.setHeartbeat(heartbeat, arrivalNanos);
    }
  }

  /**
   * Records the end of a connection for pause reports. While heartbeats are on time, that is a
   * crash or a reset by the network, and no report.
   */
  void recordPauseReport(UUID incarnationId) {
    Entry entry = entries.get(incarnationId);
    long nowNanos = clock.getNanos();
    if (entry != null
        && nowNanos - entry.directArrivalNanos > 3 * entry.heartbeat.timing().intervalNanos() / 2) {
      entry.pauseReportNanos = nowNanos;
    }
  }

  void clearPauseReport(UUID incarnationId) {
    Entry entry = entries.get(incarnationId);
    if (entry != null) {
      entry.pauseReportNanos = PauseAwareClock.NEVER;
    }
  }

  /**
   * Returns whether the process is reported as paused and runnable. A report also covers a pause
   * that starts before the next one can be sent, unless that takes the maximum session timeout.
   */
  boolean hasPauseReport(UUID incarnationId) {
    Entry entry = entries.get(incarnationId);
    return entry != null
        && entry.pauseReportNanos > entry.directArrivalNanos - timeouts.maxSessionNanos();
  }

  /**
   * Makes the next heartbeat due now. Returns false if it already was, and otherwise the caller
   * must request it.
   */
  boolean expectHeartbeat(UUID incarnationId) {
    Entry entry = entries.get(incarnationId);
    if (entry == null || entry.dueNanos <= clock.getNanos()) {
      return false;
    }
    entry.dueNanos = clock.getNanos();
    return true;
  }

  /** Returns for how long the next heartbeat has been due, which is negative before that. */
  long getOverdueNanos(UUID incarnationId) {
    Entry entry = entries.get(incarnationId);
    return clock.getNanos() - (entry == null ? 0 : entry.dueNanos);
  }

  /** Returns this controller's own observation. Without a heartbeat, silence began at start-up. */
  Observation observeProcess(UUID incarnationId) {
    Entry entry = entries.get(incarnationId);
    return entry == null
        ? new Observation(Status.DISCONNECTED, clock.getNanos())
        : observeEntry(entry);
  }

  /** Returns the observation to report to the active controller. */
  Observation observeAsStandby(UUID incarnationId) {
    Observation observation = observeProcess(incarnationId);
    return observation.status() == Status.DISCONNECTED
            && !hasJustDisconnected(incarnationId, timeouts.getSuspicionNanos())
        ? new Observation(Status.UNCONNECTED, observation.silenceNanos())
        : observation;
  }

  /**
   * Returns the latest heartbeat, or null if there has been none.
   *
   * @param isAlive the combined observation of all controllers
   */
  @Nullable BrokerContact getContact(UUID incarnationId, boolean isAlive) {
    Entry entry = entries.get(incarnationId);
    return entry == null
        ? null
        : new BrokerContact(
            entry.heartbeat,
            clock.getNanos() - entry.arrivalNanos,
            clock.getNanos() - Math.max(entry.dueNanos, entry.arrivalNanos),
            isAlive,
            entry.arrivalNanos - entry.lastProgressNanos);
  }

  @Nullable Heartbeat getHeartbeat(UUID incarnationId) {
    Entry entry = entries.get(incarnationId);
    return entry == null ? null : entry.heartbeat;
  }

  /** A process that has only just registered has no history yet, and its code is not compiled. */
  long getSessionTimeoutNanos(UUID incarnationId) {
    Entry entry = entries.get(incarnationId);
    if (entry == null) {
      return timeouts.sessionNanos();
    }
    return entry.heartbeat.timing().registeredNanos() < timeouts.maxSessionNanos()
        ? timeouts.maxSessionNanos()
        : entry.timeout.getTimeoutNanos(
            clock.getNanos(), timeouts.sessionNanos(), timeouts.maxSessionNanos());
  }

  /** Returns whether the last connection of the process closed within {@code periodNanos}. */
  boolean hasJustDisconnected(UUID incarnationId, long periodNanos) {
    Entry entry = entries.get(incarnationId);
    return entry != null
        && entry.connectionCount == 0
        && entry.disconnectNanos > clock.getNanos() - periodNanos;
  }

  /** Returns whether any process, registered or not, is observed alive here. */
  boolean hasLiveProcess() {
    return entries.values().stream()
        .anyMatch(entry -> observeEntry(entry).status() == Status.ALIVE);
  }

  /** Returns the ids of the brokers for which an unregistered process is observed alive here. */
  IntSet findIdsWithLiveSuccessor(ClusterImage image) {
    IntSet brokerIds = new IntOpenHashSet();
    long nowNanos = clock.getNanos();
    for (Entry entry : entries.values()) {
      if (getStatus(entry, nowNanos) == Status.ALIVE && !isRegistered(entry, image)) {
        brokerIds.add(entry.heartbeat.brokerId());
      }
    }
    return brokerIds;
  }

  /**
   * Returns those of {@code brokers} that this controller does not observe alive, or that report a
   * stall. Nearly all are healthy, so an evaluation visits the others only here.
   */
  List<BrokerRegistration> listUnhealthyBrokers(List<BrokerRegistration> brokers) {
    List<BrokerRegistration> unhealthyBrokers = new ArrayList<>();
    long nowNanos = clock.getNanos();
    for (BrokerRegistration broker : brokers) {
      Entry entry = entries.get(broker.incarnationId());
      if (entry == null
          || entry.heartbeat.stalled()
          || getStatus(entry, nowNanos) != Status.ALIVE) {
        unhealthyBrokers.add(broker);
      }
    }
    return unhealthyBrokers;
  }

  /** Forgets the processes that are neither connected nor registered in {@code image}. */
  void removeStaleEntries(ClusterImage image) {
    entries.values().removeIf(entry -> entry.connectionCount == 0 && !isRegistered(entry, image));
  }

  private static boolean isRegistered(Entry entry, ClusterImage image) {
    BrokerRegistration broker = image.getBroker(entry.heartbeat.brokerId());
    return broker != null && broker.incarnationId().equals(entry.heartbeat.incarnationId());
  }

  private Entry getOrCreateEntry(Heartbeat heartbeat) {
    Entry entry = entries.computeIfAbsent(heartbeat.incarnationId(), _ -> new Entry(heartbeat));
    // Another process with this broker id may exit without ever registering.
    if (isRegistered(entry, imageSupplier.get())) {
      heaps.recordBroker(heartbeat.brokerId(), heartbeat.maxHeapBytes());
    }
    return entry;
  }

  private Observation observeEntry(Entry entry) {
    long nowNanos = clock.getNanos();
    return new Observation(getStatus(entry, nowNanos), nowNanos - entry.directArrivalNanos);
  }

  private Status getStatus(Entry entry, long nowNanos) {
    if (entry.connectionCount == 0) {
      return Status.DISCONNECTED;
    }
    return nowNanos - entry.dueNanos > timeouts.getSuspicionNanos() ? Status.SILENT : Status.ALIVE;
  }
}
