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
import io.quorumlog.storage.segment.PageCache;
import io.quorumlog.storage.segment.Segment;
import io.quorumlog.storage.segment.SegmentReader;
import io.quorumlog.storage.state.Extent;
import io.quorumlog.storage.state.LogState;
import io.quorumlog.storage.state.StoreState;
import io.quorumlog.storage.state.TombstoneState;
import io.quorumlog.storage.wal.WalSector;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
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
   * @param temporaryBytes those, and the space that the unfinished work has taken and will return
   * @param hasChanges whether files were replaced or removed, so that a checkpoint must follow
   * @param awaitsCheckpoint whether no job can continue until {@code removedBytes} are freed
   */
  public record Step(
      long throttledBytes,
      boolean hasMoreWork,
      long removedBytes,
      long temporaryBytes,
      boolean hasChanges,
      boolean awaitsCheckpoint) {}

  private enum JobKind {
    REWRITE,
    COMPACTION,
    /** Logs beyond {@code max.compaction.lag.ms} wait only for such logs of their size class. */
    SMALL_OVERDUE_COMPACTION,
    MEDIUM_OVERDUE_COMPACTION,
    LARGE_OVERDUE_COMPACTION,
    UNREADABLE_LOG_COMPACTION,
    PRODUCER_MERGE,
    PRODUCER_REBUILD
  }

  private static final List<JobKind> JOB_KINDS = List.of(JobKind.values());

  /** Bounds the time for which a checkpoint waits behind a step. */
  private static final int MAX_STEP_BYTES = 4 << 20;

  private static final int PAGE_CACHE_BYTES = 3 << 20;

  /**
   * A rewrite reads each input at three positions: among its sparse partitions, among the others,
   * and in its index. A device read costs as much CPU time as copying 16 pages.
   */
  private static final int CACHED_MISS_COUNT = 3 * RewritePolicy.MAX_INPUT_COUNT;

  /**
   * A small log has at most this fraction of {@code log.segment.bytes}, and a large one more than
   * all.
   */
  private static final int SMALL_LOG_DIVISOR = 16;

  /** Limits the direct memory that the jobs for overdue and unreadable logs add. */
  private static final int MAX_OVERDUE_WINDOW_BYTES = 1 << 20;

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

  /** With more segments of free space, the other limits leave room for a rewrite. */
  private static final int MAX_CONSTRAINED_SEGMENT_COUNT = 4;

  /** With less than this fraction of a segment to grow by, compaction would mostly copy. */
  private static final int MIN_GROWTH_DIVISOR = 16;

  private final CleanerContext context;
  private final RewritePolicy policy;
  private final long minFreeBytes;
  private final long segmentBytes;
  private final long stepBytes;

  private final Map<JobKind, CompactionQueue> compactionQueues = new EnumMap<>(JobKind.class);
  private final NavigableMap<PartitionId, ProducerRebuildRequest> rebuildRequests = new TreeMap<>();
  private final Map<JobKind, CleanerJob> jobs = new EnumMap<>(JobKind.class);
  private final Map<JobKind, ByteBuffer> windows = new EnumMap<>(JobKind.class);
  private int lastKindIndex;
  private int turnStepCount;
  private long unthrottledBytes;
  private boolean isFullProducerMergeDue;

  /**
   * What compactions have written and the cleaner has not freed since. A log's old batches occupy
   * their shared segments until those are rewritten.
   */
  private long compactionGrowthBytes;

  /**
   * What compactions may add while the copy of the largest segment still fits above the reserve, or
   * else in the cleaner's part of it. It is {@link Long#MAX_VALUE} if that is no constraint or
   * cannot be achieved.
   */
  private long growthLimitBytes = Long.MAX_VALUE;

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
            new SegmentReader(
                OpenFiles.createUncached(disk),
                new PageCache(PAGE_CACHE_BYTES, CACHED_MISS_COUNT)));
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

  public void requestProducerRebuild(PartitionId partitionId, ProducerRebuildRequest request) {
    rebuildRequests.put(partitionId, request);
  }

  /** Starts the retention of the tombstones below {@code pendingOffset}, unless it has begun. */
  public void dateTombstones(PartitionId partitionId, long pendingOffset, long nowMillis) {
    LogState log = context.state().logs.get(partitionId);
    if (log != null
        && log.tombstones.needsDating(nowMillis)
        && log.tombstones.pendingOffset() == pendingOffset) {
      log.tombstones = new TombstoneState(log.tombstones.removedOffset(), pendingOffset, nowMillis);
    }
  }

  /** Merges all producer files, which finds their damage and writes two intact copies. */
  public void requestFullProducerMerge() {
    isFullProducerMergeDue = true;
  }

  /** After an error, the running jobs are abandoned, and the results that they committed remain. */
  Step runStep(Map<PartitionId, CompactionRequest> requests) throws IOException {
    requests.forEach(this::enqueueCompaction);
    // No file stays open between steps, where a checkpoint may delete it.
    try (var _ = context.reader()) {
      long usableBytes = context.disk().getUsableBytes();
      long removedBytes = context.segmentSet().getRemovedBytes();
      long growthBytes = context.segmentSet().getGrowthBytes();
      if (!jobs.containsKey(JobKind.REWRITE)) {
        growthLimitBytes = computeGrowthLimitBytes(usableBytes, List.of());
      }
      mayFindRewrite |=
          context.usage().hasStaleSegments()
              || isSpaceLow(usableBytes)
              || isCompactionPaused(usableBytes);
      long readBytes = context.usage().measureStaleSegments(context.reader(), stepBytes);
      boolean hasChanges = context.segmentSet().getRemovedBytes() > removedBytes;
      // Failed segments are measured again after a checkpoint, so an idle store needs one too.
      hasChanges |= context.usage().hasFailedSegments();
      growthBytes = recordGrowth(growthBytes);
      JobKind kind = selectJob(usableBytes);
      hasChanges |= policy.hasPostponedRewrite();
      CleanerJob job = kind == null ? null : jobs.get(kind);
      if (job != null) {
        long jobBytes = job.runStep(stepBytes);
        // Readers need the logs that a compaction has committed, however long the job continues.
        hasChanges |= context.segmentSet().getGrowthBytes() != growthBytes;
        long exemptBytes = job instanceof CompactionJob ? Math.min(jobBytes, unthrottledBytes) : 0;
        unthrottledBytes -= exemptBytes;
        readBytes += jobBytes - exemptBytes;
        if (job.isFinished()) {
          jobs.remove(kind);
          hasChanges = true;
          mayFindRewrite = true;
        }
      }
      recordGrowth(growthBytes);
      boolean hasMoreWork = job != null || context.usage().hasStaleSegments();
      boolean isBlocked = !hasMoreWork && isCompactionPaused(usableBytes);
      if (isBlocked && usableBytes > minFreeBytes && context.segmentSet().getRemovedBytes() == 0) {
        // Nothing is left to free, so waiting would not help. The reserve, however, must remain for
        // the rewrites that follow a deletion.
        compactionGrowthBytes = 0;
        hasMoreWork = true;
      }
      return new Step(
          readBytes,
          hasMoreWork,
          context.segmentSet().getRemovedBytes(),
          sumTemporaryBytes(hasMoreWork),
          hasChanges,
          isBlocked && !hasMoreWork);
    } catch (IOException e) {
      mayFindRewrite = true;
      close();
      throw e;
    }
  }

  /** Returns whether {@code patch} was applied, so that a checkpoint must follow. */
  public boolean applyPatch(RangePatch patch) throws IOException {
    LogState log = context.state().logs.get(patch.partitionId());
    if (log == null || !patch.isApplicableTo(log)) {
      return false;
    }
    // A compaction that has mapped the keys of the replaced batches must not copy the new ones.
    close();
    try (var _ = context.reader()) {
      patch.applyPatch(context, log, getWindow(JobKind.REWRITE));
    }
    return true;
  }

  /** Abandons the running jobs. */
  public void close() throws IOException {
    for (JobKind kind : JOB_KINDS) {
      CleanerJob job = jobs.remove(kind);
      if (job != null) {
        job.abortJob();
      }
    }
  }

  private void enqueueCompaction(PartitionId partitionId, CompactionRequest request) {
    JobKind kind = classifyCompaction(context.state().logs.get(partitionId), request);
    compactionQueues.forEach(
        (otherKind, queue) -> {
          if (otherKind != kind) {
            queue.removeRequest(partitionId);
          }
        });
    compactionQueues
        .computeIfAbsent(kind, _ -> new CompactionQueue())
        .putRequest(partitionId, request);
  }

  private JobKind classifyCompaction(@Nullable LogState log, CompactionRequest request) {
    if (log != null && log.hasUnreadableRange()) {
      return JobKind.UNREADABLE_LOG_COMPACTION;
    }
    if (log == null || !log.isCompactionOverdue(request.policy())) {
      return JobKind.COMPACTION;
    }
    long sizeBytes = log.getSizeBytes();
    if (sizeBytes <= segmentBytes / SMALL_LOG_DIVISOR) {
      return JobKind.SMALL_OVERDUE_COMPACTION;
    }
    return sizeBytes <= segmentBytes
        ? JobKind.MEDIUM_OVERDUE_COMPACTION
        : JobKind.LARGE_OVERDUE_COMPACTION;
  }

  private Stream<CompactionJob> streamCompactionJobs() {
    return jobs.values().stream()
        .filter(CompactionJob.class::isInstance)
        .map(CompactionJob.class::cast);
  }

  private boolean isCompacting(PartitionId partitionId) {
    return streamCompactionJobs().anyMatch(job -> job.isCompacting(partitionId));
  }

  private long sumKeyMapBytes() {
    return streamCompactionJobs().mapToLong(CompactionJob::getKeyMapBytes).sum();
  }

  /** Without further work, what compactions have added stays until a rewrite is worthwhile. */
  private long sumTemporaryBytes(boolean hasMoreWork) {
    long removedBytes = context.segmentSet().getRemovedBytes();
    return removedBytes
        + jobs.values().stream().mapToLong(CleanerJob::getOpenOutputBytes).sum()
        + (hasMoreWork || removedBytes > 0 ? compactionGrowthBytes : 0);
  }

  /** Accounts for the change since {@code previousGrowthBytes}, and returns the current value. */
  private long recordGrowth(long previousGrowthBytes) {
    long growthBytes = context.segmentSet().getGrowthBytes();
    compactionGrowthBytes = Math.max(0, compactionGrowthBytes + growthBytes - previousGrowthBytes);
    return growthBytes;
  }

  /**
   * Requires that no rewrite has output, which {@code usableBytes} would lack.
   *
   * @param inputs those of the rewrite that starts now, if any
   */
  private long computeGrowthLimitBytes(long usableBytes, List<Segment> inputs) {
    if (usableBytes - minFreeBytes > MAX_CONSTRAINED_SEGMENT_COUNT * segmentBytes) {
      return Long.MAX_VALUE;
    }
    long copyBytes = policy.sumOutputBytes(inputs);
    for (Segment segment : context.segmentSet().getSegments()) {
      copyBytes = Math.max(copyBytes, policy.sumOutputBytes(List.of(segment)));
    }
    long limitBytes =
        usableBytes
            - minFreeBytes
            + compactionGrowthBytes
            + streamCompactionJobs().mapToLong(CompactionJob::getOpenOutputBytes).sum()
            - copyBytes;
    // The next checkpoint frees the removed bytes, so a limit below zero only waits for that.
    long minLimitBytes = copyBytes / MIN_GROWTH_DIVISOR - context.segmentSet().getRemovedBytes();
    if (limitBytes <= minLimitBytes) {
      limitBytes += StorageSettings.computeCleanerReserveBytes(minFreeBytes);
    }
    return limitBytes > minLimitBytes ? limitBytes : Long.MAX_VALUE;
  }

  /**
   * Compaction waits for rewrites once it has taken a third of the space above the reserve, or
   * about a ninth of what is left of the reserve, or half of {@link #growthLimitBytes}. It exceeds
   * those by at most one segment of its own.
   */
  private boolean isCompactionPaused(long usableBytes) {
    return compactionGrowthBytes
            > Math.min(
                growthLimitBytes / 2,
                Math.max(Math.min(minFreeBytes, usableBytes) / 8, (usableBytes - minFreeBytes) / 2))
        && (streamCompactionJobs().findAny().isPresent()
            || !compactionQueues.values().stream().allMatch(CompactionQueue::isEmpty));
  }

  /** Returns the next kind in turn that has a job or can start one, or null. */
  private @Nullable JobKind selectJob(long usableBytes) throws IOException {
    if (jobs.get(JOB_KINDS.get(lastKindIndex)) instanceof CompactionJob
        && unthrottledBytes > 0
        && !isSpaceLow(usableBytes)
        && !isCompactionPaused(usableBytes)
        && ++turnStepCount < MAX_COMPACTION_STEPS_PER_TURN) {
      return JOB_KINDS.get(lastKindIndex);
    }
    turnStepCount = 0;
    for (int count = 0; count < JOB_KINDS.size(); count++) {
      lastKindIndex = (lastKindIndex + 1) % JOB_KINDS.size();
      JobKind kind = JOB_KINDS.get(lastKindIndex);
      if (compactionQueues.containsKey(kind) && isCompactionPaused(usableBytes)) {
        continue;
      }
      CleanerJob job = jobs.containsKey(kind) ? jobs.get(kind) : startJob(kind, usableBytes);
      if (job != null) {
        jobs.put(kind, job);
        return kind;
      }
    }
    return null;
  }

  private @Nullable CleanerJob startJob(JobKind kind, long usableBytes) throws IOException {
    // However full the disk is, a job whose output is small enough may free space.
    long availableBytes = Math.max(usableBytes - minFreeBytes / 8, usableBytes / 2);
    return switch (kind) {
      case REWRITE -> startRewrite(availableBytes, usableBytes);
      case COMPACTION,
          SMALL_OVERDUE_COMPACTION,
          MEDIUM_OVERDUE_COMPACTION,
          LARGE_OVERDUE_COMPACTION,
          UNREADABLE_LOG_COMPACTION ->
          startCompaction(kind);
      case PRODUCER_MERGE -> startProducerMerge(availableBytes);
      case PRODUCER_REBUILD -> startProducerRebuild();
    };
  }

  private @Nullable CleanerJob startRewrite(long availableBytes, long usableBytes)
      throws IOException {
    if (!mayFindRewrite) {
      return null;
    }
    mayFindRewrite = false;
    RewritePolicy.Urgency urgency =
        isSpaceLow(usableBytes) ? RewritePolicy.Urgency.LOW_SPACE : RewritePolicy.Urgency.NORMAL;
    List<Extent> compactionInputs = List.of();
    if (isCompactionPaused(usableBytes)) {
      urgency = RewritePolicy.Urgency.BLOCKS_COMPACTION;
    } else if (compactionGrowthBytes <= segmentBytes) {
      compactionInputs =
          streamCompactionJobs().flatMap(job -> job.listRemainingInputs().stream()).toList();
    }
    List<Segment> segments = context.segmentSet().getSegments();
    // An output that reaches into the reserve may make the broker refuse writes, so it comes last.
    long headroomBytes = usableBytes - minFreeBytes;
    long preferredBytes = headroomBytes > 0 ? headroomBytes / 2 : availableBytes;
    List<Segment> inputs =
        headroomBytes > 0
            ? policy.selectInputs(
                segments, compactionInputs, preferredBytes, preferredBytes, urgency)
            : List.of();
    long removedBytes = context.segmentSet().getRemovedBytes();
    // A second one waits for the first one's checkpoint, unless writes are refused anyway.
    boolean refusesWrites =
        headroomBytes
                + Math.min(
                    removedBytes + compactionGrowthBytes,
                    StorageSettings.computeCleanerReserveBytes(minFreeBytes))
            <= 0;
    if (inputs.isEmpty() && (refusesWrites || removedBytes == 0)) {
      inputs =
          policy.selectInputs(segments, compactionInputs, availableBytes, preferredBytes, urgency);
    }
    if (inputs.isEmpty()) {
      return null;
    }
    growthLimitBytes = computeGrowthLimitBytes(usableBytes, inputs);
    return new SegmentRewrite(context, inputs, getWindow(JobKind.REWRITE));
  }

  private @Nullable CleanerJob startCompaction(JobKind kind) {
    CompactionQueue queue = compactionQueues.get(kind);
    if (queue == null) {
      return null;
    }
    NavigableMap<PartitionId, CompactionRequest> requests = queue.openRound(this::isCompacting);
    return requests.isEmpty()
        ? null
        : new CompactionJob(
            context,
            requests,
            getWindow(kind),
            kind == JobKind.UNREADABLE_LOG_COMPACTION,
            new CompactionJob.Owner(
                this::sumKeyMapBytes, () -> growthLimitBytes / 4, this::enqueueCompaction));
  }

  private @Nullable CleanerJob startProducerMerge(long availableBytes) throws IOException {
    List<ProducerFile> inputs =
        isFullProducerMergeDue
            ? context.producerFiles().toStored().files()
            : context.producerFiles().selectMergeInputs();
    isFullProducerMergeDue = false;
    long outputBytes =
        inputs.stream()
            .flatMap(file -> file.listCopies().stream())
            .mapToLong(Segment::getFileBytes)
            .sum();
    return inputs.isEmpty() || outputBytes > availableBytes / 2
        ? null
        : new ProducerMerge(context, inputs, getWindow(JobKind.PRODUCER_MERGE));
  }

  private @Nullable CleanerJob startProducerRebuild() {
    while (!rebuildRequests.isEmpty()) {
      Map.Entry<PartitionId, ProducerRebuildRequest> entry = rebuildRequests.pollFirstEntry();
      LogState log = context.state().logs.get(entry.getKey());
      if (log != null
          && (log.snapshot.isAbandoned()
              || log.spill.firstFileNumber() <= entry.getValue().lostSpillNumber())) {
        return new ProducerRebuild(
            context, entry.getKey(), log, entry.getValue(), getWindow(JobKind.PRODUCER_REBUILD));
      }
    }
    return null;
  }

  private boolean isSpaceLow(long usableBytes) {
    return usableBytes / 2 < minFreeBytes;
  }

  private ByteBuffer getWindow(JobKind kind) {
    int fullBytes = 2 * WalSector.getIoBufferBytes(context.settings());
    int sizeBytes =
        kind != JobKind.COMPACTION && compactionQueues.containsKey(kind)
            ? Math.min(fullBytes, MAX_OVERDUE_WINDOW_BYTES)
            : fullBytes;
    return windows.computeIfAbsent(kind, _ -> UncachedReader.allocateAlignedBuffer(sizeBytes));
  }
}
