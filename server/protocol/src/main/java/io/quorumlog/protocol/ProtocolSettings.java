package io.quorumlog.protocol;

import io.quorumlog.common.config.Setting;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Limits on client connections. */
public final class ProtocolSettings {
  public static final Setting<Integer> MAX_REQUEST_BYTES =
      Setting.ofInt("socket.request.max.bytes", 100 << 20, 1024, 1 << 30, "The largest request.");
  public static final Setting<Integer> MAX_CONNECTIONS =
      Setting.ofInt(
          "max.connections",
          100_000,
          1,
          Integer.MAX_VALUE,
          "The most client connections, lowered to fit the JVM and to half of the file descriptor limit.");
  public static final Setting<Integer> MAX_CONNECTIONS_PER_IP =
      Setting.ofInt(
          "max.connections.per.ip",
          20_000,
          0,
          Integer.MAX_VALUE,
          "The most client connections from one address.");
  public static final Setting<Map<String, Integer>> MAX_CONNECTIONS_PER_IP_OVERRIDES =
      new Setting<>(
          "max.connections.per.ip.overrides",
          "",
          ProtocolSettings::parseHostLimits,
          "Other limits for single addresses, as address:count separated by commas.");

  public static final Setting<Integer> MAX_CONNECTION_RATE =
      Setting.ofInt(
          "max.connection.creation.rate",
          Integer.MAX_VALUE,
          1,
          Integer.MAX_VALUE,
          "The most new client connections per second. Further ones wait up to a second, or are closed.");

  /** The keys that can also be set dynamically. */
  public static final List<Setting<?>> CONNECTION_LIMITS =
      List.of(
          MAX_CONNECTIONS,
          MAX_CONNECTIONS_PER_IP,
          MAX_CONNECTIONS_PER_IP_OVERRIDES,
          MAX_CONNECTION_RATE);

  public static final Setting<Duration> MAX_IDLE_TIME =
      Setting.ofMillis(
          "connections.max.idle.ms",
          600_000,
          10,
          "A client connection with no traffic and no pending request is closed after this long.");
  public static final Setting<Integer> MAX_IN_FLIGHT_REQUESTS =
      Setting.ofInt(
          "connection.max.in.flight.requests",
          1024,
          1,
          1 << 20,
          "The unanswered requests at which reading from a client connection stops.");
  public static final Setting<Integer> MAX_BUFFERED_RESPONSE_BYTES =
      Setting.ofInt(
          "connection.max.buffered.response.bytes",
          64 << 20,
          1024,
          1 << 30,
          "The unsent responses at which a connection is closed. Reading from it stops at a sixteenth of this.");

  public static final Setting<Integer> MAX_CLIENT_MEMORY_BYTES =
      Setting.ofInt(
          "connections.max.memory.bytes",
          256 << 20,
          1 << 17,
          Integer.MAX_VALUE,
          "The memory for all clients' requests and unsent responses, lowered to fit the JVM. Above half of it reads slow down, and above it the connections that have held the most for the longest are closed. One request may use half.");
  public static final Setting<Duration> REQUEST_READ_TIMEOUT =
      Setting.ofMillis(
          "request.read.timeout.ms",
          5_000,
          10,
          "How long a client may take to send a large request while others wait for memory.");
  public static final Setting<Integer> MAX_REQUEST_FIELDS =
      Setting.ofInt(
          "request.max.fields",
          500_000,
          100,
          Integer.MAX_VALUE,
          "The most fields in a request, lowered to fit the JVM. A partition takes 4 to 8.");

  /**
   * Shortens a stall of 30 to 60 s to about 1 s. It is off because the retries store some batches
   * twice. Enable it if producers cannot use idempotence, and consumers tolerate duplicates. See
   * journal/silent-brokers.md.
   */
  static final Setting<Boolean> RELEASE_ACCEPTS_DUPLICATES =
      Setting.ofBoolean(
          "silent.broker.duplicates.accept",
          false,
          "Whether producers without idempotence are freed from a silent broker too, although they then repeat batches that may be stored.");

  public static final List<Setting<?>> ALL =
      List.of(
          MAX_REQUEST_BYTES,
          MAX_CONNECTIONS,
          MAX_CONNECTIONS_PER_IP,
          MAX_CONNECTIONS_PER_IP_OVERRIDES,
          MAX_CONNECTION_RATE,
          MAX_IDLE_TIME,
          MAX_IN_FLIGHT_REQUESTS,
          MAX_BUFFERED_RESPONSE_BYTES,
          MAX_CLIENT_MEMORY_BYTES,
          REQUEST_READ_TIMEOUT,
          MAX_REQUEST_FIELDS,
          RELEASE_ACCEPTS_DUPLICATES);

  private ProtocolSettings() {}

  private static Map<String, Integer> parseHostLimits(String text) {
    Map<String, Integer> limits = new TreeMap<>();
    for (String entry : Setting.parseList(text)) {
      int separatorIndex = entry.lastIndexOf(':');
      if (!entry.matches(".+:[0-9]+")
          || !ClientAddresses.isCanonicalAddress(entry.substring(0, separatorIndex))) {
        throw new IllegalArgumentException(
            "expected address:count with %s, got '%s'"
                .formatted(ClientAddresses.EXPECTED_FORM, entry));
      }
      limits.put(
          entry.substring(0, separatorIndex),
          Integer.parseInt(entry.substring(separatorIndex + 1)));
    }
    return limits;
  }
}
