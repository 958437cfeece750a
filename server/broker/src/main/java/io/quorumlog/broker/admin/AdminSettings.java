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
          "Whether a Metadata request that permits it creates an unknown topic, with the controller's defaults.");

  public static final Setting<Duration> METADATA_WAIT =
      Setting.ofMillis(
          "metadata.response.max.wait.ms",
          250,
          1,
          "How long a Metadata or describe request may wait for the broker to learn the latest metadata, including the outcome of a broker failure that is being decided. A stale reply costs a client at least its 100 ms retry backoff.");

  public static final Setting<Duration> REQUEST_TIMEOUT =
      Setting.ofMillis(
          "admin.request.timeout.ms",
          25_000,
          1,
          "How long a request that has no timeout of its own waits for the controller.");

  public static final Setting<Long> CACHE_SIZE_BYTES =
      Setting.ofLong(
          "metadata.response.cache.bytes",
          64L << 20,
          0,
          Long.MAX_VALUE,
          "The most memory for the encoded topics that Metadata responses share. The broker lowers it to fit its memory. 200,000 partitions take about 9 MiB.");

  public static final Setting<Integer> LARGE_RESPONSE_PARTITION_COUNT =
      Setting.ofInt(
          "metadata.response.offload.partitions",
          10_000,
          1,
          Integer.MAX_VALUE,
          "A Metadata response with at least this many partitions is encoded on a worker, so that it does not delay produce and fetch requests.");

  public static final List<Setting<?>> ALL =
      List.of(
          AUTO_CREATE_TOPICS,
          METADATA_WAIT,
          REQUEST_TIMEOUT,
          CACHE_SIZE_BYTES,
          LARGE_RESPONSE_PARTITION_COUNT);

  private AdminSettings() {}
}
