package io.quorumlog.raft;

import io.quorumlog.common.config.Setting;
import java.time.Duration;
import java.util.List;

/** The settings of voters and observers. */
public final class RaftSettings {
  public static final Setting<Duration> ELECTION_TIMEOUT =
      Setting.ofMillis(
          "controller.quorum.election.timeout.ms",
          300,
          30,
          "A voter starts an election after this long without the leader, which sends ten heartbeats in that time and resigns after 1.1 times it without a majority.");
  public static final Setting<Duration> RECOVERY_WAIT =
      Setting.ofMillis(
          "controller.quorum.recovery.wait.ms",
          300,
          10,
          "How long after its start a candidate without a majority of verified voters waits for the remaining voters and brokers.");
  public static final Setting<Duration> WITNESS_CONNECT_WAIT =
      Setting.ofMillis(
          "controller.quorum.witness.connect.wait.ms",
          2000,
          2000,
          "How long after its start a candidate without a majority of verified voters waits for a majority of the witnesses to connect, and an empty controller for the brokers of an existing cluster. A running broker replaces a dead connection within 1.6 s.");
  public static final Setting<Duration> DISK_STALL_TIMEOUT =
      Setting.ofMillis(
          "controller.quorum.disk.stall.timeout.ms",
          1000,
          10,
          "A voter declines leadership after a metadata write that takes this long. A leader resigns only if the others commit five times as fast.");
  public static final Setting<Integer> MAX_MESSAGE_BYTES =
      Setting.ofInt(
          "controller.quorum.message.max.bytes",
          512 * 1024,
          16,
          16 * 1024 * 1024,
          "The size of a snapshot chunk and of a batch of metadata entries. A larger entry is sent alone.");
  public static final Setting<Integer> MAX_SNAPSHOT_TRANSFERS =
      Setting.ofInt(
          "controller.quorum.snapshot.transfers.max",
          8,
          1,
          1024,
          "The most snapshots that one controller sends at a time.");
  public static final Setting<Long> SNAPSHOT_INTERVAL_BYTES =
      Setting.ofLong(
          "metadata.log.max.record.bytes.between.snapshots",
          4 * 1024 * 1024,
          1,
          512 * 1024 * 1024,
          "The same limit in bytes. It is at least the size of the last snapshot.");
  public static final Setting<Integer> SNAPSHOT_INTERVAL_ENTRIES =
      Setting.ofInt(
          "metadata.log.max.entries.between.snapshots",
          10_000,
          1,
          10_000_000,
          "The new metadata entries that trigger a snapshot, less a random share of up to half.");
  public static final Setting<Duration> SOURCE_LAG_TIMEOUT =
      Setting.ofMillis(
          "metadata.fetch.lag.timeout.ms",
          30,
          1,
          "How long a broker waits for entries that another controller has committed before it fetches from that controller.");

  public static final List<Setting<?>> ALL =
      List.of(
          ELECTION_TIMEOUT,
          RECOVERY_WAIT,
          WITNESS_CONNECT_WAIT,
          DISK_STALL_TIMEOUT,
          MAX_MESSAGE_BYTES,
          MAX_SNAPSHOT_TRANSFERS,
          SNAPSHOT_INTERVAL_BYTES,
          SNAPSHOT_INTERVAL_ENTRIES,
          SOURCE_LAG_TIMEOUT);

  private RaftSettings() {}
}
