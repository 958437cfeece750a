package io.quorumlog.controllerclient;

import io.quorumlog.common.PartitionId;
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
   * endOffset}.
   *
   * @param caughtUpEpoch the last leader epoch whose start the log has durably reached, or -1
   * @param damaged whether records that this replica synced may be missing or unreadable
   * @param leaderHighWatermark the high watermark if this replica leads and every committed record
   *     is below it, and otherwise {@link #NO_HIGH_WATERMARK}
   */
  record ReplicaPosition(
      int caughtUpEpoch, long endOffset, boolean damaged, long leaderHighWatermark) {
    public static final long NO_HIGH_WATERMARK = -1;

    /** The position of a replica that does not lead. */
    public ReplicaPosition(int caughtUpEpoch, long endOffset, boolean damaged) {
      this(caughtUpEpoch, endOffset, damaged, NO_HIGH_WATERMARK);
    }

    @Override
    public String toString() {
      return "(caughtUpEpoch=%d, endOffset=%d, damaged=%b)"
          .formatted(caughtUpEpoch, endOffset, damaged);
    }
  }
}
