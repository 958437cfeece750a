package io.quorumlog.storage;

import io.quorumlog.common.PartitionId;
import io.quorumlog.runtime.DiskFullException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * All partition logs of one broker. Each mutation is a WAL entry that takes effect in memory at
 * once. After a crash, a prefix of the mutations survives that includes all below the synced
 * position. A write or sync error halts the node.
 */
public interface LogStore {
  /** Open transactions need memory beyond the limit in order to end without an abort. */
  int MAX_TRANSACTION_LOAD_PERCENT = 200;

  /** Returns the log of {@code partitionId}. An absent log is created empty, with no I/O. */
  PartitionLog openLog(PartitionId partitionId);

  /** Returns the partitions that have stored state. */
  List<PartitionId> listPartitions();

  /**
   * Returns the lowest id of a log above {@code previous}, or of any log if that is null. Returns
   * null if there is none.
   */
  @Nullable PartitionId findNextPartition(@Nullable PartitionId previous);

  /** Returns the feature level whose formats the store writes. It survives restarts. */
  int getFeatureLevel();

  /** Adopts the committed {@code clusterLevel} as a mutation, if that is a higher one. */
  void raiseFeatureLevel(int clusterLevel);

  /** Sets the source that later checkpoints use. */
  void setRetentionSource(RetentionSource source);

  /** Deletes a log. A later {@link #openLog} returns an empty one. */
  void deleteLog(PartitionId partitionId);

  /** Returns the WAL position after the latest mutation. Positions grow across restarts. */
  long getAppendedPosition();

  /**
   * Returns the position below which all mutations are durable. Everything that recovery returned
   * is.
   */
  long getSyncedPosition();

  /**
   * Returns the WAL position that the previous process left on this disk. The entries that start-up
   * has restored from retained files lie above it, so they cannot hide a rollback.
   */
  long getRecoveredPosition();

  /**
   * Starts writing and syncing all mutations so far, at once or when the running sync ends. The
   * caller decides how often.
   */
  void requestSync();

  /**
   * Calls {@code listener} each time that the synced position advances or {@link
   * #isAcceptingAppends}, {@link #isAcceptingCatchUp} or {@link #isAcceptingNewProducers} becomes
   * true.
   */
  void addSyncListener(Runnable listener);

  /** Calls {@code listener} after each checkpoint, which can make a compaction due. */
  void addCheckpointListener(Runnable listener);

  /** Returns false while unwritten data exceeds its bound. Callers then stop adding batches. */
  boolean isAcceptingAppends();

  /**
   * Turns false well before {@link #isAcceptingAppends}, so that copying a backlog stops no live
   * write.
   */
  boolean isAcceptingCatchUp();

  /**
   * Turns false well before the growth of producer state stops all appends here or on a follower.
   * Only the first batch of a producer in a partition has to wait for it.
   */
  boolean isAcceptingNewProducers();

  /**
   * Returns false while the aborted transactions of all logs fill their memory, or {@link
   * #getTransactionLoadPercent} is at its maximum.
   */
  boolean isAcceptingTransactions();

  /** Returns how much of that memory the open and aborted transactions take, up to the maximum. */
  int getTransactionLoadPercent();

  /** Returns whether free space is below the reserve, so that producers must be refused. */
  boolean isDiskNearlyFull();

  /**
   * Returns whether so much of the reserve is used that no batch may be appended. The margin lets
   * followers store what leaders accepted, and consumer groups continue.
   */
  boolean isDiskFull();

  /** Returns how much more can be stored before {@link #isDiskNearlyFull}. */
  long getHeadroomBytes();

  /**
   * Returns how much more the copies of moved replicas may store. They leave one and a half times
   * the reserve free, so that producers are not refused because of them.
   */
  long getCopyHeadroomBytes();

  /** Returns how long the running sync has taken so far, or 0. */
  long getSyncStallNanos();

  /** Returns how long the latest completed WAL sync took, or 0. */
  long getLastSyncNanos();

  /**
   * Returns whether, at start-up, any log was damaged or a loss was unacknowledged. A torn tail is
   * not a loss.
   */
  boolean hasLostSyncedData();

  /**
   * Returns whether start-up has kept WAL entries that it could not read. A later start-up applies
   * them to the logs that still have their lost tails.
   */
  boolean hasSkippedWalEntries();

  /**
   * Declares that every partition assigned to this broker has been opened. Lost WAL entries may
   * have created logs, so from a loss until this call, across restarts, an absent log opens with
   * {@link PartitionLog.Damage#LOST_TAIL}. Does nothing if there was no loss.
   */
  void acknowledgeLostSyncedData();

  /** Calls {@code listener} when a running broker finds that a log is damaged. */
  void addDamageListener(Consumer<PartitionId> listener);

  /**
   * Syncs, closes the files and calls {@code onClosed}. If that sync finds no space, calls {@code
   * onDiskFull} instead, after which the synced position is final too.
   */
  void close(Runnable onClosed, Consumer<DiskFullException> onDiskFull);
}
