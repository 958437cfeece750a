package io.quorumlog.controllerclient;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.wire.Since;
import io.quorumlog.controllerclient.message.PeerObservation;
import java.util.List;

/** What a broker's data plane reports to the controllers. */
public interface LocalReplicas {
  /**
   * Returns the synced WAL position, which never decreases on an intact disk, even across restarts.
   */
  long getSyncedWalPosition();

  /** Returns the highest leader epoch that any log holds, or -1. Visits every log. */
  int findLastLeaderEpoch();

  /** Returns whether recovery found that synced data is missing or damaged. */
  boolean hasLostSyncedData();

  /** Returns how long the oldest unfinished WAL sync has been running, or 0. */
  long getSyncStallNanos();

  /**
   * Returns whether producers are refused for lack of disk space, or recently were and little has
   * been freed since.
   */
  boolean isDiskNearlyFull();

  /** Returns how long the latest completed WAL sync took, or 0. */
  long getLastSyncNanos();

  /** Returns an observation of each broker that shares a partition with this one. */
  List<PeerObservation> listPeerObservations();

  /**
   * Describes a replica for the recovery of its partition. The controller asks only after this
   * broker has applied a state in which the partition commits nothing. The position includes
   * unsynced mutations, so it may be sent only after {@link #waitForSync}.
   */
  ReplicaPosition describeReplica(PartitionId partitionId);

  /** Runs {@code callback} once every mutation that precedes this call is durable. */
  void waitForSync(Runnable callback);

  /**
   * How complete a replica's log is. Logs are ordered by {@code caughtUpEpoch}, then {@code
   * endOffset}, then {@code startOffset}.
   *
   * @param caughtUpEpoch the last leader epoch whose start the log has durably reached, or -1
   * @param lastEpoch the leader epoch of the last batch, or -1
   * @param startOffset the earliest offset, which a deletion raises and an eviction does not
   * @param damaged whether records that this replica synced may be missing or unreadable
   * @param hasUnreadableTail whether a follower could not copy the records above {@code
   *     highWatermark} while this replica led
   * @param isHighWatermarkCurrent whether this replica leads and every committed record is below
   *     {@code highWatermark}
   * @param walPosition a synced position at which the broker's WAL has this log, or 0
   * @param hasSkippedRecords whether a read error has kept WAL entries out of this log, which a
   *     restart restores if they are readable and the log has not been elected
   */
  record ReplicaPosition(
      int caughtUpEpoch,
      int lastEpoch,
      long startOffset,
      long highWatermark,
      long endOffset,
      boolean damaged,
      boolean hasUnreadableTail,
      boolean isHighWatermarkCurrent,
      long walPosition,
      @Since(value = 9, ignorable = true) boolean hasSkippedRecords) {
    /** The position of a replica that does not lead, and knows of no commit and no deletion. */
    public ReplicaPosition(int caughtUpEpoch, long endOffset, boolean damaged) {
      this(caughtUpEpoch, caughtUpEpoch, 0, 0, endOffset, damaged, false, false, 0, false);
    }

    public ReplicaPosition withWalPosition(long syncedWalPosition) {
      return new ReplicaPosition(
          caughtUpEpoch,
          lastEpoch,
          startOffset,
          highWatermark,
          endOffset,
          damaged,
          hasUnreadableTail,
          isHighWatermarkCurrent,
          syncedWalPosition,
          hasSkippedRecords);
    }

    /** Returns the latest leader epoch that the log has caught up in or holds a batch of. */
    public int getLatestEpoch() {
      return Math.max(caughtUpEpoch, lastEpoch);
    }

    @Override
    public String toString() {
      return "(caughtUpEpoch=%d, lastEpoch=%d, startOffset=%d, highWatermark=%d, endOffset=%d, damaged=%b)"
          .formatted(caughtUpEpoch, lastEpoch, startOffset, highWatermark, endOffset, damaged);
    }
  }
}
