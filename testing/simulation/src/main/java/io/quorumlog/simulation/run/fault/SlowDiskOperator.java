package io.quorumlog.simulation.run.fault;

import io.netty.buffer.Unpooled;
import io.quorumlog.controllerclient.message.LivenessMessage;
import io.quorumlog.runtime.Service;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.Map;

/**
 * Replaces the disk of a slow broker that exceeds {@link #LATENCY_LIMIT} without a fault, as an
 * operator would. With the small files of a run, a write takes several syncs, so the slowest disks
 * that a run draws do that. Every other slow broker must recover by itself, and so must this one on
 * its new disk.
 */
public final class SlowDiskOperator {
  /** The {@code broker.slow.latency.ms} of a run, whose slowest syncs take 30 ms. */
  public static final Duration LATENCY_LIMIT = Duration.ofMillis(120);

  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(10);

  /** A broker recovers within 10 s if at most this share of its heartbeats exceeds the limit. */
  private static final double MAX_EXCEEDING_SHARE = 0.25;

  private final SimulatedCluster cluster;

  /** For each heartbeat of a slow broker since the last check, 1 if it exceeds the limit, or 0. */
  private final Map<Integer, IntSummaryStatistics> samplesByBrokerId = new HashMap<>();

  private boolean isPaused;

  public SlowDiskOperator(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  public void start() {
    cluster.getSimulator().getNetwork().addSendListener(this::recordHeartbeat);
    scheduleCheck();
  }

  /** While faults are injected, a slow broker stays slow, and its latency is not its disk's. */
  public void setPaused(boolean isPaused) {
    this.isPaused = isPaused;
    samplesByBrokerId.clear();
  }

  private void recordHeartbeat(Service service, byte[] frame) {
    if (isPaused || service != Service.HEARTBEAT) {
      return;
    }
    SimulatedMachine sender = cluster.getSimulator().getCurrentMachine();
    for (int brokerId : cluster.getImage().getSlowBrokerIds()) {
      if (cluster.getBroker(brokerId).getMachine().equals(sender)
          && LivenessMessage.CODEC.decodeFully(
                  Unpooled.wrappedBuffer(frame).skipBytes(Integer.BYTES))
              instanceof LivenessMessage.Heartbeat heartbeat) {
        samplesByBrokerId
            .computeIfAbsent(brokerId, _ -> new IntSummaryStatistics())
            .accept(heartbeat.timing().latencyNanos() >= LATENCY_LIMIT.toNanos() ? 1 : 0);
      }
    }
  }

  private void scheduleCheck() {
    cluster.getSimulator().schedule(CHECK_INTERVAL, this::replaceSlowDisks);
  }

  private void replaceSlowDisks() {
    for (int brokerId : cluster.getImage().getSlowBrokerIds()) {
      IntSummaryStatistics samples = samplesByBrokerId.get(brokerId);
      if (samples != null && samples.getAverage() > MAX_EXCEEDING_SHARE) {
        cluster
            .getBroker(brokerId)
            .getMachine()
            .getDisk()
            .setSyncLatency(Duration.ofNanos(150_000), Duration.ofMillis(1));
      }
    }
    samplesByBrokerId.clear();
    scheduleCheck();
  }
}
