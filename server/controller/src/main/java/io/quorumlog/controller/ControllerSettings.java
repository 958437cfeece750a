package io.quorumlog.controller;

import io.quorumlog.common.config.Setting;
import java.time.Duration;
import java.util.List;

/** The settings of a controller's decisions. */
public final class ControllerSettings {
  public static final Setting<Duration> SESSION_TIMEOUT =
      Setting.ofMillis(
          "broker.session.timeout.ms",
          300,
          20,
          "A broker is fenced when a heartbeat is overdue by this long, or by more if its recent heartbeats were late. A crashed one is fenced at once if a controller majority was connected to it.");
  public static final Setting<Duration> MAX_SESSION_TIMEOUT =
      Setting.ofMillis(
          "broker.session.timeout.max.ms",
          3000,
          20,
          "The longest session timeout. It applies to a broker that has just registered, that only its peers reach, or that is paused but runnable.");
  public static final Setting<Duration> SLOW_LATENCY =
      Setting.ofMillis(
          "broker.slow.latency.ms",
          50,
          0,
          "A broker whose network, disk and pauses add this much to each write, and four times as much as on most brokers, gives up its leaderships and leaves the ISRs that can spare it, unless more than one machine in 50 is slow. 0 turns this off.");
  public static final Setting<Duration> STALL_TIMEOUT =
      Setting.ofMillis(
          "controller.stall.timeout.ms",
          3000,
          100,
          "An active controller resigns if its decision thread makes no progress for this long, or has work and uses no CPU time for a sixth of it.");

  public static final Setting<Duration> FAILBACK_DELAY =
      Setting.ofMillis(
          "leader.failback.delay.ms",
          1000,
          0,
          "Leadership returns to a preferred replica after it has been in sync for this long, unless its broker is still outside the ISR of more than one partition for every 8 that it should lead.");
  public static final Setting<Integer> FAILBACK_BATCH_SIZE =
      Setting.ofInt(
          "leader.failback.batch.size",
          1250,
          1,
          100_000,
          "The most leaderships that return to one broker in one step. Steps are 500 ms apart and start at 4 leaderships. They double up to 128, and further while the event loop and the disk of that broker have not been later than broker.slow.latency.ms, and pause for 5 to 10 s after a delay above broker.session.timeout.ms. On a host with a late broker, one broker in eight gets a step at a time.");
  public static final Setting<Duration> POSITION_CHECKPOINT_INTERVAL =
      Setting.ofMillis(
          "broker.position.checkpoint.interval.ms",
          2000,
          1,
          "How often the brokers' WAL positions are recorded. A disk that is restored to an older state than the last record is detected. Leaders that reach too few replicas for the min ISR are replaced at the same interval.");

  /**
   * Gains: after all replicas lose power, partitions recover unattended although a broker stays
   * down. Off because two disks that were restored to older images then lose acknowledged records.
   * Turn it on where disks are never restored and nobody is on call. See
   * journal/recovery-on-proof.md.
   */
  public static final Setting<Duration> RECOVERY_WAIT =
      Setting.ofMillis(
          "partition.recovery.wait.ms",
          -1,
          -1,
          "After all replicas of a partition have lost power and two have returned, how long the election waits for a broker that is down. -1 waits until it returns or an operator runs `quorumlog recover`. Any other value loses acknowledged records if both returned disks were restored to older images.");

  public static final Setting<Integer> ADMIN_QUEUE_SIZE =
      Setting.ofInt(
          "controller.admin.queue.size",
          1024,
          1,
          1_000_000,
          "The most waiting administrative requests. Brokers retry the excess.");

  public static final List<Setting<?>> ALL =
      List.of(
          SESSION_TIMEOUT,
          MAX_SESSION_TIMEOUT,
          SLOW_LATENCY,
          STALL_TIMEOUT,
          FAILBACK_DELAY,
          FAILBACK_BATCH_SIZE,
          POSITION_CHECKPOINT_INTERVAL,
          RECOVERY_WAIT,
          ADMIN_QUEUE_SIZE);

  private ControllerSettings() {}
}
