package io.quorumlog.controllerclient;

import io.quorumlog.common.config.Setting;
import java.time.Duration;
import java.util.List;

/** The settings of a broker's session with the controllers. */
public final class SessionSettings {
  public static final Setting<Duration> HEARTBEAT_INTERVAL =
      Setting.ofMillis(
          "broker.heartbeat.interval.ms",
          100,
          1,
          "The time between a broker's heartbeats to the active controller. A standby gets every tenth.");
  public static final Setting<Duration> STALL_TIMEOUT =
      Setting.ofMillis(
          "broker.stall.timeout.ms",
          2000,
          1,
          "A broker reports a stall of its event loop or WAL sync after this long, or up to four times as long after recent delays or without writes.");
  public static final Setting<Duration> RESPONSE_TIMEOUT =
      Setting.ofMillis(
          "controller.response.timeout.ms",
          1000,
          1,
          "A broker replaces a connection on which a controller has not answered for this long, plus four times the backlog that it reports.");
  public static final Setting<Duration> DUPLICATE_ID_TIMEOUT =
      Setting.ofMillis(
          "broker.duplicate.id.timeout.ms",
          10_000,
          1,
          "A starting broker stops if another live process holds its node.id for this long.");
  public static final Setting<Duration> SHUTDOWN_TIMEOUT =
      Setting.ofMillis(
          "controlled.shutdown.timeout.ms",
          3000,
          1,
          "How long a stopping broker waits for its leaderships to move.");

  public static final List<Setting<?>> ALL =
      List.of(
          HEARTBEAT_INTERVAL,
          STALL_TIMEOUT,
          RESPONSE_TIMEOUT,
          DUPLICATE_ID_TIMEOUT,
          SHUTDOWN_TIMEOUT);

  private SessionSettings() {}
}
