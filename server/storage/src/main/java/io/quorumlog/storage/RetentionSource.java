package io.quorumlog.storage;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Tells a store how long the records of each topic will stay, so that it can write those that
 * expire together to the same files. It is only a hint, and must be safe to call on any thread.
 */
public interface RetentionSource {
  /**
   * The settings that end the lifetime of a topic's records.
   *
   * @param retentionMillis negative if records never expire by age
   */
  record Retention(long retentionMillis, boolean isSizeLimited, boolean isCompacted) {}

  RetentionSource UNKNOWN = _ -> null;

  /** Returns null if the topic is unknown. */
  @Nullable Retention findRetention(UUID topicId);
}
