package io.quorumlog.storage.cleaner;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.Settings;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.file.OpenFiles;
import io.quorumlog.storage.file.UncachedReader;
import io.quorumlog.storage.producer.ProducerFile;
import io.quorumlog.storage.producer.ProducerFileSet;
import io.quorumlog.storage.segment.Segment;
import io.quorumlog.storage.segment.SegmentReader;
import io.quorumlog.storage.state.Extent;
import io.quorumlog.storage.state.StoreState;
import io.quorumlog.storage.wal.WalSector;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Runs at most one {@link CleanerJob} of each kind, in turns and in bounded steps, so that a long
 * job delays no other. It belongs to the checkpoint worker.
 */
public final class SegmentCleaner {
  /**
   * The outcome of a step.
   *
   * @param throttledBytes the bytes read that count toward the cleaner's rate
   * @param removedBytes the disk space that the next checkpoint frees
   * @param hasChanges whether files were replaced or removed, so that a checkpoint must follow
   */
  public record Step(
      long throttledBytes, boolean hasMoreWork, long removedBytes, boolean hasChanges) {}

  private enum JobKind {
    REWRITE,
    COMPACTION,
    PRODUCER_MERGE
  }

  private static final List<JobKind> JOB_KINDS = List.of(JobKind.values());

  /** Bounds the time for which a checkpoint waits behind a step. */
  private static final int MAX_STEP_BYTES = 4 << 20;

  private static final int PAGE_CACHE_BYTES = 1 << 20;

  /**
   * A compaction reads each new byte twice, and as many compacted bytes again. That much is not
   * throttled, or a log that grows faster than a third of the cleaner's rate would never shrink.
   */
  private static final int COMPACTION_READS_PER_BYTE = 3;

  /**
   * The steps that a compaction may take in one turn while it follows new records. Only its work
   * grows while it waits, and a step of another job can take several times as long.
   */
  private static final int MAX_COMPACTION_STEPS_PER_TURN = 16;

  private final CleanerContext context;
  private final RewritePolicy policy;
  private final long minFreeBytes;
  private final long segmentBytes;
  private final long stepBytes;

  /**
   * The requests that jobs take in partition order, and those that wait until all these are taken.
   */
  private final NavigableMap<PartitionId, CompactionRequest> currentRequests = new TreeMap<>();

  private final Map<PartitionId, CompactionRequest> nextRequests = new TreeMap<>();
  private final Map<JobKind, CleanerJob> jobs = new EnumMap<>(JobKind.class);
  private final Map<JobKind, ByteBuffer> windows = new EnumMap<>(JobKind.class);
  private int lastKindIndex;
  private int turnStepCount;
  private long unthrottledBytes;

  /** Selecting a rewrite visits all segments, so it is repeated only after they have changed. */
  private boolean mayFindRewrite = true;

  public SegmentCleaner(
      NodeRuntime runtime,
      Disk disk,
      Settings settings,
      StoreState state,
      SegmentSet segmentSet,
      ProducerFileSet producerFiles) {
    this.context =
        new CleanerContext(
            runtime,
            disk,
            settings,
            state,
            segmentSet,
            producerFiles,
            new SegmentUsage(state, segmentSet),
            new SegmentReader(OpenFiles.createUncached(disk), PAGE_CACHE_BYTES));
    this.policy = new RewritePolicy(settings, context.usage());
    this.minFreeBytes = settings.get(StorageSettings.MIN_FREE_BYTES);
    this.segmentBytes = settings.get(StorageSettings.SEGMENT_BYTES);
    this.stepBytes = Math.min(MAX_STEP_BYTES, segmentBytes / 16);
  }

  public void recordCheckpoint(CheckpointCost cost) {
    context.usage().recordCheckpoint();
    policy.recordCheckpoint(cost);
    unthrottledBytes =
        COMPACTION_READS_PER_BYTE
            * Math.min(
                segmentBytes, unthrottledBytes / COMPACTION_READS_PER_BYTE + cost.storedBytes());
    mayFindRewrite = true;
  }

  Step runStep(Map<PartitionId, CompactionRequest> requests) throws IOException {
    requests.forEach(
        (partitionId, request) ->
            (currentRequests.containsKey(partitionId) ? currentRequests : nextRequests)
                .put(partitionId, request));
    // No file stays open between steps, where a checkpoint may delete it.
    try (var _ = context.reader()) {
      long usableBytes = context.disk().getUsableBytes();
      long removedBytes = context.segmentSet().getRemovedBytes();
      mayFindRewrite |= context.usage().hasStaleSegments() || isSpaceLow(usableBytes);
      long readBytes = context.usage().measureStaleSegments(context.reader(), stepBytes);
      boolean hasChanges = context.segmentSet().getRemovedBytes() > removedBytes;
      if (usableBytes < minFreeBytes / 16) {
        close();
      }
      JobKind kind = selectJob(usableBytes);
      CleanerJob job = kind == null ? null : jobs.get(kind);
      if (job != null) {
        long jobBytes = job.runStep(stepBytes);
        long exemptBytes = kind == JobKind.COMPACTION ? Math.min(jobBytes, unthrottledBytes) : 0;
        unthrottledBytes -= exemptBytes;
        readBytes += jobBytes - exemptBytes;
        if (job.isFinished()) {
          jobs.remove(kind);
          hasChanges = true;
          mayFindRewrite = true;
        }
      }
      return new Step(
          readBytes,
          job != null || context.usage().hasStaleSegments(),
          context.segmentSet().getRemovedBytes(),
          hasChanges);
    }
  }

  /** Returns whether {@code patch} was applied, so that a checkpoint must follow. */
  public boolean applyPatch(RangePatch patch) throws IOException {
    // A compaction that has mapped the keys of the replaced batches must not copy the new ones.
    close();
    try (var _ = context.reader()) {
      return patch.applyPatch(context, getWindow(JobKind.REWRITE));
    }
  }

  /** Abandons the running jobs. */
  public void close() throws IOException {
    for (CleanerJob job : jobs.values()) {
      job.abortJob();
    }
    jobs.clear();
  }

  /** Returns the next kind in turn that has a job or can start one, or null. */
  private @Nullable JobKind selectJob(long usableBytes) throws IOException {
    if (JOB_KINDS.get(lastKindIndex) == JobKind.COMPACTION
        && jobs.containsKey(JobKind.COMPACTION)
        && unthrottledBytes > 0
        && !isSpaceLow(usableBytes)
        && ++turnStepCount < MAX_COMPACTION_STEPS_PER_TURN) {
      return JobKind.COMPACTION;
    }
    turnStepCount = 0;
    for (int count = 0; count < JOB_KINDS.size(); count++) {
      lastKindIndex = (lastKindIndex + 1) % JOB_KINDS.size();
      JobKind kind = JOB_KINDS.get(lastKindIndex);
      CleanerJob job = jobs.containsKey(kind) ? jobs.get(kind) : startJob(kind, usableBytes);
      if (job != null) {
        jobs.put(kind, job);
        return kind;
      }
    }
    return null;
  }

  private @Nullable CleanerJob startJob(JobKind kind, long usableBytes) throws IOException {
    long availableBytes = usableBytes - minFreeBytes / 8;
    if (availableBytes <= 0) {
      return null;
    }
    return switch (kind) {
      case REWRITE -> startRewrite(availableBytes, isSpaceLow(usableBytes));
      case COMPACTION -> startCompaction();
      case PRODUCER_MERGE -> startProducerMerge(availableBytes);
    };
  }

  private @Nullable CleanerJob startRewrite(long availableBytes, boolean isSpaceLow)
      throws IOException {
    if (!mayFindRewrite) {
      return null;
    }
    mayFindRewrite = false;
    List<Extent> compactionInputs =
        jobs.get(JobKind.COMPACTION) instanceof CompactionJob compaction
            ? compaction.listRemainingInputs()
            : List.of();
    List<Segment> inputs =
        policy.selectInputs(
            context.segmentSet().getSegments(), compactionInputs, availableBytes, isSpaceLow);
    return inputs.isEmpty()
        ? null
        : new SegmentRewrite(context, inputs, getWindow(JobKind.REWRITE));
  }

  private @Nullable CleanerJob startCompaction() {
    if (currentRequests.isEmpty()) {
      currentRequests.putAll(nextRequests);
      nextRequests.clear();
    }
    return currentRequests.isEmpty()
        ? null
        : new CompactionJob(context, currentRequests, getWindow(JobKind.COMPACTION));
  }

  private @Nullable CleanerJob startProducerMerge(long availableBytes) throws IOException {
    List<ProducerFile> inputs = context.producerFiles().selectMergeInputs();
    long outputBytes =
        inputs.stream()
            .flatMap(file -> file.listCopies().stream())
            .mapToLong(Segment::getFileBytes)
            .sum();
    return inputs.isEmpty() || outputBytes > availableBytes / 2
        ? null
        : new ProducerMerge(context, inputs, getWindow(JobKind.PRODUCER_MERGE));
  }

  private boolean isSpaceLow(long usableBytes) {
    return usableBytes / 2 < minFreeBytes;
  }

  private ByteBuffer getWindow(JobKind kind) {
    return windows.computeIfAbsent(
        kind,
        _ ->
            UncachedReader.allocateAlignedBuffer(
                2 * WalSector.getIoBufferBytes(context.settings())));
  }
}
