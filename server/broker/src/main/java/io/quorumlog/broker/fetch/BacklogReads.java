package io.quorumlog.broker.fetch;

import io.quorumlog.replication.Replica;
import io.quorumlog.runtime.BufferSizes;
import io.quorumlog.runtime.DiskReadBudget;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.OversizedBatch;
import io.quorumlog.storage.ReadableLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The reads of one Fetch request whose records are on disk, or are too many to copy in one task.
 * They start in queue order, as many at once as fit into one reservation of the {@link
 * DiskReadBudget}, and a partition gets further reads until it reaches its limit. The reservation
 * covers the capacity of each buffer, from before its read until the response has taken it over.
 */
final class BacklogReads {
  /** The further partitions of a request are left to later requests. */
  private static final int MAX_PARTITION_COUNT = 1024;

  private static final int MAX_RUNNING_READ_COUNT = 64;

  /** Bounds what each request puts into the disk's queue ahead of another consumer's read. */
  private static final int MAX_RUNNING_BYTES = 4 << 20;

  /** Bounds the time for which one read occupies a thread. */
  private static final int MAX_READ_BYTES = 1 << 20;

  /** Admits a few small reads, whose buffers have a minimum size. */
  private static final int MIN_RESERVATION_BYTES = 16 << 10;

  /** The second response keeps the device busy while the client processes the current one. */
  private static final int READ_AHEAD_RESPONSE_COUNT = 2;

  /** After this time a request that has records starts no further read. */
  private static final long MAX_DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The reads of one partition. */
  static final class Target {
    private final PartitionKey key;
    private final Replica replica;
    private final int leaderEpoch;
    private final long tombstoneHorizon;
    private final long endOffset;
    private final int maxBytes;
    private final List<LogSlice> slices = new ArrayList<>(1);
    private long nextOffset;
    private int remainingBytes;
    private boolean hasFailed;

    /** The size of the batch at {@link #nextOffset} if it has exceeded a read's limit, or 0. */
    private int nextBatchBytes;

    /** The last such size, which later batches are likely to have too. */
    private int lastOversizedBytes;

    Target(SessionPartition partition, Replica replica) {
      this.key = partition.key;
      this.replica = replica;
      this.leaderEpoch = replica.getLeaderEpoch();
      this.tombstoneHorizon = replica.getLog().getTombstoneHorizon();
      this.endOffset = partition.getVisibleEndOffset(replica.getLog());
      this.nextOffset = partition.fetchOffset;
      this.maxBytes = Math.max(1, partition.maxBytes);
      this.remainingBytes = maxBytes;
    }

    /** Returns null if the range was deleted or found damaged. */
    @Nullable LogSlice getRecords(int limitBytes) {
      return slices.isEmpty() ? null : JoinedSlice.joinPrefix(slices, limitBytes);
    }

    /** The replica may have changed since the request's pass. */
    private boolean isReadable() {
      ReadableLog log = replica.getLog();
      return isCurrent()
          && (!FetchPass.isFollower(replica) || replica.admitFollowerRead())
          && nextOffset >= log.getStartOffset()
          && nextOffset < Math.min(endOffset, log.getHighWatermark());
    }

    /** A later horizon may have removed aborted transactions that are in the slices. */
    private boolean isCurrent() {
      return replica.getLeaderEpoch() == leaderEpoch
          && replica.getLog().getTombstoneHorizon() == tombstoneHorizon;
    }

    private int computeLimitBytes() {
      return replica.getLog().computeReadLimitBytes(nextOffset, remainingBytes);
    }
  }

  private final EventLoop loop;
  private final DiskReadBudget budget;
  private final Map<PartitionKey, Target> targetsByKey = new LinkedHashMap<>();
  private final ArrayDeque<Target> waitingTargets;
  private final int maxResponseBytes;
  private final Runnable onComplete;
  private int reservationBytes;
  private int runningReadCount;
  private long runningBytes;

  /** The size of the finished reads plus the limits of the running ones. */
  private long claimedBytes;

  /** The same for the capacities of their buffers. */
  private long retainedBytes;

  private boolean hasRecords;
  private long deadlineNanos;
  private boolean reserved;
  private boolean closed;

  /**
   * {@code onComplete} runs in a task after {@link #start}, unless {@link #close} is called first.
   */
  BacklogReads(
      EventLoop loop,
      DiskReadBudget budget,
      List<Target> targets,
      int maxBytes,
      Runnable onComplete) {
    this.loop = loop;
    this.budget = budget;
    this.onComplete = onComplete;
    waitingTargets =
        new ArrayDeque<>(targets.subList(0, Math.min(targets.size(), MAX_PARTITION_COUNT)));
    waitingTargets.removeIf(target -> !target.isReadable());
    long requestedBytes = 0;
    for (Target target : waitingTargets) {
      targetsByKey.put(target.key, target);
      requestedBytes += target.computeLimitBytes();
    }
    maxResponseBytes = Math.max(1, maxBytes);
    // A buffer is at least half full.
    reservationBytes =
        Math.clamp(
            2 * Math.min(requestedBytes, maxResponseBytes),
            MIN_RESERVATION_BYTES,
            Math.max(MAX_READ_BYTES, budget.computeShareBytes()));
  }

  void start() {
    budget.reserveBytes(
        reservationBytes,
        () -> {
          reserved = true;
          deadlineNanos = loop.getNanos() + MAX_DURATION_NANOS;
          continueReading();
        });
  }

  /** Returns null unless a read of the partition from {@code replica} has ended. */
  @Nullable Target findResult(SessionPartition partition, Replica replica) {
    Target target = targetsByKey.get(partition.key);
    return target != null
            && target.replica.equals(replica)
            && target.isCurrent()
            && (target.hasFailed || !target.slices.isEmpty())
        ? target
        : null;
  }

  /** Releases the records and the reservation, as soon as no read is running. */
  void close() {
    closed = true;
    if (reserved && runningReadCount == 0) {
      reserved = false;
      releaseSlices();
      targetsByKey.clear();
      budget.releaseBytes(reservationBytes);
    }
  }

  /** Also removes their targets, whose next reads would skip the released records. */
  private void releaseSlices() {
    targetsByKey.values().forEach(target -> target.slices.forEach(LogSlice::release));
    targetsByKey.values().removeIf(target -> !target.slices.isEmpty());
    claimedBytes = 0;
    retainedBytes = 0;
  }

  private void continueReading() {
    if (closed) {
      close();
      return;
    }
    while (!waitingTargets.isEmpty()
        && runningReadCount < MAX_RUNNING_READ_COUNT
        && runningBytes < MAX_RUNNING_BYTES
        && !(hasRecords && loop.getNanos() > deadlineNanos)) {
      Target target = waitingTargets.element();
      if (!target.isReadable()) {
        waitingTargets.remove();
        continue;
      }
      int maxBytes =
          Math.max(target.nextBatchBytes, Math.min(target.computeLimitBytes(), getMaxReadBytes()));
      // After a shortened read, this consumer's reads would not match the cached ones of others.
      if (maxBytes > maxResponseBytes - claimedBytes || !fitsReservation(maxBytes)) {
        break;
      }
      startRead(waitingTargets.remove(), maxBytes);
    }
    if (runningReadCount > 0) {
      return;
    }
    Target blocked = findBlockedFirstTarget();
    if (blocked == null) {
      readAhead();
      onComplete.run();
    } else {
      readOversizedBatch(blocked);
    }
  }

  /**
   * Returns the partition with the response's first batch, if a limit has kept that from a read.
   */
  private @Nullable Target findBlockedFirstTarget() {
    for (Target target : targetsByKey.values()) {
      if (!target.slices.isEmpty() && target.slices.getFirst().getSizeBytes() > 0) {
        return null;
      }
      if (target.nextBatchBytes > 0 && !target.hasFailed && target.isReadable()) {
        return target;
      }
    }
    return null;
  }

  /**
   * Only the first batch of a response may exceed the limits (KIP-74). If it needs a larger
   * reservation, the request first releases everything, so that it holds nothing while it waits.
   */
  private void readOversizedBatch(Target target) {
    waitingTargets.clear();
    if (!fitsReservation(target.nextBatchBytes)) {
      releaseSlices();
    }
    if (fitsReservation(target.nextBatchBytes)) {
      startRead(target, target.nextBatchBytes);
    } else {
      reserved = false;
      budget.releaseBytes(reservationBytes);
      reservationBytes = BufferSizes.computeCapacityBytes(target.nextBatchBytes);
      start();
    }
  }

  private boolean fitsReservation(int maxBytes) {
    return BufferSizes.computeCapacityBytes(maxBytes) <= reservationBytes - retainedBytes;
  }

  /** The next request gets the partitions that this one leaves out, and then the others again. */
  private void readAhead() {
    long remainingBytes = READ_AHEAD_RESPONSE_COUNT * claimedBytes;
    for (boolean isServed : new boolean[] {false, true}) {
      for (Target target : targetsByKey.values()) {
        if (remainingBytes > 0
            && target.slices.isEmpty() != isServed
            && !target.hasFailed
            && target.isReadable()) {
          ReadableLog log = target.replica.getLog();
          int maxBytes =
              Math.max(
                  target.lastOversizedBytes,
                  log.computeReadLimitBytes(
                      target.nextOffset, Math.min(target.maxBytes, getMaxReadBytes())));
          log.readAhead(target.nextOffset, maxBytes);
          remainingBytes -= maxBytes;
        }
      }
    }
  }

  private int getMaxReadBytes() {
    return Math.min(
        Math.min(maxResponseBytes, MAX_READ_BYTES), Integer.highestOneBit(reservationBytes));
  }

  private void startRead(Target target, int maxBytes) {
    ReadableLog log = target.replica.getLog();
    runningReadCount++;
    runningBytes += maxBytes;
    claimedBytes += maxBytes;
    retainedBytes += BufferSizes.computeCapacityBytes(maxBytes);
    target.nextBatchBytes = 0;
    log.readShared(
        target.nextOffset,
        target.endOffset,
        maxBytes,
        slice -> {
          runningReadCount--;
          runningBytes -= maxBytes;
          claimedBytes -= maxBytes;
          retainedBytes -= BufferSizes.computeCapacityBytes(maxBytes);
          if (slice == null) {
            target.hasFailed = true;
          } else if (slice instanceof OversizedBatch batch) {
            handleOversizedBatch(target, batch.batchBytes());
          } else {
            addSlice(target, slice, maxBytes);
          }
          continueReading();
        });
  }

  private void handleOversizedBatch(Target target, int batchBytes) {
    target.nextBatchBytes = batchBytes;
    target.lastOversizedBytes = batchBytes;
    hasRecords = true;
    if (batchBytes <= Math.min(target.remainingBytes, maxResponseBytes)) {
      waitingTargets.addLast(target);
    }
  }

  private void addSlice(Target target, LogSlice slice, int maxBytes) {
    int sizeBytes = slice.getSizeBytes();
    if (target.slices.isEmpty() && FetchPass.isSkippable(slice, target.endOffset)) {
      target.nextOffset = slice.getEndOffset();
      waitingTargets.addFirst(target);
      slice.release();
      return;
    }
    if (!target.slices.isEmpty() && (sizeBytes == 0 || sizeBytes > target.remainingBytes)) {
      slice.release();
      return;
    }
    boolean isLastRead = maxBytes >= target.remainingBytes && 2L * sizeBytes >= maxBytes;
    target.slices.add(slice);
    target.nextOffset = slice.getEndOffset();
    target.remainingBytes -= sizeBytes;
    claimedBytes += sizeBytes;
    retainedBytes += slice.getRetainedBytes();
    hasRecords |= sizeBytes > 0;
    if (!isLastRead && sizeBytes > 0 && target.remainingBytes > 0) {
      waitingTargets.addLast(target);
    }
  }
}
