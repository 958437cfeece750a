package io.quorumlog.metadata;

import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link TopicConfig} that concerns the object store.
 *
 * @param isDeletionOrdered whether the tier was enabled, and has been disabled with {@code
 *     deletesOnDisable}. {@code !isEnabled} does not suffice, because restored metadata may precede
 *     the enabling.
 * @param pendingDeletion what remains of that order after the tier was enabled again
 * @param localRetentionMillis negative if only retention removes local records by age
 * @param localRetentionBytes negative if only retention removes local records by size
 */
public record RemoteStorageConfig(
    boolean isEnabled,
    boolean isCopyDisabled,
    boolean deletesOnDisable,
    boolean isDeletionOrdered,
    @Nullable PendingDeletion pendingDeletion,
    long localRetentionMillis,
    long localRetentionBytes) {
  /**
   * The override that stores {@code isDeletionOrdered}. It is not in {@link TopicConfigCatalog}, so
   * clients can neither read nor set it.
   */
  public static final String DELETION_ORDERED_KEY = "internal.remote.deletion.ordered";

  static final RemoteStorageConfig DEFAULT =
      new RemoteStorageConfig(false, false, false, false, null, -2, -2);

  /** Returns whether leaders upload records, and drop their local copies. */
  public boolean isOffloading() {
    return isEnabled && !isCopyDisabled;
  }

  /** Returns whether the partition must delete its remote records, and evict no others. */
  public boolean deletesRemoteRecords(int partitionIndex) {
    return isDeletionOrdered
        || (pendingDeletion != null && pendingDeletion.containsPartition(partitionIndex));
  }
}
