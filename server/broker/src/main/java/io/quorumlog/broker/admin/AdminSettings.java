package io.quorumlog.broker.admin;

import io.quorumlog.common.config.Setting;
import java.time.Duration;
import java.util.List;

/** The broker settings of the Metadata and administrative APIs. */
public final class AdminSettings {
  public static final Setting<Boolean> AUTO_CREATE_TOPICS =
      Setting.ofBoolean(
          "auto.create.topics.enable",
          true,
          "Whether a Metadata request may create an unknown topic.");

  public static final Setting<Boolean> DELETE_TOPICS =
      Setting.ofBoolean(
          "delete.topic.enable",
          true,
          "Whether this broker accepts the deletion of topics. Give all brokers the same value.");

  public static final Setting<Duration> METADATA_WAIT =
      Setting.ofMillis(
          "metadata.response.max.wait.ms",
          250,
          1,
          "How long a Metadata or describe request waits for the latest metadata, a pending failover included. A stale reply costs a client its 100 ms backoff.");

  public static final Setting<Duration> REQUEST_TIMEOUT =
      Setting.ofMillis(
          "admin.request.timeout.ms",
          25_000,
          1,
          "How long a request without its own timeout waits for the controller.");

  public static final Setting<Long> CACHE_SIZE_BYTES =
      Setting.ofLong(
          "metadata.response.cache.bytes",
          64L << 20,
          0,
          Long.MAX_VALUE,
          "The memory for the encoded topics of Metadata responses, lowered to fit the JVM. 200,000 partitions take about 9 MiB. A larger response is encoded as its client reads it.");

  public static final Setting<Integer> LARGE_RESPONSE_PARTITION_COUNT =
      Setting.ofInt(
          "metadata.response.offload.partitions",
          10_000,
          1,
          Integer.MAX_VALUE,
          "A Metadata response with this many partitions is encoded on a worker.");

  public static final List<Setting<?>> ALL =
      List.of(
          AUTO_CREATE_TOPICS,
          DELETE_TOPICS,
          METADATA_WAIT,
          REQUEST_TIMEOUT,
          CACHE_SIZE_BYTES,
          LARGE_RESPONSE_PARTITION_COUNT);

  private AdminSettings() {}
}
