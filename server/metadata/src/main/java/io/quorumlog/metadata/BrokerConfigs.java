package io.quorumlog.metadata;

import io.quorumlog.common.config.Setting;
import io.quorumlog.common.config.Settings;
import io.quorumlog.common.wire.MalformedMessageException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The broker configuration that can change while brokers run. It is independent of registrations,
 * so it outlasts restarts. Immutable.
 *
 * @param overridesByBrokerId the non-empty overrides of each broker, of {@link #CLUSTER_DEFAULT},
 *     of {@link #CONTROLLER_FILE} and of {@link #STORE_LOCATION}
 */
public record BrokerConfigs(SortedMap<Integer, Map<String, String>> overridesByBrokerId) {
  /** The id under which the defaults of all brokers are stored. */
  public static final int CLUSTER_DEFAULT = -1;

  /** The id under which the {@link TopicDefaults} of the controllers' files are stored. */
  public static final int CONTROLLER_FILE = -2;

  /** The id under which the cluster's {@link #STORE_LOCATION_KEY} is stored. */
  public static final int STORE_LOCATION = -3;

  /**
   * The override with the bucket and prefix of the object store that a broker has last reported,
   * after a hash of its endpoint and a space. It is no {@link Setting}, so clients can neither read
   * nor set it.
   */
  public static final String STORE_LOCATION_KEY = "internal.remote.location";

  public static final Setting<Long> LEADER_THROTTLED_RATE =
      defineRate(
          "leader.replication.throttled.rate",
          Long.MAX_VALUE,
          "The catch-up bytes per second that a broker sends for the replicas in leader.replication.throttled.replicas.");
  public static final Setting<Long> FOLLOWER_THROTTLED_RATE =
      defineRate(
          "follower.replication.throttled.rate",
          Long.MAX_VALUE,
          "The catch-up bytes per second that a broker receives for the replicas in follower.replication.throttled.replicas.");
  public static final Setting<Long> REASSIGNMENT_RATE =
      defineRate(
          "replica.reassignment.rate",
          Long.MAX_VALUE,
          "The most bytes per second that a broker sends, and receives, to fill added replicas that no other throttle covers. Copies also slow down while they delay writes. New records come on top, so a move always ends.");
  public static final Setting<Boolean> CORDONED =
      new Setting<>(
          "cordoned.log.dirs",
          "",
          BrokerConfigs::parseCordon,
          "With *, the broker receives no new replicas (KIP-1066).");
  public static final Setting<Boolean> REPAIR_ENABLED =
      Setting.ofBoolean(
          "replica.repair.enable",
          true,
          "Whether the broker's replicas are rebuilt elsewhere if it stays down.");

  /**
   * Setting this cluster default to a list of broker ids confirms that those brokers are stopped.
   * The key is not stored. Kafka's protocol has no request for that statement.
   */
  public static final Setting<String> CONFIRM_STOPPED =
      Setting.ofString(
          "confirm.stopped.brokers",
          "",
          "The ids of brokers whose fenced, unregistered and replaced processes are stopped.");

  public static final int NO_CELL = -1;

  public static final Setting<Integer> CELL =
      Setting.ofInt(
          "broker.cell",
          NO_CELL,
          NO_CELL,
          Integer.MAX_VALUE,
          "The broker's cell. The controller sets it once the cluster has two cells, and again if it is deleted.");

  public static final Setting<Boolean> BALANCER_ENABLED =
      Setting.ofBoolean(
          "balancer.enable",
          true,
          "Whether the balancer moves leaderships and replicas. Copies that have started still complete.");

  public static final Setting<Long> BALANCER_COPY_RATE =
      defineRate(
          "balancer.copy.rate",
          4L << 20,
          "The mean bytes per second that the balancer has one broker copy in order to save requests. Each replica counts as at least 256 KiB.");

  /** The keys that can only be set dynamically. */
  public static final List<Setting<?>> ALL =
      List.of(
          LEADER_THROTTLED_RATE,
          FOLLOWER_THROTTLED_RATE,
          REASSIGNMENT_RATE,
          CORDONED,
          CELL,
          BALANCER_ENABLED,
          BALANCER_COPY_RATE,
          REPAIR_ENABLED,
          defineRate(
              "replica.alter.log.dirs.io.max.bytes.per.second",
              Long.MAX_VALUE,
              "No effect: a broker has one data directory."));

  static final BrokerConfigs EMPTY = new BrokerConfigs(Collections.emptySortedMap());

  public static @Nullable Setting<?> findSetting(String key) {
    return ALL.stream().filter(setting -> setting.key().equals(key)).findFirst().orElse(null);
  }

  /** Returns the keys that are set for exactly {@code brokerId}, sorted. */
  public Map<String, String> getOverrides(int brokerId) {
    return overridesByBrokerId.getOrDefault(brokerId, Map.of());
  }

  /** Returns the broker's own value, or else the cluster's, or else the built-in default. */
  public <T> T getValue(int brokerId, Setting<T> setting) {
    String value = getOverrides(brokerId).get(setting.key());
    if (value == null) {
      value =
          getOverrides(CLUSTER_DEFAULT)
              .getOrDefault(setting.key(), Objects.requireNonNull(setting.defaultValue()));
    }
    return setting.parser().apply(value);
  }

  /** Returns {@code fileSettings} with the dynamic values of {@code brokerId} on top. */
  public Settings applyOverrides(int brokerId, Settings fileSettings) {
    Map<String, String> values = new TreeMap<>(fileSettings.values());
    values.putAll(getOverrides(CLUSTER_DEFAULT));
    values.putAll(getOverrides(brokerId));
    return new Settings(values);
  }

  /**
   * Returns a copy in which {@code brokerId} has exactly {@code overrides}.
   *
   * @throws MalformedMessageException if a value is invalid, which the controller never stores
   */
  public BrokerConfigs replaceOverrides(int brokerId, Map<String, String> overrides) {
    try {
      ALL.stream()
          .filter(setting -> overrides.containsKey(setting.key()))
          .forEach(
              setting ->
                  Objects.requireNonNull(setting.parser().apply(overrides.get(setting.key()))));
    } catch (IllegalArgumentException e) {
      throw new MalformedMessageException(
          "invalid configuration %s of brokerId=%d: %s"
              .formatted(overrides, brokerId, e.getMessage()),
          e);
    }
    SortedMap<Integer, Map<String, String>> result = new TreeMap<>(overridesByBrokerId);
    if (overrides.isEmpty()) {
      result.remove(brokerId);
    } else {
      result.put(brokerId, Collections.unmodifiableSortedMap(new TreeMap<>(overrides)));
    }
    return new BrokerConfigs(Collections.unmodifiableSortedMap(result));
  }

  private static Setting<Long> defineRate(String key, long defaultValue, String description) {
    return Setting.ofLong(key, defaultValue, 1, Long.MAX_VALUE, description);
  }

  private static boolean parseCordon(String text) {
    if (!text.isEmpty() && !text.equals("*")) {
      throw new IllegalArgumentException(
          "expected * or an empty value, because a broker has one data directory");
    }
    return !text.isEmpty();
  }
}
