package io.quorumlog.storage.cleaner;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.Settings;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.file.UncachedReader;
import io.quorumlog.storage.segment.Segment;
import io.quorumlog.storage.segment.SegmentReader;
import io.quorumlog.storage.state.StoreState;
import io.quorumlog.storage.wal.WalSector;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Runs one {@link CleanerJob} at a time, in bounded steps. It belongs to the checkpoint worker. */
public final class SegmentCleaner {
  /**
   * The outcome of a step.
   *
   * @param removedBytes the disk space that the next checkpoint frees
   * @param hasChanges whether a job has finished in this step, so that a checkpoint must follow
   */
  public record Step(long readBytes, boolean hasMoreWork, long removedBytes, boolean hasChanges) {}

  /** Bounds the time for which a checkpoint waits behind a step. */
  private static final int MAX_STEP_BYTES = 4 << 20;

  private final CleanerContext context;

  private final RewritePolicy policy;
  private final long minFreeBytes;
  private final long stepBytes;

  /**
   * The requests that jobs take in partition order, and those that wait until all these are taken.
   */
  private final NavigableMap<PartitionId, CompactionRequest> currentRequests = new TreeMap<>();

  private final Map<PartitionId, CompactionRequest> nextRequests = new TreeMap<>();

  /** Compactions and rewrites alternate, so that neither starves. */
  private boolean prefersCompaction;

  private @Nullable CleanerJob job;

  public SegmentCleaner(
      NodeRuntime runtime, Disk disk, Settings settings, StoreState state, SegmentSet segmentSet) {

    this.context =
        new CleanerContext(
            runtime,
            disk,
            settings,
            state,
            segmentSet,
            new SegmentUsage(state, segmentSet.getSegments()),
            new SegmentReader(disk),
            UncachedReader.allocateAlignedBuffer(2 * WalSector.getIoBufferBytes(settings)));
    this.policy = new RewritePolicy(settings, context.usage());
    this.minFreeBytes = settings.get(StorageSettings.MIN_FREE_BYTES);
    this.stepBytes = Math.min(MAX_STEP_BYTES, settings.get(StorageSettings.SEGMENT_BYTES) / 8);
  }

  public void recordCheckpoint() {
    context.usage().recordCheckpoint(context.segmentSet().getSegments());
  }

  Step runStep(Map<PartitionId, CompactionRequest> requests) throws IOException {
    requests.forEach(
        (partitionId, request) ->
            (currentRequests.containsKey(partitionId) ? currentRequests : nextRequests)
                .put(partitionId, request));
    // No file stays open between steps, where a checkpoint may delete it.
    try (var _ = context.reader()) {
      long usableBytes = context.disk().getUsableBytes();
      long readBytes = 0;
      if (job == null) {
        readBytes = context.usage().measureStaleSegments(context.reader(), stepBytes);
        job = startJob(usableBytes);
      } else if (usableBytes < minFreeBytes / 16) {
        close();
        return new Step(0, false, context.segmentSet().getRemovedBytes(), false);
      }
      boolean hasChanges = false;
      if (job != null) {
        readBytes += job.runStep(stepBytes);
        hasChanges = job.isFinished();
        job = hasChanges ? null : job;
      }
      return new Step(
          readBytes,
          hasChanges || job != null || context.usage().hasStaleSegments(),
          context.segmentSet().getRemovedBytes(),
          hasChanges);
    }
  }

  /** Returns whether {@code patch} was applied, so that a checkpoint must follow. */
  public boolean applyPatch(RangePatch patch) throws IOException {
    // A compaction that has mapped the keys of the replaced batches must not copy the new ones.
    close();
    try (var _ = context.reader()) {
      return patch.applyPatch(context);
    }
  }

  /** Abandons the running job. */
  public void close() throws IOException {
    if (job != null) {
      job.abortJob();
      job = null;
    }
  }

  private @Nullable CleanerJob startJob(long usableBytes) throws IOException {
    List<Segment> inputs =
        policy.selectInputs(
            context.segmentSet().getSegments(),
            Math.max(0, usableBytes - minFreeBytes / 8),
            usableBytes / 2 < minFreeBytes);
    if (currentRequests.isEmpty()) {
      currentRequests.putAll(nextRequests);
      nextRequests.clear();
    }
    prefersCompaction = !prefersCompaction;
    if (!currentRequests.isEmpty()
        && (prefersCompaction || inputs.isEmpty())
        && usableBytes >= minFreeBytes / 8) {
      return new CompactionJob(context, currentRequests);
    }
    return inputs.isEmpty() ? null : new SegmentRewrite(context, inputs);
  }
}
