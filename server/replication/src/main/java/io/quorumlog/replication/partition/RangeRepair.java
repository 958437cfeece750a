package io.quorumlog.replication.partition;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.Timing;
import io.quorumlog.replication.ReplicationEnvironment;
import io.quorumlog.replication.link.ControlMessage;
import io.quorumlog.replication.link.PeerLink;
import io.quorumlog.replication.link.Peers;
import io.quorumlog.runtime.DiskReadBudget;
import io.quorumlog.runtime.Timer;
import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.OffsetRange;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.ReadableLog;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes an unreadable log whole, in any role. It reads the marked ranges in turn, and fills what is
 * unreadable from whichever replica can read it, so no replica needs to be intact and none discards
 * anything (journal/range-repair.md).
 */
public final class RangeRepair {
  private static final Logger LOG = LoggerFactory.getLogger(RangeRepair.class);

  /** A log of at most this many replication chunks is read whole, which finds all its damage. */
  private static final int MAX_WHOLE_READ_CHUNK_COUNT = 16;

  /** Each patch costs a checkpoint, a file and two extents, so a follower with more is copied. */
  private static final int MAX_FOLLOWER_PATCH_COUNT = 32;

  /** The first refusal may be of batches that only the next checkpoint makes replaceable. */
  private static final int MAX_FOLLOWER_FAILURE_COUNT = 2;

  private final ReplicationEnvironment environment;
  private final Peers peers;
  private final PartitionReplica replica;
  private final PartitionLog log;
  private PrefixCopy prefixCopy;

  /** The marked range that is being read. */
  private OffsetRange range;

  /** {@link #range} is readable below it. */
  private long offset;

  /** What peers are asked for: {@link #offset}, or less during a {@link PrefixCopy}. */
  private long requestOffset;

  /** The index in the replica list of the peer that was asked last. */
  private int replicaIndex;

  /** Set while that peer's answer is awaited. */
  private @Nullable Timer responseTimer;

  /** What this repair holds of {@link RepairBudgets#requestedRanges}. */
  private int reservedBytes;

  /** Whether the {@link PrefixCopy} for {@link #offset} has found no source in this round. */
  private boolean isPrefixUnavailable;

  private int patchCount;

  /** The rounds in a row in which no replica has supplied the batch at {@link #offset}. */
  private int failureCount;

  private boolean isStopped;

  RangeRepair(ReplicationEnvironment environment, Peers peers, PartitionReplica replica) {
    this.environment = environment;
    this.peers = peers;
    this.replica = replica;
    this.log = replica.getLog();
    this.prefixCopy = new PrefixCopy(log);
    this.range = selectRange();
    this.offset = range.startOffset();
  }

  /**
   * Answers a peer's repair with what this broker can read, which may be nothing.
   *
   * @param replicaLookup returns the replica of the request's partition once the read may start
   */
  public static void serveRead(
      RepairBudgets budgets,
      Supplier<@Nullable PartitionReplica> replicaLookup,
      PeerLink link,
      ControlMessage.ReadRange request,
      int chunkBytes) {
    DiskReadBudget budget = budgets.servedRanges();
    int maxBytes = Math.min(chunkBytes, RepairBudgets.READ_SIZE_BYTES);
    budget.reserveBytes(
        maxBytes,
        () ->
            readRange(
                replicaLookup.get(),
                request,
                maxBytes,
                data -> {
                  link.sendControl(data);
                  budget.releaseBytes(maxBytes);
                }));
  }

  private static void readRange(
      @Nullable PartitionReplica replica,
      ControlMessage.ReadRange request,
      int maxBytes,
      Consumer<ControlMessage.RangeData> callback) {
    PartitionLog log = replica == null ? null : replica.getLog();
    long offset = request.offset();
    long startOffset = log == null ? 0 : log.getStartOffset();
    long remoteOffsetCount = log == null ? 0 : log.getRemoteOffsetCount();
    int latestEpoch = log == null ? ReadableLog.NO_EPOCH : Reconciliation.getLatestEpoch(log);
    long horizon = log == null ? 0 : log.getTombstoneHorizon();
    Consumer<@Nullable LogSlice> responder =
        slice -> {
          byte[] batches = {};
          if (log != null && slice != null && log.getTombstoneHorizon() == horizon) {
            batches = new byte[slice.getSizeBytes()];
            slice.writeTo(Unpooled.wrappedBuffer(batches).clear());
            slice.release();
          }
          callback.accept(
              new ControlMessage.RangeData(
                  request.partitionId(),
                  offset,
                  startOffset,
                  latestEpoch,
                  horizon,
                  batches,
                  remoteOffsetCount));
        };
    if (log == null || offset < startOffset || offset >= log.getEndOffset()) {
      responder.accept(null);
    } else {
      log.readFromDisk(
          offset,
          log.getEndOffset(),
          maxBytes,
          slice -> {
            if (slice == null) {
              log.salvageBatches(offset, maxBytes, responder);
            } else {
              responder.accept(slice);
            }
          });
    }
  }

  /** Returns whether patches have failed or cost too much, so that an intact leader should copy. */
  boolean needsWholeCopy() {
    return patchCount >= MAX_FOLLOWER_PATCH_COUNT || failureCount >= MAX_FOLLOWER_FAILURE_COUNT;
  }

  private OffsetRange selectRange() {
    return log.getSizeBytes()
            <= (long) MAX_WHOLE_READ_CHUNK_COUNT * environment.config().chunkBytes()
        ? OffsetRange.ALL
        : log.getFirstUnreadableRange();
  }

  void stop() {
    isStopped = true;
    if (responseTimer != null) {
      responseTimer.cancel();
      responseTimer = null;
      resizeReservation(0);
    }
  }

  void readNextRange() {
    resizeReservation(0);
    if (isStopped) {
      return;
    }
    isPrefixUnavailable = false;
    offset = Math.max(offset, log.getStartOffset());
    long endOffset = Math.min(range.endOffset(), log.getEndOffset());
    if (offset >= endOffset) {
      completeRange();
      return;
    }
    LogVerification.findReadableEnd(
        replica.getRepairBudgets(),
        log,
        new OffsetRange(offset, endOffset),
        () -> !isStopped,
        readableOffset -> {
          offset = readableOffset;
          if (offset >= endOffset) {
            readNextRange();
          } else {
            requestRange(offset);
          }
        });
  }

  private void completeRange() {
    log.markReadable(range);
    failureCount = 0;
    if (log.hasUnreadableRange()) {
      prefixCopy = new PrefixCopy(log);
      range = selectRange();
      offset = range.startOffset();
      readNextRange();
      return;
    }
    LOG.info(
        "Partition {} is readable again after {} ranges were copied from other replicas",
        replica.getPartitionId(),
        patchCount);
    environment.runtime().countEvent("replication.range_repair_completed");
    replica.completeRepair();
  }

  void handleData(int peerId, ControlMessage.RangeData data) {
    int[] replicaIds = replica.getState().replicas();
    if (isStopped
        || responseTimer == null
        || data.offset() != requestOffset
        || replicaIndex >= replicaIds.length
        || replicaIds[replicaIndex] != peerId) {
      return;
    }
    responseTimer.cancel();
    responseTimer = null;
    if (replica.sharesHistory(data.latestEpoch())) {
      // Only a leader raises a start offset, so the records below the peer's are deleted or remote.
      log.advanceOffsets(data.startOffset() - data.remoteOffsetCount(), data.startOffset());
    }
    if (requestOffset < log.getStartOffset() || offset >= log.getEndOffset()) {
      readNextRange();
      return;
    }
    long sourceHorizon = data.tombstoneHorizon();
    long prefixHorizon = prefixCopy.getHorizonBefore(requestOffset);
    // The tombstones of a diverged or longer log have deleted records that are live in this one.
    boolean hasForeignTombstones =
        sourceHorizon > Math.max(log.getTombstoneHorizon(), requestOffset)
            && (sourceHorizon > log.getEndOffset() || !replica.sharesHistory(data.latestEpoch()));
    ByteBuf batches = Unpooled.wrappedBuffer(data.batches());
    if (!batches.isReadable()
        || hasForeignTombstones
        || (isCopyingPrefix() && sourceHorizon < prefixHorizon)) {
      askNextPeer();
      return;
    }
    resizeReservation(data.batches().length);
    if (isPrefixUnavailable) {
      // Batches that hold every offset lack no tombstone, so they do not raise the log's horizon.
      applyPatch(
          Batches.selectGaplessBatches(batches, requestOffset),
          Math.min(sourceHorizon, Math.max(log.getTombstoneHorizon(), requestOffset)),
          prefixHorizon);
    } else {
      applyPatch(batches, sourceHorizon, prefixHorizon);
    }
  }

  private void applyPatch(ByteBuf batches, long sourceHorizon, long prefixHorizon) {
    log.patchRange(
        requestOffset,
        batches,
        sourceHorizon,
        prefixHorizon,
        endOffset -> handlePatchResult(endOffset, sourceHorizon));
  }

  private void handlePatchResult(long endOffset, long sourceHorizon) {
    if (endOffset == requestOffset) {
      if (!isCopyingPrefix()) {
        prefixCopy.recordRefusal(offset, sourceHorizon);
      }
      reserveAndAskNextPeer();
      return;
    }
    failureCount = 0;
    if (++patchCount == MAX_FOLLOWER_PATCH_COUNT && !isStopped) {
      replica.requestWholeCopy();
    }
    prefixCopy.recordPatch(requestOffset, endOffset, sourceHorizon);
    if (endOffset < offset) {
      requestRange(endOffset);
    } else {
      readNextRange();
    }
  }

  private boolean isCopyingPrefix() {
    return requestOffset < offset;
  }

  private void requestRange(long fromOffset) {
    requestOffset = fromOffset;
    replicaIndex = -1;
    reserveAndAskNextPeer();
  }

  private void reserveAndAskNextPeer() {
    resizeReservation(0);
    replica
        .getRepairBudgets()
        .requestedRanges()
        .reserveBytes(
            RepairBudgets.READ_SIZE_BYTES,
            () -> {
              reservedBytes = RepairBudgets.READ_SIZE_BYTES;
              askNextPeer();
            });
  }

  private void resizeReservation(int sizeBytes) {
    replica.getRepairBudgets().requestedRanges().resizeReservation(reservedBytes, sizeBytes);
    reservedBytes = sizeBytes;
  }

  private void askNextPeer() {
    responseTimer = null;
    if (isStopped) {
      resizeReservation(0);
      return;
    }
    int[] replicaIds = replica.getState().replicas();
    while (++replicaIndex < replicaIds.length) {
      PeerLink link = peers.findLink(replicaIds[replicaIndex]);
      if (link != null) {
        link.sendControl(new ControlMessage.ReadRange(replica.getPartitionId(), requestOffset));
        responseTimer = environment.loop().schedule(Timing.QUERY_TIMEOUT_NANOS, this::askNextPeer);
        return;
      }
    }
    if (isCopyingPrefix()) {
      isPrefixUnavailable = true;
      requestRange(offset);
      return;
    }
    if (!isPrefixUnavailable && prefixCopy.prepareCopy(offset)) {
      requestRange(prefixCopy.getEndOffset());
      return;
    }
    resizeReservation(0);
    environment.runtime().countEvent("replication.range_unavailable");
    if (++failureCount == MAX_FOLLOWER_FAILURE_COUNT) {
      replica.requestWholeCopy();
    }
    environment.loop().schedule(Timing.POLL_INTERVAL_NANOS, this::readNextRange);
  }
}
