package io.quorumlog.controllerclient;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.config.Settings;
import io.quorumlog.runtime.EventLoop;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The main loop's side of the heartbeats. It passes a sample to the {@link HeartbeatSender} in each
 * interval, and applies that one's view of the quorum.
 */
final class HeartbeatSampler {
  private final EventLoop loop;
  private final EventLoop heartbeatLoop;
  private final LocalReplicas localReplicas;
  private final Function<HeartbeatSample.Delays, HeartbeatSample> sampleFactory;
  private final Consumer<QuorumView> viewListener;
  private final long intervalNanos;
  private final HeartbeatSender sender;
  private long lastWalPosition;
  private long dueNanos = Long.MAX_VALUE;
  private HeartbeatSample.Delays delays = new HeartbeatSample.Delays(0, 0);

  HeartbeatSampler(
      EventLoop loop,
      EventLoop heartbeatLoop,
      Settings settings,
      LocalReplicas localReplicas,
      Function<HeartbeatSample.Delays, HeartbeatSample> sampleFactory,
      Consumer<QuorumView> viewListener,
      Consumer<List<Integer>> silenceListener) {
    this.loop = loop;
    this.heartbeatLoop = heartbeatLoop;
    this.localReplicas = localReplicas;
    this.sampleFactory = sampleFactory;
    this.viewListener = viewListener;
    this.intervalNanos = settings.get(SessionSettings.HEARTBEAT_INTERVAL).toNanos();
    this.sender =
        new HeartbeatSender(
            heartbeatLoop,
            loop,
            settings,
            sampleFactory.apply(delays),
            () -> loop.execute(this::applyView),
            brokerIds -> loop.execute(() -> silenceListener.accept(brokerIds)));
  }

  /** Replaces the controllers that receive heartbeats. Any thread may call it. */
  void setControllers(SortedMap<Integer, Endpoint> controllers) {
    heartbeatLoop.execute(() -> sender.setControllers(controllers));
  }

  /** Sends a heartbeat now and in every later interval. */
  void runInterval() {
    loop.scheduleAligned(intervalNanos, this::runInterval);
    long nowNanos = loop.getNanos();
    long queueingNanos = Math.max(0, nowNanos - dueNanos);
    dueNanos = (nowNanos / intervalNanos + 1) * intervalNanos;
    long walPosition = localReplicas.getSyncedWalPosition();
    long stallNanos = localReplicas.getSyncStallNanos();
    boolean isIdle = walPosition == lastWalPosition && stallNanos == 0;
    lastWalPosition = walPosition;
    long syncNanos = isIdle ? 0 : Math.max(localReplicas.getLastSyncNanos(), stallNanos);
    delays = new HeartbeatSample.Delays(syncNanos, queueingNanos);
    applyView();
    sendHeartbeat();
  }

  /** Sends a heartbeat ahead of its interval. */
  void sendHeartbeat() {
    HeartbeatSample sample = sampleFactory.apply(delays);
    heartbeatLoop.execute(() -> sender.sendSample(sample));
  }

  private void applyView() {
    viewListener.accept(sender.getView());
  }
}
