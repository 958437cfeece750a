package io.quorumlog.coordinator.log;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.coordinator.group.BackgroundWork;
import io.quorumlog.coordinator.state.CheckpointFragments;
import io.quorumlog.coordinator.state.GroupRecord;
import io.quorumlog.coordinator.state.GroupStore;
import io.quorumlog.coordinator.state.OffsetsLogRecord;
import io.quorumlog.coordinator.state.OffsetsLogRecord.CheckpointChunk;
import io.quorumlog.coordinator.state.StoredGroup;
import io.quorumlog.replication.Replica;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a trimmed log without a complete checkpoint usable again: the leader writes the offsets
 * that the log still holds as the new state. The other offsets and all memberships are lost, so an
 * operator must allow it.
 */
public final class OffsetsLogSalvage {
  private static final Logger LOG = LoggerFactory.getLogger(OffsetsLogSalvage.class);

  private final BackgroundWork background;
  private final Replica replica;
  private final OffsetsLogReader reader;
  private final OffsetsLogWriter writer;
  private final CheckpointWriter checkpointWriter;

  public OffsetsLogSalvage(
      NodeRuntime runtime,
      EventLoop loop,
      BackgroundWork background,
      Replica replica,
      OffsetsLogReader reader,
      LogLimits limits) {
    this.background = background;
    this.replica = replica;
    this.reader = reader;
    writer = new OffsetsLogWriter(loop, replica, reader, limits, () -> FeatureLevels.MIN_SUPPORTED);
    checkpointWriter = new CheckpointWriter(runtime, loop, background.slices(), writer, limits);
  }

  /** The reader must have read the whole log. It has a state once the last chunk is committed. */
  public void writeSalvagedState() {
    List<LogEntry> entries = List.copyOf(reader.getReplay().getDeferredEntries());
    long checkpointOffset = reader.getAppliedOffset();
    background
        .worker()
        .computeResult(
            () -> collectOffsets(entries),
            store -> {
              LOG.warn(
                  "Offsets partition {} continues with the salvaged offsets of groupCount={} groups",
                  replica.getPartitionId(),
                  store.getGroups().size());
              background
                  .worker()
                  .computeResult(
                      store.captureCheckpoint(writer.getClusterLevel()),
                      checkpoint ->
                          checkpointWriter.writeCheckpoint(
                              checkpoint,
                              checkpointOffset,
                              OffsetsLogRecord.ReplacementChunk::new,
                              () -> {}));
            });
  }

  public void cancelWrites() {
    writer.close();
  }

  /**
   * Loads the checkpoint fragments, and then applies the offset changes, each of which is absolute.
   */
  private static GroupStore collectOffsets(List<LogEntry> entries) {
    GroupStore store = new GroupStore();
    List<CheckpointChunk> fragment = new ArrayList<>();
    for (LogEntry entry : entries) {
      if (entry.record() instanceof CheckpointChunk chunk) {
        if (chunk.chunkIndex() != fragment.size()) {
          loadFragment(fragment, store);
          fragment.clear();
        }
        if (chunk.chunkIndex() == fragment.size()) {
          fragment.add(chunk);
        }
      }
    }
    loadFragment(fragment, store);
    for (LogEntry entry : entries) {
      if (entry.record() instanceof GroupRecord record && changesOffsets(record)) {
        store.applyRecord(record, entry.offset());
      }
    }
    return store;
  }

  private static void loadFragment(List<CheckpointChunk> chunks, GroupStore store) {
    for (StoredGroup group : CheckpointFragments.decodeIntactGroups(chunks)) {
      if (!group.getTopicIds().isEmpty()) {
        store.applyRecord(
            new GroupRecord.CommitOffsets(group.getGroupId(), group.takeSnapshots()), 0);
      }
    }
  }

  private static boolean changesOffsets(GroupRecord record) {
    return record instanceof GroupRecord.CommitOffsets
        || record instanceof GroupRecord.CommitOffsetsWithRetention
        || record instanceof GroupRecord.DeleteOffsets
        || record instanceof GroupRecord.DeleteOffsetsV2
        || record instanceof GroupRecord.DeleteTopics
        || record instanceof GroupRecord.DeleteGroup;
  }
}
