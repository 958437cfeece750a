package io.quorumlog.controller;

import io.quorumlog.common.ChangeCause;
import io.quorumlog.common.NodeEvent;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.PartitionGroup;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.runtime.Worker;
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

  /** Counting takes a fifth as long as planning, and a rack's next batch waits for that. */
  private static final int MIN_WORKER_PARTITION_COUNT = 10_000;

  /** Each holds two images. The loss of a rack with a million partitions has about ten. */
  private static final int MAX_QUEUED_BATCH_COUNT = 16;

  private final Worker worker;
  private int queuedBatchCount;

  PartitionChangeLog(Worker worker) {
    this.worker = worker;
  }

  /** Logs a large batch on the worker, so its line can follow those of later batches. */
  void logChanges(ChangeCause cause, List<MetadataRecord> records, MetadataDelta delta) {
    if (delta.changedPartitions().size() < MIN_WORKER_PARTITION_COUNT
        || queuedBatchCount == MAX_QUEUED_BATCH_COUNT) {
      writeLine(cause, records, delta);
      return;
    }
    queuedBatchCount++;
    worker.computeResult(
        () -> {
          writeLine(cause, records, delta);
          return true;
        },
        _ -> queuedBatchCount--);
  }

  private static void writeLine(
      ChangeCause cause, List<MetadataRecord> records, MetadataDelta delta) {
    var counts = new ChangeCounts();
    delta.visitChangedGroups(counts::countChanges);
    int leaderEpochCount = countLeaderEpochs(records);
    List<Integer> fencedIds = new ArrayList<>();
    for (int brokerId : delta.changedBrokerIds()) {
      if (isUnfenced(delta.previousImage().getBroker(brokerId))
          && !isUnfenced(delta.image().getBroker(brokerId))) {
        fencedIds.add(brokerId);
      }
    }
    if (leaderEpochCount + counts.shrinkCount + counts.expansionCount > 0 || !fencedIds.isEmpty()) {
      LOG.info(
          NodeEvent.PARTITIONS_CHANGED.getMarker(),
          "cause={} leader_epochs={} leaders={} isr_shrinks={} isr_expansions={} fenced={}",
          cause,
          leaderEpochCount,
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

  private static final class ChangeCounts {
    int leaderCount;
    int shrinkCount;
    int expansionCount;

    void countChanges(@Nullable PartitionState previous, PartitionGroup group) {
      if (previous != null) {
        PartitionState current = group.state();
        int count = group.getPartitionCount();
        leaderCount += current.leaderId() != previous.leaderId() ? count : 0;
        shrinkCount += hasIsrMemberOutside(previous, current) ? count : 0;
        expansionCount += hasIsrMemberOutside(current, previous) ? count : 0;
      }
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
