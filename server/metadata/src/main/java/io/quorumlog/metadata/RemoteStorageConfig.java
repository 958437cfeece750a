package io.quorumlog.metadata;

/**
 * The part of a {@link TopicConfig} that concerns the object store.
 *
 * @param localRetentionMillis negative if only retention removes local records by age
 * @param localRetentionBytes negative if only retention removes local records by size
 */
public record RemoteStorageConfig(
    boolean isEnabled,
    boolean isCopyDisabled,
    boolean deletesOnDisable,
    long localRetentionMillis,
    long localRetentionBytes) {
  static final RemoteStorageConfig DEFAULT = new RemoteStorageConfig(false, false, false, -2, -2);

  /** Returns whether leaders upload records, and drop their local copies. */
  public boolean isOffloading() {
    return isEnabled && !isCopyDisabled;
  }
}
