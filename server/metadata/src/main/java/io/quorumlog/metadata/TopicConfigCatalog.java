package io.quorumlog.metadata;

import io.quorumlog.common.config.Setting;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.metadata.TopicConfigKey.ValueType;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Kafka's topic configuration keys. A key that tunes a mechanism which Quorumlog does not have is
 * validated and stored, because clients and tools set such keys unconditionally, and its
 * documentation says that it has no effect. The defaults are part of the metadata format: all nodes
 * must agree on them.
 */
public final class TopicConfigCatalog {
  private static final long MAX_LONG = Long.MAX_VALUE;
  private static final int MAX_INT = Integer.MAX_VALUE;
  private static final String SHARED_SEGMENTS = "segments are shared by all partitions of a broker";
  private static final String ALWAYS_SYNCED = "every write is synced before it is acknowledged";
  private static final String FIXED_UPLOAD_RULE =
      "segment.bytes, segment.ms and local.retention.ms decide when records are uploaded";

  public static final TopicConfigKey<Integer> MIN_IN_SYNC_REPLICAS =
      defineInt(
          "min.insync.replicas",
          2,
          1,
          MAX_INT,
          "The fewest in-sync replicas with which writes are acknowledged, capped at the replication factor.");

  public static final TopicConfigKey<Integer> MAX_MESSAGE_BYTES =
      defineInt(
          "max.message.bytes",
          1_048_588,
          0,
          MAX_INT,
          "The largest record batch, after compression.");

  private static final TopicConfigKey<String> COMPRESSION_TYPE =
      defineChoice(
          "compression.type",
          List.of("producer", "uncompressed", "gzip", "snappy", "lz4", "zstd"),
          "The codec in which new batches are stored. With any value but producer, the leader converts batches that arrive in another codec.");
  private static final TopicConfigKey<Integer> GZIP_LEVEL =
      defineInt("compression.gzip.level", -1, -1, 9, "The level for compression.type=gzip.");
  private static final TopicConfigKey<Integer> LZ4_LEVEL =
      defineInt("compression.lz4.level", 9, 1, 17, "The level for compression.type=lz4.");
  private static final TopicConfigKey<Integer> ZSTD_LEVEL =
      defineInt("compression.zstd.level", 3, -131_072, 22, "The level for compression.type=zstd.");

  public static final TopicConfigKey<String> TIMESTAMP_TYPE =
      defineChoice(
          "message.timestamp.type",
          List.of("CreateTime", "LogAppendTime"),
          "Whether a record keeps the producer's timestamp (CreateTime) or gets the leader's (LogAppendTime).");

  private static final TopicConfigKey<Long> MAX_TIMESTAMP_AGE_MILLIS =
      defineLong(
          "message.timestamp.before.max.ms",
          MAX_LONG,
          0,
          "With CreateTime, how far in the past a produced record's timestamp may be.");
  private static final TopicConfigKey<Long> MAX_TIMESTAMP_LEAD_MILLIS =
      defineLong(
          "message.timestamp.after.max.ms",
          Duration.ofHours(1).toMillis(),
          0,
          "With CreateTime, how far in the future a produced record's timestamp may be. Later records do not expire before that one.");
  public static final TopicConfigKey<List<String>> CLEANUP_POLICY =
      defineList(
          "cleanup.policy",
          "delete",
          "delete|compact",
          "With delete, old records are removed by retention.ms and retention.bytes. With compact, a record is removed once a later one has its key. Both may be set.");

  public static final TopicConfigKey<Long> RETENTION_MILLIS =
      defineLong(
          "retention.ms",
          Duration.ofDays(7).toMillis(),
          -1,
          "The age after which records may be deleted, or -1 for no limit.");

  public static final TopicConfigKey<Long> RETENTION_BYTES =
      defineLong(
          "retention.bytes",
          -1,
          Long.MIN_VALUE,
          "The partition size above which the oldest records may be deleted, or -1 for no limit.");

  private static final TopicConfigKey<Long> TOMBSTONE_RETENTION_MILLIS =
      defineLong(
          "delete.retention.ms",
          Duration.ofDays(1).toMillis(),
          0,
          "The least time for which compaction keeps a tombstone. Tombstones also stay while a replica is out of sync. As in Kafka, a partition's last record always stays.");
  private static final TopicConfigKey<Long> MIN_COMPACTION_LAG_MILLIS =
      defineLong("min.compaction.lag.ms", 0, 0, "The age below which a record is not compacted.");
  private static final TopicConfigKey<Long> MAX_COMPACTION_LAG_MILLIS =
      defineLong(
          "max.compaction.lag.ms",
          MAX_LONG,
          1,
          "The age of uncompacted records at which a compaction starts, whatever min.cleanable.dirty.ratio is.");
  private static final TopicConfigKey<Long> SEGMENT_MILLIS =
      defineLong(
          "segment.ms",
          Duration.ofDays(7).toMillis(),
          1,
          "The age up to which compaction leaves the newest records, unless max.compaction.lag.ms forces it. It has no effect on retention. In a tiered topic, the longest wait for a full object.");
  private static final TopicConfigKey<Integer> SEGMENT_BYTES =
      defineInt(
          "segment.bytes",
          1 << 30,
          14,
          MAX_INT,
          "The most bytes of a partition that segment.ms leaves uncompacted. A broker that is short of disk space leaves fewer. In a tiered topic, a limit on the size of an object.");
  private static final TopicConfigKey<Double> MIN_DIRTY_RATIO =
      new TopicConfigKey<>(
          ValueType.DOUBLE,
          new Setting<>(
              "min.cleanable.dirty.ratio",
              "0.5",
              TopicConfigCatalog::parseRatio,
              "The share of a partition's bytes that must be uncompacted before it is compacted again."));

  public static final TopicConfigKey<List<String>> THROTTLED_LEADERS =
      defineList(
          "leader.replication.throttled.replicas",
          "",
          "\\*|\\d+:\\d+",
          "The replicas, as partition:broker or *, that send catch-up traffic at leader.replication.throttled.rate.");
  public static final TopicConfigKey<List<String>> THROTTLED_FOLLOWERS =
      defineList(
          "follower.replication.throttled.replicas",
          "",
          "\\*|\\d+:\\d+",
          "The replicas, as partition:broker or *, that receive catch-up traffic at follower.replication.throttled.rate.");

  public static final TopicConfigKey<String> PLACEMENT_GROUP =
      new TopicConfigKey<>(
          ValueType.STRING,
          Setting.ofString(
              "placement.group",
              "",
              "Topics that are created with the same value are placed in the same cell while it has room. Give it to topics that the same clients use."));

  public static final TopicConfigKey<String> PLACEMENT_MODE =
      defineChoice(
          "placement.mode",
          List.of("inferred", "automatic", "manual"),
          "Whether the balancer may move the topic: always (automatic), never (manual), or until an operator has chosen replicas for it at its creation or in a reassignment (inferred).");

  public static final TopicConfigKey<Boolean> REMOTE_STORAGE_ENABLED =
      defineBoolean(
          "remote.storage.enable",
          "Whether leaders copy the records to the brokers' object store. A compacted topic cannot have it.");
  private static final TopicConfigKey<Boolean> REMOTE_COPY_DISABLED =
      defineBoolean(
          "remote.log.copy.disable",
          "Stops uploads and local retention. The remote records stay readable until they expire.");
  private static final TopicConfigKey<Boolean> REMOTE_DELETE_ON_DISABLE =
      defineBoolean(
          "remote.log.delete.on.disable",
          "Must be true to turn remote.storage.enable off, which deletes the records that are only in the object store.");
  private static final TopicConfigKey<Long> LOCAL_RETENTION_MILLIS =
      defineLong(
          "local.retention.ms",
          -2,
          -2,
          "The age after which uploaded records leave the brokers' disks. -2 means retention.ms.");
  private static final TopicConfigKey<Long> LOCAL_RETENTION_BYTES =
      defineLong(
          "local.retention.bytes",
          -2,
          -2,
          "The local size of a partition above which uploaded records leave the brokers' disks. -2 means retention.bytes.");

  private static final SortedMap<String, TopicConfigKey<?>> KEYS =
      indexKeys(
          MIN_IN_SYNC_REPLICAS,
          MAX_MESSAGE_BYTES,
          TIMESTAMP_TYPE,
          CLEANUP_POLICY,
          RETENTION_MILLIS,
          RETENTION_BYTES,
          defineDisabledFeature(
              "unclean.leader.election.enable",
              "a replica that may lack acknowledged records is elected only by 'quorumlog recover', or if an operator has set partition.recovery.wait.ms"),
          REMOTE_STORAGE_ENABLED,
          REMOTE_COPY_DISABLED,
          REMOTE_DELETE_ON_DISABLE,
          defineLong("remote.copy.lag.ms", 0, -1, describeIgnored(FIXED_UPLOAD_RULE)),
          defineLong("remote.copy.lag.bytes", -1, -1, describeIgnored(FIXED_UPLOAD_RULE)),
          LOCAL_RETENTION_MILLIS,
          LOCAL_RETENTION_BYTES,
          SEGMENT_BYTES,
          SEGMENT_MILLIS,
          defineLong("segment.jitter.ms", 0, 0, describeIgnored(SHARED_SEGMENTS)),
          defineInt("segment.index.bytes", 10 << 20, 4, MAX_INT, describeIgnored(SHARED_SEGMENTS)),
          defineInt("index.interval.bytes", 4096, 0, MAX_INT, describeIgnored(SHARED_SEGMENTS)),
          defineLong("file.delete.delay.ms", 60_000, 0, describeIgnored(SHARED_SEGMENTS)),
          defineBoolean("preallocate", describeIgnored(SHARED_SEGMENTS)),
          defineLong("flush.messages", MAX_LONG, 1, describeIgnored(ALWAYS_SYNCED)),
          defineLong("flush.ms", MAX_LONG, 0, describeIgnored(ALWAYS_SYNCED)),
          COMPRESSION_TYPE,
          GZIP_LEVEL,
          LZ4_LEVEL,
          ZSTD_LEVEL,
          TOMBSTONE_RETENTION_MILLIS,
          MIN_COMPACTION_LAG_MILLIS,
          MIN_DIRTY_RATIO,
          MAX_COMPACTION_LAG_MILLIS,
          MAX_TIMESTAMP_AGE_MILLIS,
          MAX_TIMESTAMP_LEAD_MILLIS,
          defineInt(
              "max.decompressed.message.bytes",
              MAX_INT - 8,
              1,
              MAX_INT,
              describeIgnored("each broker's message.max.decompressed.bytes applies")),
          defineBoolean(
              "errors.deadletterqueue.group.enable", describeIgnored("there are no share groups")),
          PLACEMENT_GROUP,
          PLACEMENT_MODE,
          THROTTLED_LEADERS,
          THROTTLED_FOLLOWERS);

  private static final TopicConfig DEFAULT_CONFIG =
      parseConfig(Map.of(), Map.of(), ThrottledReplicas.NONE, ThrottledReplicas.NONE);

  private TopicConfigCatalog() {}

  /** Returns all keys, by name. */
  public static Collection<TopicConfigKey<?>> getKeys() {
    return KEYS.values();
  }

  public static @Nullable TopicConfigKey<?> findKey(String name) {
    return KEYS.get(name);
  }

  /**
   * Returns the effective configuration of a topic.
   *
   * @throws MalformedMessageException if a value is invalid, which the controller never stores
   */
  public static TopicConfig createConfig(TopicDefaults defaults, Map<String, String> overrides) {
    return createConfig(
        defaults, Collections.unmodifiableSortedMap(new TreeMap<>(overrides)), DEFAULT_CONFIG);
  }

  /** Shares {@code overrides}, and the equal throttles of {@code previous}, with the result. */
  private static TopicConfig createConfig(
      TopicDefaults defaults, Map<String, String> overrides, TopicConfig previous) {
    Map<String, String> values = new TreeMap<>(defaults.valuesByTopicKey());
    values.putAll(overrides);
    try {
      return values.isEmpty()
          ? DEFAULT_CONFIG
          : parseConfig(
              overrides, values, previous.throttledLeaders(), previous.throttledFollowers());
    } catch (IllegalArgumentException e) {
      throw new MalformedMessageException(
          "invalid topic configuration %s: %s".formatted(values, e.getMessage()), e);
    }
  }

  /**
   * Returns {@code previous} under {@code defaults}. Both are live for all topics at once, so they
   * share their collections.
   */
  static TopicConfig replaceDefaults(TopicDefaults defaults, TopicConfig previous) {
    return createConfig(defaults, previous.overrides(), previous);
  }

  private static TopicConfig parseConfig(
      Map<String, String> overrides,
      Map<String, String> values,
      ThrottledReplicas previousLeaders,
      ThrottledReplicas previousFollowers) {
    List<String> cleanupPolicies = CLEANUP_POLICY.parseValue(values);
    RemoteStorageConfig remote = parseRemoteStorage(values);
    return new TopicConfig(
        overrides,
        MIN_IN_SYNC_REPLICAS.parseValue(values),
        MAX_MESSAGE_BYTES.parseValue(values),
        parseCompression(values),
        TIMESTAMP_TYPE.parseValue(values).equals("LogAppendTime"),
        MAX_TIMESTAMP_AGE_MILLIS.parseValue(values),
        MAX_TIMESTAMP_LEAD_MILLIS.parseValue(values),
        cleanupPolicies.contains("delete"),
        // A tiered topic can get that policy only from a later cluster-wide default.
        cleanupPolicies.contains("compact") && !remote.isEnabled(),
        RETENTION_MILLIS.parseValue(values),
        Math.max(-1, RETENTION_BYTES.parseValue(values)),
        TOMBSTONE_RETENTION_MILLIS.parseValue(values),
        MIN_COMPACTION_LAG_MILLIS.parseValue(values),
        MAX_COMPACTION_LAG_MILLIS.parseValue(values),
        MIN_DIRTY_RATIO.parseValue(values),
        SEGMENT_MILLIS.parseValue(values),
        SEGMENT_BYTES.parseValue(values),
        previousLeaders.withReplicas(THROTTLED_LEADERS.parseValue(values)),
        previousFollowers.withReplicas(THROTTLED_FOLLOWERS.parseValue(values)),
        remote);
  }

  private static RemoteStorageConfig parseRemoteStorage(Map<String, String> values) {
    String pendingDeletion = values.get(PendingDeletion.KEY);
    var remote =
        new RemoteStorageConfig(
            REMOTE_STORAGE_ENABLED.parseValue(values),
            REMOTE_COPY_DISABLED.parseValue(values),
            REMOTE_DELETE_ON_DISABLE.parseValue(values),
            values.containsKey(RemoteStorageConfig.DELETION_ORDERED_KEY),
            pendingDeletion == null ? null : PendingDeletion.parseValue(pendingDeletion),
            LOCAL_RETENTION_MILLIS.parseValue(values),
            LOCAL_RETENTION_BYTES.parseValue(values));
    return remote.equals(RemoteStorageConfig.DEFAULT) ? RemoteStorageConfig.DEFAULT : remote;
  }

  private static @Nullable TopicCompression parseCompression(Map<String, String> values) {
    return switch (COMPRESSION_TYPE.parseValue(values)) {
      case "uncompressed" -> new TopicCompression("none", 0);
      case "gzip" -> new TopicCompression("gzip", GZIP_LEVEL.parseValue(values));
      case "snappy" -> new TopicCompression("snappy", 0);
      case "lz4" -> new TopicCompression("lz4", LZ4_LEVEL.parseValue(values));
      case "zstd" -> new TopicCompression("zstd", ZSTD_LEVEL.parseValue(values));
      default -> null;
    };
  }

  private static SortedMap<String, TopicConfigKey<?>> indexKeys(TopicConfigKey<?>... keys) {
    SortedMap<String, TopicConfigKey<?>> keysByName = new TreeMap<>();
    for (TopicConfigKey<?> key : keys) {
      keysByName.put(key.getName(), key);
    }
    return Collections.unmodifiableSortedMap(keysByName);
  }

  private static String describeIgnored(String reason) {
    return TopicConfigKey.NO_EFFECT_PREFIX + reason + ".";
  }

  private static TopicConfigKey<Integer> defineInt(
      String name, int defaultValue, int minimum, int maximum, String description) {
    return new TopicConfigKey<>(
        ValueType.INT, Setting.ofInt(name, defaultValue, minimum, maximum, description));
  }

  private static TopicConfigKey<Long> defineLong(
      String name, long defaultValue, long minimum, String description) {
    return new TopicConfigKey<>(
        ValueType.LONG, Setting.ofLong(name, defaultValue, minimum, MAX_LONG, description));
  }

  private static TopicConfigKey<Boolean> defineBoolean(String name, String description) {
    return new TopicConfigKey<>(ValueType.BOOLEAN, Setting.ofBoolean(name, false, description));
  }

  private static TopicConfigKey<Boolean> defineDisabledFeature(String name, String reason) {
    Function<String, Boolean> parser =
        text -> {
          if (!text.equalsIgnoreCase("false")) {
            throw new IllegalArgumentException("expected false, because " + reason);
          }
          return false;
        };
    return new TopicConfigKey<>(
        ValueType.BOOLEAN, new Setting<>(name, "false", parser, "Must be false: " + reason + "."));
  }

  /** The first of {@code choices} is the default. */
  private static TopicConfigKey<String> defineChoice(
      String name, List<String> choices, String description) {
    Function<String, String> parser =
        text -> {
          if (!choices.contains(text)) {
            throw new IllegalArgumentException("expected one of " + choices);
          }
          return text;
        };
    return new TopicConfigKey<>(
        ValueType.STRING, new Setting<>(name, choices.getFirst(), parser, description));
  }

  private static TopicConfigKey<List<String>> defineList(
      String name, String defaultValue, String elementPattern, String description) {
    Function<String, List<String>> parser =
        text -> {
          List<String> elements = TopicConfigKey.splitList(text);
          if (!elements.stream().allMatch(element -> element.matches(elementPattern))) {
            throw new IllegalArgumentException(
                "expected comma-separated elements that match " + elementPattern);
          }
          return elements;
        };
    return new TopicConfigKey<>(
        ValueType.LIST, new Setting<>(name, defaultValue, parser, description));
  }

  private static double parseRatio(String text) {
    double ratio = Double.parseDouble(text);
    if (Double.isNaN(ratio) || ratio < 0 || ratio > 1) {
      throw new IllegalArgumentException("expected a number from 0 to 1");
    }
    return ratio;
  }
}
