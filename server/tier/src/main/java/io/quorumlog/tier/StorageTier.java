package io.quorumlog.tier;

import io.quorumlog.replication.Replica;
import io.quorumlog.storage.ReadableLog.TimestampSearch;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What request handlers use of the storage tier. Each {@code leader} leads at the call. That of
 * {@link #readRecords} may be unconfirmed.
 */
public interface StorageTier {
  /** Returns whether this broker has an object store. */
  boolean isConfigured();

  /**
   * Returns batches from the one that contains {@code fromOffset}, which lies between the earliest
   * offset and the start offset. They end at or below {@code toOffset}, and only the first may
   * exceed {@code maxBytes}. It never waits.
   *
   * @param onProgress after a null result, runs in a later task once another call may succeed. A
   *     client's request passes the same {@link RequestWaiter} to all its calls.
   */
  @Nullable RemoteRecords readRecords(
      Replica leader, long fromOffset, long toOffset, int maxBytes, Runnable onProgress);

  /** Searches both tiers. The callback may run at once, and soon fails if the store is down. */
  void findOffsetByTimestamp(
      Replica leader, long timestampMillis, Consumer<TimestampSearch> callback);

  /** Like {@link #findOffsetByTimestamp}, for the first record with the largest timestamp. */
  void findMaxTimestamp(Replica leader, Consumer<TimestampSearch> callback);

  /**
   * Reports the first offset from the start offset on that has not been uploaded, or nothing if the
   * store does not answer. The callback may run at once.
   */
  void findUploadOffset(Replica leader, Consumer<OptionalLong> callback);

  /** Returns null without an object store. */
  @Nullable TierStatistics collectStatistics();
}
