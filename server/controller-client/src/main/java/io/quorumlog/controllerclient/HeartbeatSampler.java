package io.quorumlog.controllerclient;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.config.Settings;
import io.quorumlog.runtime.EventLoop;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/**
 * The main loop's side of the heartbeats. It passes a sample to the {@link HeartbeatSender} in each
 * interval, and applies that one's view of the quorum.
 */
final class HeartbeatSampler {
  private final EventLoop loop;
  private final EventLoop heartbeatLoop;
  private final LocalReplicas localReplicas;
  private final LongFunction<HeartbeatSample> sampleFactory;
  private final Consumer<QuorumView> viewListener;
  private final long intervalNanos;
  private final HeartbeatSender sender;
  private long lastWalPosition;
  private long syncLatencyNanos;

  /** {@code sampleFactory} receives {@link HeartbeatSample#syncLatencyNanos}. */
  HeartbeatSampler(
      EventLoop loop,
      EventLoop heartbeatLoop,
      Settings settings,
      LocalReplicas localReplicas,
      LongFunction<HeartbeatSample> sampleFactory,
      Consumer<QuorumView> viewListener) {
    this.loop = loop;
    this.heartbeatLoop = heartbeatLoop;
    this.localReplicas = localReplicas;
    this.sampleFactory = sampleFactory;
    this.viewListener = viewListener;
    this.intervalNanos = settings.get(SessionSettings.HEARTBEAT_INTERVAL).toNanos();
    this.sender =
        new HeartbeatSender(
            heartbeatLoop, settings, sampleFactory.apply(0), () -> loop.execute(this::applyView));
  }

  /** Replaces the controllers that receive heartbeats. Any thread may call it. */
  void setControllers(SortedMap<Integer, Endpoint> controllers) {
    heartbeatLoop.execute(() -> sender.setControllers(controllers));
  }

  /** Sends a heartbeat now and in every later interval. */
  void runInterval() {
    loop.scheduleAligned(intervalNanos, this::runInterval);
    // The completion of a sync waits in this loop about as long as this timer has.
    long queueingNanos = loop.getNanos() % intervalNanos;
    long walPosition = localReplicas.getSyncedWalPosition();
    long stallNanos = localReplicas.getSyncStallNanos();
    boolean isIdle = walPosition == lastWalPosition && stallNanos == 0;
    lastWalPosition = walPosition;
    long syncNanos = isIdle ? 0 : Math.max(localReplicas.getLastSyncNanos(), stallNanos);
    syncLatencyNanos = Math.max(0, syncNanos - queueingNanos);
    applyView();
    sendHeartbeat();
  }

  /** Sends a heartbeat ahead of its interval. */
  void sendHeartbeat() {
    HeartbeatSample sample = sampleFactory.apply(syncLatencyNanos);
    heartbeatLoop.execute(() -> sender.sendSample(sample));
  }

  private void applyView() {
    viewListener.accept(sender.getView());
  }
}
