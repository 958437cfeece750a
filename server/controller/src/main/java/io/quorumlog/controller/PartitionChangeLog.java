package io.quorumlog.controller;

import io.quorumlog.common.ChangeCause;
import io.quorumlog.common.NodeEvent;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.PartitionGroup;
import io.quorumlog.metadata.PartitionState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs one line for each batch that fences a broker or changes a leader epoch or an ISR. A batch is
 * logged when it is appended, because it may commit after its controller has crashed.
 */
final class PartitionChangeLog {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionChangeLog.class);

  private int leaderEpochCount;
  private int leaderCount;
  private int shrinkCount;
  private int expansionCount;

  private PartitionChangeLog() {}

  static void logChanges(ChangeCause cause, List<MetadataRecord> records, MetadataDelta delta) {
    var counts = new PartitionChangeLog();
    delta.visitChangedGroups(counts::countChanges);
    counts.leaderEpochCount = countLeaderEpochs(records);
    List<Integer> fencedIds = new ArrayList<>();
    for (int brokerId : delta.changedBrokerIds()) {
      if (isUnfenced(delta.previousImage().getBroker(brokerId))
          && !isUnfenced(delta.image().getBroker(brokerId))) {
        fencedIds.add(brokerId);
      }
    }
    if (counts.leaderEpochCount + counts.shrinkCount + counts.expansionCount > 0
        || !fencedIds.isEmpty()) {
      LOG.info(
          NodeEvent.PARTITIONS_CHANGED.getMarker(),
          "cause={} leader_epochs={} leaders={} isr_shrinks={} isr_expansions={} fenced={}",
          cause,
          counts.leaderEpochCount,
          counts.leaderCount,
          counts.shrinkCount,
          counts.expansionCount,
          fencedIds);
    }
  }

  private static int countLeaderEpochs(List<MetadataRecord> records) {
    int count = 0;
    for (MetadataRecord record : records) {
      if (record instanceof MetadataRecord.ChangePartitions changes) {
        for (MetadataRecord.PartitionChange change : changes.changes()) {
          count += change.startsLeaderEpoch() ? Long.bitCount(change.getIndexMask()) : 0;
        }
      } else if (record instanceof MetadataRecord.ChangeReplicas replacement) {
        count += replacement.change().startsLeaderEpoch() ? 1 : 0;
      }
    }
    return count;
  }

  private void countChanges(@Nullable PartitionState previous, PartitionGroup group) {
    if (previous != null) {
      PartitionState current = group.state();
      int count = group.getPartitionCount();
      leaderCount += current.leaderId() != previous.leaderId() ? count : 0;
      shrinkCount += hasIsrMemberOutside(previous, current) ? count : 0;
      expansionCount += hasIsrMemberOutside(current, previous) ? count : 0;
    }
  }

  /** Returns whether the ISR of {@code state} has a member that the ISR of {@code other} lacks. */
  private static boolean hasIsrMemberOutside(PartitionState state, PartitionState other) {
    for (int brokerId : state.replicas()) {
      if (state.isInSync(brokerId) && !other.isInSync(brokerId)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isUnfenced(@Nullable BrokerRegistration broker) {
    return broker != null && broker.state() != BrokerRegistration.State.FENCED;
  }
}
