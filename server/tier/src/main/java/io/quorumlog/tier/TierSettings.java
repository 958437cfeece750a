package io.quorumlog.tier;

import io.quorumlog.common.config.Setting;
import java.time.Duration;
import java.util.List;

/** The broker settings of the storage tier, apart from the address of the store. */
public final class TierSettings {
  public static final Setting<Duration> TASK_INTERVAL =
      Setting.ofMillis(
          "remote.log.manager.task.interval.ms",
          30_000,
          1,
          "How often a leader checks what to upload, to drop from its disk and to delete from the object store.");

  public static final Setting<Duration> LISTING_INTERVAL =
      Setting.ofMillis(
          "remote.log.listing.interval.ms",
          Duration.ofHours(6).toMillis(),
          1,
          "How often a leader lists a partition's objects again, to find missing and orphaned ones.");

  public static final Setting<Duration> REQUEST_TIMEOUT =
      Setting.ofMillis(
          "remote.log.request.timeout.ms",
          30_000,
          1,
          "The time after which a request to the object store fails and is repeated.");

  public static final Setting<Integer> OBJECT_BYTES =
      Setting.ofInt(
          "remote.log.object.bytes",
          16 << 20,
          1,
          1 << 30,
          "The size of a full object, unless the topic's segment.bytes is smaller or the heap is small.");

  public static final Setting<Integer> TRANSFER_COUNT =
      Setting.ofInt(
          "remote.log.transfer.count",
          4,
          1,
          32,
          "The partitions that upload or verify an object at the same time. Each holds it in the heap.");

  public static final Setting<Integer> CACHE_BYTES =
      Setting.ofInt(
          "remote.log.cache.bytes",
          128 << 20,
          1,
          Integer.MAX_VALUE,
          "The most heap for records that consumers read from the object store.");

  public static final List<Setting<?>> ALL =
      List.of(
          TASK_INTERVAL,
          LISTING_INTERVAL,
          REQUEST_TIMEOUT,
          OBJECT_BYTES,
          TRANSFER_COUNT,
          CACHE_BYTES);

  private TierSettings() {}
}
