package io.quorumlog.storage.wal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.Settings;
import io.quorumlog.runtime.DiskFullException;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.MemoryBudget;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.Worker;
import io.quorumlog.storage.MarkerBatch;
import io.quorumlog.storage.OffsetRange;
import io.quorumlog.storage.RemoteSummary;
import io.quorumlog.storage.RetentionSource;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.state.BatchBlock;
import io.quorumlog.storage.state.WalEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The event loop's side of the WAL: appends to memory and runs one group commit at a time on a
 * worker.
 */
public final class WriteAheadLog {
  /** A frame's headers stay in memory if the frame is at least this many times larger. */
  private static final int MIN_FRAME_TO_HEADERS_RATIO = 16;

  private static final long DISK_FULL_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** On a fast disk, appends continue until the unsynced bytes would take it this long. */
  private static final long UNSYNCED_LIMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A smaller share of {@code log.wal.bypass.bytes} saves too little for its reference. */
  private static final int MAX_BATCH_COUNT_PER_RUN = 8;

  /** Replay needs the whole batch of a transaction marker. */
  private static final int MIN_BYPASS_BATCH_BYTES = MarkerBatch.SIZE_BYTES + 1;

  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final Worker syncWorker;
  private final WalFileWriter fileWriter;
  private final OpenSegments openSegments;
  private final int minBypassBatchBytes;
  private final WalBuffer buffer;
  private final long baseUnsyncedBytes;
  private final long maxUnsyncedBytes;
  private final Runnable onSynced;
  private Runnable diskFullListener = () -> {};
  private final ByteBuf entryHeader =
      Unpooled.wrappedBuffer(ByteBuffer.allocateDirect(WalEntry.HEADER_BYTES));

  /** The last checkpoint's tail frames and the frames synced since, sorted by position. */
  private final List<WalFrame> frames;

  /** The frames with headers that no checkpoint has taken yet. */
  private List<SyncedFrame> framesWithHeaders = new ArrayList<>();

  private List<OpenSegments.Batch> nextFrameLargeBatches = new ArrayList<>();

  /** The partitions of the large batches of all frames since the last {@link #closeSegments}. */
  private Set<PartitionId> largeBatchPartitionIds = new LinkedHashSet<>();

  private RetentionSource retentionSource = RetentionSource.UNKNOWN;

  /** Frames from here on may have references. */
  private long minBypassPosition = Long.MAX_VALUE;

  /** The open segments are closed before a frame from here on is written. */
  private long segmentEndPosition = Long.MAX_VALUE;

  /** The partitions with large batches in the segments that were closed last. */
  private Set<PartitionId> closedPartitionIds = Set.of();

  private long nextFrameHeaderBytes;
  private WalCursor syncedCursor;
  private long diskBytesSinceCheckpoint;
  private long requestedPosition;

  /** When the running sync started, or 0. It stays set after an error, so no other sync starts. */
  private long syncStartNanos;

  /** The end of the frame that the running or the last sync writes. */
  private long submittedPosition;

  /** Set while that frame waits for disk space. */
  private @Nullable DiskFullException diskFullError;

  private long lastSyncNanos;
  private long unsyncedLimitBytes;
  private boolean isClosed;

  /** Once a sync has reached this position, no further one starts. */
  private long closePosition = Long.MAX_VALUE;

  public WriteAheadLog(
      NodeRuntime runtime,
      EventLoop loop,
      Settings settings,
      WalFileWriter fileWriter,
      OpenSegments openSegments,
      List<WalFrame> frames,
      WalCursor end,
      Runnable onSynced) {
    this.runtime = runtime;
    this.loop = loop;
    this.syncWorker = loop.createWorker("wal-sync");
    this.fileWriter = fileWriter;
    this.openSegments = openSegments;
    this.minBypassBatchBytes =
        Math.max(
            MIN_BYPASS_BATCH_BYTES,
            settings.get(StorageSettings.WAL_BYPASS_BYTES) / MAX_BATCH_COUNT_PER_RUN);
    this.syncedCursor = end;
    this.submittedPosition = end.position();
    int cacheBytes =
        runtime
            .getMemoryBudget()
            .limitBytes(MemoryBudget.Pool.RECORD_CACHE, settings.get(StorageSettings.CACHE_BYTES));
    this.buffer = new WalBuffer(loop, settings, cacheBytes, syncedCursor.position());
    this.baseUnsyncedBytes = Math.min(cacheBytes, WalBuffer.BASE_BYTES) / 2;
    this.maxUnsyncedBytes = Math.max(baseUnsyncedBytes, cacheBytes / 4);
    this.unsyncedLimitBytes = baseUnsyncedBytes;
    this.onSynced = onSynced;
    this.frames = new ArrayList<>(frames);
  }

  /** Sets the task that runs whenever a frame finds no disk space. That frame is written later. */
  public void setDiskFullListener(Runnable listener) {
    diskFullListener = listener;
  }

  public void setRetentionSource(RetentionSource source) {
    retentionSource = source;
  }

  /**
   * Lets large batches go to open segments, in the frames that start after the last entry. A
   * release without them then meets the entry of their feature level first.
   */
  public void enableBypass() {
    minBypassPosition = Math.min(minBypassPosition, getAppendedPosition());
  }

  /** Appends an entry without a payload. */
  public void appendEntry(WalEntry.Type type, PartitionId partitionId, long value) {
    appendHeader(type, partitionId, value, 0);
  }

  /** Appends the batch at {@code batchIndex} and returns the position of its first byte. */
  public long appendBatch(
      PartitionId partitionId, long highWatermark, ByteBuf batches, int batchIndex, int sizeBytes) {
    return appendRecords(
        WalEntry.Type.BATCH, partitionId, highWatermark, batches, batchIndex, sizeBytes);
  }

  /** Like {@link #appendBatch}, for the {@code block} that starts at {@code firstIndex}. */
  public long appendBlock(
      PartitionId partitionId, BatchBlock block, ByteBuf batches, int firstIndex) {
    return appendRecords(
        WalEntry.Type.BLOCK, partitionId, block.value(), batches, firstIndex, block.sizeBytes());
  }

  private long appendRecords(
      WalEntry.Type type,
      PartitionId partitionId,
      long value,
      ByteBuf batches,
      int batchIndex,
      int sizeBytes) {
    appendHeader(type, partitionId, value, sizeBytes);
    long position = buffer.getEndPosition();
    buffer.appendBytes(batches, batchIndex, sizeBytes);
    if (sizeBytes >= minBypassBatchBytes && submittedPosition >= minBypassPosition) {
      nextFrameLargeBatches.add(new OpenSegments.Batch(partitionId, position, sizeBytes));
    }
    return position;
  }

  /** Appends an entry without a value, whose payload is the readable bytes of {@code payload}. */
  public void appendPayload(WalEntry.Type type, PartitionId partitionId, ByteBuf payload) {
    appendHeader(type, partitionId, 0, payload.readableBytes());
    buffer.appendBytes(payload, payload.readerIndex(), payload.readableBytes());
  }

  public void appendRangeEntry(WalEntry.Type type, PartitionId partitionId, OffsetRange range) {
    appendHeader(type, partitionId, range.startOffset(), Long.BYTES);
    buffer.appendBytes(Unpooled.copyLong(range.endOffset()), 0, Long.BYTES);
  }

  public void appendRemoteSummary(PartitionId partitionId, RemoteSummary summary) {
    ByteBuf payload = Unpooled.wrappedBuffer(RemoteSummary.CODEC.encodeToBytes(summary));
    appendHeader(WalEntry.Type.REMOTE_SUMMARY, partitionId, 0, payload.readableBytes());
    buffer.appendBytes(payload, 0, payload.readableBytes());
  }

  public WalBuffer getBuffer() {
    return buffer;
  }

  public long getAppendedPosition() {
    return buffer.getEndPosition();
  }

  public WalCursor getSyncedCursor() {
    return syncedCursor;
  }

  public long getDiskBytesSinceCheckpoint() {
    return diskBytesSinceCheckpoint;
  }

  public boolean isBufferFull() {
    return getAppendedPosition() - syncedCursor.position() >= unsyncedLimitBytes;
  }

  public long getLastSyncNanos() {
    return lastSyncNanos;
  }

  public long getSyncStallNanos() {
    return syncStartNanos == 0 ? 0 : loop.getNanos() - syncStartNanos;
  }

  public @Nullable WalFrame findFrame(long position) {
    return WalFrame.findFrame(frames, position);
  }

  /** Syncs all entries so far. Call it between mutations only: recovery applies whole frames. */
  public void requestSync() {
    requestedPosition = getAppendedPosition();
    startSyncIfRequested();
  }

  /** Requests a sync, and returns whether a frame ends, or will end, after the last entry. */
  public boolean finishFrame() {
    requestSync();
    return submittedPosition == getAppendedPosition();
  }

  /**
   * Ends the open segments with the frame that holds the last entry so far, at whose end a
   * checkpoint will be taken.
   */
  public void closeSegments() {
    segmentEndPosition = getAppendedPosition();
    closeSegmentsIfDue();
  }

  /** Returns the partitions that may have batches in the segments that were closed last. */
  public Set<PartitionId> getClosedPartitionIds() {
    return closedPartitionIds;
  }

  /** Returns the last checkpoint's tail frames and the frames synced since. */
  public List<WalFrame> copyFrames() {
    return List.copyOf(frames);
  }

  /** Frees the disk space of all but {@code keptCount} of the files that wait for reuse. */
  public void deleteSpareFiles(int keptCount) {
    syncWorker.submit(
        () -> {
          fileWriter.deleteSpareFiles(keptCount);
          openSegments.deleteSpareFiles();
          return true;
        },
        _ -> {},
        runtime::halt);
  }

  /** Returns and forgets the frames whose headers are in memory, in order. */
  public List<SyncedFrame> drainFramesWithHeaders() {
    List<SyncedFrame> drained = framesWithHeaders;
    framesWithHeaders = new ArrayList<>();
    return drained;
  }

  /** Replaces the frames before {@code start} with the tail frames of a checkpoint there. */
  public void applyCheckpoint(WalCursor start, List<WalFrame> tailFrames) {
    frames.removeIf(frame -> frame.position() < start.position());
    diskBytesSinceCheckpoint = 0;
    for (WalFrame frame : frames) {
      countFrame(frame);
    }
    frames.addAll(0, tailFrames);
  }

  /**
   * Offers files that nothing reads any more for reuse, and passes the names of the surplus ones to
   * {@code callback}.
   */
  public void recycleFiles(List<Integer> generations, Consumer<List<String>> callback) {
    syncWorker.submit(() -> fileWriter.recycleFiles(generations), callback, runtime::halt);
  }

  /**
   * Offers segments that nothing reads any more for reuse as open segments, and passes the names of
   * those that are unused after {@code timeoutNanos} to {@code callback}.
   */
  public void recycleSegments(
      List<String> names, long timeoutNanos, Consumer<List<String>> callback) {
    syncWorker.computeResult(
        () -> {
          openSegments.addSpareFiles(names);
          return true;
        },
        _ ->
            loop.schedule(
                timeoutNanos,
                () -> {
                  if (!isClosed) {
                    syncWorker.computeResult(() -> openSegments.removeSpareFiles(names), callback);
                  }
                }));
  }

  /**
   * Syncs all entries so far and closes the file. Later entries are never written. If the sync
   * finds no space, calls {@code onDiskFull} instead of {@code onClosed}.
   */
  public void close(Runnable onClosed, Consumer<DiskFullException> onDiskFull) {
    requestSync();
    // Followers keep appending, so there may never be a moment without a sync.
    closePosition = Math.min(closePosition, requestedPosition);
    if (diskFullError != null) {
      // No write is running, and its retry must not advance the synced position any more.
      isClosed = true;
      onDiskFull.accept(diskFullError);
      return;
    }
    if (syncStartNanos != 0) {
      // Callbacks keep submission order, so this one runs after the sync has completed.
      syncWorker.submit(() -> true, _ -> close(onClosed, onDiskFull), runtime::halt);
      return;
    }
    isClosed = true;
    syncWorker.submit(
        () -> {
          fileWriter.close();
          openSegments.closeSegments();
          return true;
        },
        _ -> onClosed.run(),
        runtime::halt);
  }

  private void appendHeader(
      WalEntry.Type type, PartitionId partitionId, long value, int payloadBytes) {
    WalEntry.writeHeader(entryHeader.clear(), type, partitionId, value, payloadBytes);
    nextFrameHeaderBytes += WalEntry.getReplayedBytes(entryHeader, 0);
    buffer.appendBytes(entryHeader, 0, WalEntry.HEADER_BYTES);
  }

  private void startSyncIfRequested() {
    if (syncStartNanos != 0
        || isClosed
        || Math.min(requestedPosition, closePosition) <= syncedCursor.position()) {
      return;
    }
    syncStartNanos = loop.getNanos();
    var frame = new FrameBytes(syncedCursor.position(), buffer.sliceUnsyncedBytes());
    List<OpenSegments.Batch> largeBatches = List.of();
    if (!nextFrameLargeBatches.isEmpty()) {
      largeBatches = nextFrameLargeBatches;
      nextFrameLargeBatches = new ArrayList<>();
      largeBatches.forEach(batch -> largeBatchPartitionIds.add(batch.partitionId()));
    }
    var write = new FrameWrite(frame, nextFrameHeaderBytes, largeBatches, retentionSource);
    nextFrameHeaderBytes = 0;
    submittedPosition = getAppendedPosition();
    submitFrame(write::writeFrame);
  }

  private void closeSegmentsIfDue() {
    if (syncedCursor.position() < segmentEndPosition) {
      return;
    }
    segmentEndPosition = Long.MAX_VALUE;
    closedPartitionIds = largeBatchPartitionIds;
    largeBatchPartitionIds = new LinkedHashSet<>();
    if (!closedPartitionIds.isEmpty()) {
      syncWorker.submit(
          () -> {
            openSegments.closeSegments();
            return true;
          },
          _ -> {},
          runtime::halt);
    }
  }

  /** Referenced batches count in full, because checkpoints also bound the size of a segment. */
  private void countFrame(WalFrame frame) {
    diskBytesSinceCheckpoint +=
        frame.getDiskBytes() + (frame.isReference() ? frame.sizeBytes() : 0);
  }

  private void submitFrame(Worker.Task<SyncedFrame> write) {
    if (isClosed) {
      return;
    }
    diskFullError = null;
    syncWorker.submit(
        write,
        this::completeSync,
        error -> {
          if (error instanceof DiskFullException diskFull) {
            diskFullError = diskFull;
            runtime.countEvent("storage.wal_awaits_disk_space");
            diskFullListener.run();
            loop.schedule(DISK_FULL_RETRY_NANOS, () -> submitFrame(write));
          } else {
            runtime.halt(error);
          }
        });
  }

  private void completeSync(SyncedFrame synced) {
    if (synced.headers() != null) {
      framesWithHeaders.add(synced);
    }
    lastSyncNanos = loop.getNanos() - syncStartNanos;
    long frameBytes = synced.end().position() - synced.position();
    unsyncedLimitBytes =
        Math.clamp(
            frameBytes * UNSYNCED_LIMIT_NANOS / Math.max(1, lastSyncNanos),
            baseUnsyncedBytes,
            maxUnsyncedBytes);
    syncStartNanos = 0;
    syncedCursor = synced.end();
    synced.parts().forEach(this::countFrame);
    frames.addAll(synced.parts());
    buffer.markSynced(syncedCursor.position());
    closeSegmentsIfDue();
    startSyncIfRequested();
    onSynced.run();
  }

  /** The sync worker's part of a group commit, which is repeated while the disk is full. */
  private final class FrameWrite {
    private final FrameBytes frame;
    private final long headerBytes;
    private final List<OpenSegments.Batch> largeBatches;
    private final RetentionSource source;

    /** Kept, because a repeated frame must have the same sectors. */
    private @Nullable List<WalFrame> references;

    FrameWrite(
        FrameBytes frame,
        long headerBytes,
        List<OpenSegments.Batch> largeBatches,
        RetentionSource source) {
      this.frame = frame;
      this.headerBytes = headerBytes;
      this.largeBatches = largeBatches;
      this.source = source;
    }

    SyncedFrame writeFrame() throws IOException {
      if (references == null) {
        references =
            largeBatches.isEmpty()
                ? List.of()
                : openSegments.writeBatches(frame, largeBatches, source);
      }
      FrameHeaders headers =
          headerBytes * MIN_FRAME_TO_HEADERS_RATIO <= frame.getEndPosition() - frame.getPosition()
              ? FrameHeaders.extractFrom(frame.getSources(), (int) headerBytes)
              : null;
      return fileWriter.writeFrame(frame, references, headers);
    }
  }
}
