package io.quorumlog.coordinator;

import io.quorumlog.common.StartupException;
import io.quorumlog.common.config.Setting;
import io.quorumlog.common.config.Settings;
import io.quorumlog.coordinator.group.GroupLimits;
import io.quorumlog.coordinator.log.LogLimits;
import java.time.Duration;
import java.util.List;

/** The group coordinator's configuration keys. */
public final class CoordinatorSettings {
  public static final Setting<Duration> MIN_SESSION_TIMEOUT =
      Setting.ofMillis(
          "group.min.session.timeout.ms",
          6_000,
          1,
          "The shortest session timeout in a classic group.");
  public static final Setting<Duration> MAX_SESSION_TIMEOUT =
      Setting.ofMillis(
          "group.max.session.timeout.ms",
          1_800_000,
          1,
          "The longest session timeout in a classic group.");
  public static final Setting<Duration> INITIAL_REBALANCE_DELAY =
      Setting.ofMillis(
          "group.initial.rebalance.delay.ms",
          250,
          0,
          "How long the first rebalance of an empty classic group waits for a further member.");
  public static final Setting<Duration> CONSUMER_SESSION_TIMEOUT =
      Setting.ofMillis(
          "group.consumer.session.timeout.ms",
          45_000,
          1,
          "The session timeout of members with group.protocol=consumer.");
  public static final Setting<Duration> CONSUMER_HEARTBEAT_INTERVAL =
      Setting.ofMillis(
          "group.consumer.heartbeat.interval.ms",
          2_000,
          1,
          "How often members with group.protocol=consumer send a heartbeat, and so learn of assignments.");
  public static final Setting<Duration> CONSUMER_ASSIGNMENT_HOLD =
      Setting.ofMillis(
          "group.consumer.assignment.hold.ms",
          1_000,
          0,
          "How long a member with group.protocol=consumer keeps its assignment after gaining a partition without a committed offset. A change would make librdkafka repeat its offset reset.");
  public static final Setting<Integer> MAX_GROUP_COUNT =
      Setting.ofInt(
          "max.groups.per.broker",
          200_000,
          1,
          Integer.MAX_VALUE,
          "The most groups in a broker's replicas of the offsets topic. Empty groups count until they expire or are deleted. Ids with a common prefix leave the last 64th to others.");
  public static final Setting<Integer> MAX_GROUP_SIZE =
      Setting.ofInt(
          "group.max.size",
          2_000,
          1,
          10_000,
          "The most members of one group, and the most unused member ids.");
  public static final Setting<Integer> MAX_GROUP_METADATA_BYTES =
      Setting.ofInt(
          "group.max.metadata.bytes",
          3 << 20,
          1,
          3 << 20,
          "The limit on a group's member metadata, and separately on its assignments.");
  public static final Setting<Integer> MAX_OFFSET_METADATA_BYTES =
      Setting.ofInt(
          "offset.metadata.max.bytes",
          4096,
          0,
          Short.MAX_VALUE,
          "The longest metadata string of a committed offset.");
  public static final Setting<Duration> WRITE_TIMEOUT =
      Setting.ofMillis(
          "offsets.commit.timeout.ms",
          5_000,
          1,
          "How long an offset commit or membership change waits for replication.");
  public static final Setting<Integer> OFFSETS_RETENTION_MINUTES =
      Setting.ofInt(
          "offsets.retention.minutes",
          10_080,
          1,
          Integer.MAX_VALUE,
          "How long a group keeps the offsets of a topic after its last commit there and its last subscriber. Only time with a coordinator counts.");
  public static final Setting<Duration> RETENTION_CHECK_INTERVAL =
      Setting.ofMillis(
          "offsets.retention.check.interval.ms",
          600_000,
          1,
          "How often expired offsets, and groups without members and offsets, are removed.");
  public static final Setting<Integer> CHECKPOINT_INTERVAL_BYTES =
      Setting.ofInt(
          "offsets.checkpoint.interval.bytes",
          1 << 20,
          1,
          Integer.MAX_VALUE,
          "The least growth of an offsets partition between two checkpoints, which let the log before them be deleted.");

  public static final Setting<List<LogLimits.LogStart>> SALVAGED_LOGS =
      new Setting<>(
          "offsets.salvage.partitions",
          "",
          text -> Setting.parseList(text).stream().map(LogLimits.LogStart::parseLogStart).toList(),
          "The offsets partitions without a complete checkpoint that may continue with the offsets they still hold, each as PARTITION:START_OFFSET from the broker's error.");

  public static final Setting<Duration> MAX_TRANSACTION_TIMEOUT =
      Setting.ofMillis(
          "transaction.max.timeout.ms",
          900_000,
          1,
          "The longest transaction.timeout.ms of a producer. An open transaction holds back read_committed consumers.");

  public static final Setting<Duration> TRANSACTIONAL_ID_EXPIRATION =
      Setting.ofMillis(
          "transactional.id.expiration.ms",
          604_800_000,
          1,
          "How long a transactional id is kept after its last transaction. Only time with a coordinator counts.");

  public static final List<Setting<?>> ALL =
      List.of(
          MIN_SESSION_TIMEOUT,
          MAX_SESSION_TIMEOUT,
          INITIAL_REBALANCE_DELAY,
          CONSUMER_SESSION_TIMEOUT,
          CONSUMER_HEARTBEAT_INTERVAL,
          CONSUMER_ASSIGNMENT_HOLD,
          MAX_GROUP_COUNT,
          MAX_GROUP_SIZE,
          MAX_GROUP_METADATA_BYTES,
          MAX_OFFSET_METADATA_BYTES,
          WRITE_TIMEOUT,
          OFFSETS_RETENTION_MINUTES,
          RETENTION_CHECK_INTERVAL,
          CHECKPOINT_INTERVAL_BYTES,
          SALVAGED_LOGS,
          MAX_TRANSACTION_TIMEOUT,
          TRANSACTIONAL_ID_EXPIRATION);

  private CoordinatorSettings() {}

  static GroupLimits readGroupLimits(Settings settings) {
    Duration sessionTimeout = settings.get(CONSUMER_SESSION_TIMEOUT);
    Duration heartbeatInterval = settings.get(CONSUMER_HEARTBEAT_INTERVAL);
    if (heartbeatInterval.compareTo(sessionTimeout) >= 0) {
      throw new StartupException(
          "%s=%d must be below %s=%d"
              .formatted(
                  CONSUMER_HEARTBEAT_INTERVAL.key(),
                  heartbeatInterval.toMillis(),
                  CONSUMER_SESSION_TIMEOUT.key(),
                  sessionTimeout.toMillis()));
    }
    return new GroupLimits(
        settings.get(MIN_SESSION_TIMEOUT),
        settings.get(MAX_SESSION_TIMEOUT),
        settings.get(INITIAL_REBALANCE_DELAY),
        sessionTimeout,
        heartbeatInterval,
        settings.get(CONSUMER_ASSIGNMENT_HOLD),
        settings.get(MAX_GROUP_COUNT),
        settings.get(MAX_GROUP_SIZE),
        settings.get(MAX_GROUP_METADATA_BYTES));
  }

  static LogLimits readLogLimits(Settings settings) {
    return new LogLimits(
        settings.get(WRITE_TIMEOUT),
        settings.get(CHECKPOINT_INTERVAL_BYTES),
        settings.get(SALVAGED_LOGS));
  }
}
