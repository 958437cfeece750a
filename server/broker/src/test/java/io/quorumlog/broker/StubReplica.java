package io.quorumlog.broker;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.PartitionId;
import io.quorumlog.replication.Replica;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.storage.AbortedTransaction;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.ReadableLog;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;

/** A replica with an in-memory log, whose role and high watermark the test controls. */
final class StubReplica implements Replica, ReadableLog {
  private record Batch(
      byte[] bytes, long baseOffset, long endOffset, int leaderEpoch, long maxTimestampMillis) {}

  private record Slice(List<Batch> batches, long endOffset) implements LogSlice {
    @Override
    public int getSizeBytes() {
      return batches.stream().mapToInt(batch -> batch.bytes().length).sum();
    }

    @Override
    public long getEndOffset() {
      return endOffset;
    }

    @Override
    public int getEmptyBatchCount() {
      return (int)
          batches.stream().filter(batch -> batch.bytes().length == BatchHeader.SIZE_BYTES).count();
    }

    @Override
    public void writeTo(ByteBuf output) {
      batches.forEach(batch -> output.writeBytes(batch.bytes()));
    }
  }

  final Set<Listener> listeners = new LinkedHashSet<>();
  final List<AbortedTransaction> abortedTransactions = new ArrayList<>();
  boolean commitsAutomatically = true;
  boolean confirmsLeadership = true;
  boolean highWatermarkCurrent = true;
  boolean damaged;
  boolean recentlyDeposed;

  /** Batches below this offset are on disk only. */
  long memoryStartOffset;

  int readCount;
  boolean logAccessed;
  boolean failsLogAccess;
  boolean failsAppend;
  int runningDiskReadCount;

  private final EventLoop loop;
  private final PartitionId partitionId;
  private final List<Batch> batches = new ArrayList<>();
  private final Map<Batch, AppendCallback> pendingAppends = new LinkedHashMap<>();
  private boolean leader;
  private int leaderEpoch;
  private long startOffset;
  private long highWatermark;

  StubReplica(EventLoop loop, PartitionId partitionId) {
    this.loop = loop;
    this.partitionId = partitionId;
  }

  void setRole(boolean leader, int leaderEpoch) {
    this.leader = leader;
    this.leaderEpoch = leaderEpoch;
    List.copyOf(listeners).forEach(listener -> listener.handleRoleChange(this));
    if (!leader) {
      pendingAppends
          .values()
          .forEach(callback -> callback.completeAppend(Errors.NOT_LEADER_OR_FOLLOWER, -1, -1));
      pendingAppends.clear();
    }
  }

  void commitAppends() {
    highWatermark = getEndOffset();
    List.copyOf(listeners).forEach(listener -> listener.handleHighWatermarkAdvance(this));
    pendingAppends.forEach(
        (batch, callback) ->
            callback.completeAppend(Errors.NONE, batch.baseOffset(), batch.maxTimestampMillis()));
    pendingAppends.clear();
  }

  /** Leaves only the header of each batch below {@code endOffset}, as a compaction may. */
  void emptyBatchesBefore(long endOffset) {
    batches.replaceAll(batch -> batch.endOffset() > endOffset ? batch : removeRecords(batch));
  }

  void emptyBatchAt(long offset) {
    batches.replaceAll(batch -> batch.baseOffset() == offset ? removeRecords(batch) : batch);
  }

  private static Batch removeRecords(Batch batch) {
    ByteBuf header = Unpooled.copiedBuffer(batch.bytes(), 0, BatchHeader.SIZE_BYTES);
    header.setInt(BatchHeader.RECORD_COUNT, 0);
    header.setInt(BatchHeader.LENGTH, BatchHeader.SIZE_BYTES - BatchHeader.LEADER_EPOCH);
    header.setInt(BatchHeader.CRC, BatchHeader.computeChecksum(header, 0));
    return new Batch(
        ByteBufUtil.getBytes(header),
        batch.baseOffset(),
        batch.endOffset(),
        batch.leaderEpoch(),
        batch.maxTimestampMillis());
  }

  byte[] getLogBytes() {
    ByteBuf output = Unpooled.buffer();
    new Slice(batches, getEndOffset()).writeTo(output);
    return ByteBufUtil.getBytes(output);
  }

  @Override
  public PartitionId getPartitionId() {
    return partitionId;
  }

  @Override
  public boolean isLeader() {
    return leader;
  }

  @Override
  public boolean wasDeposedWithin(long periodNanos) {
    return recentlyDeposed;
  }

  @Override
  public int getLeaderEpoch() {
    return leaderEpoch;
  }

  @Override
  public boolean isHighWatermarkCurrent() {
    return highWatermarkCurrent;
  }

  @Override
  public ReadableLog getLog() {
    if (failsLogAccess) {
      throw new IllegalStateException("injected");
    }
    logAccessed = true;
    return this;
  }

  @Override
  public void appendBatch(ByteBuf bytes, AppendCallback callback) {
    if (failsAppend) {
      throw new IllegalStateException("injected");
    }
    if (callback.getNewBatchError() != Errors.NONE) {
      callback.completeAppend(callback.getNewBatchError(), -1, -1);
      return;
    }
    long baseOffset = getEndOffset();
    bytes
        .setLong(BatchHeader.BASE_OFFSET, baseOffset)
        .setInt(BatchHeader.LEADER_EPOCH, leaderEpoch);
    Batch batch =
        new Batch(
            ByteBufUtil.getBytes(bytes),
            baseOffset,
            BatchHeader.getEndOffset(bytes, 0),
            leaderEpoch,
            bytes.getLong(BatchHeader.MAX_TIMESTAMP));
    batches.add(batch);
    pendingAppends.put(batch, callback);
    if (commitsAutomatically) {
      loop.execute(this::commitAppends);
    }
  }

  @Override
  public void confirmLeadership(Consumer<Boolean> callback) {
    loop.schedule(
        1_000_000, () -> callback.accept(leader && confirmsLeadership && highWatermarkCurrent));
  }

  @Override
  public void deleteRecordsBefore(long offset, Consumer<Errors> callback) {
    startOffset = offset;
    if (commitsAutomatically) {
      callback.accept(Errors.NONE);
    }
  }

  @Override
  public Subscription addListener(Listener listener) {
    listeners.add(listener);
    return () -> listeners.remove(listener);
  }

  @Override
  public long getStartOffset() {
    return startOffset;
  }

  @Override
  public long getEndOffset() {
    return batches.isEmpty() ? 0 : batches.getLast().endOffset();
  }

  @Override
  public long getHighWatermark() {
    readCount++;
    return highWatermark;
  }

  @Override
  public List<AbortedTransaction> listAbortedTransactions(long fromOffset, long toOffset) {
    return abortedTransactions.stream()
        .filter(aborted -> aborted.markerOffset() >= fromOffset && aborted.firstOffset() < toOffset)
        .toList();
  }

  @Override
  public int getLastEpoch() {
    return findEpochOfOffset(getEndOffset() - 1);
  }

  @Override
  public int findEpochOfOffset(long offset) {
    return batches.stream()
        .filter(batch -> batch.endOffset() > offset)
        .findFirst()
        .map(Batch::leaderEpoch)
        .orElse(NO_EPOCH);
  }

  @Override
  public EpochEnd findEpochEnd(int epoch) {
    return batches.reversed().stream()
        .filter(batch -> batch.leaderEpoch() <= epoch)
        .findFirst()
        .map(batch -> new EpochEnd(batch.leaderEpoch(), batch.endOffset()))
        .orElse(new EpochEnd(NO_EPOCH, startOffset));
  }

  @Override
  public long getTombstoneHorizon() {
    return 0;
  }

  @Override
  public long estimateBytesFrom(long fromOffset) {
    return readBatches(fromOffset, getEndOffset(), Integer.MAX_VALUE).getSizeBytes();
  }

  @Override
  public LogSlice readFromMemory(long fromOffset, long toOffset, int maxBytes) {
    return fromOffset < memoryStartOffset ? null : readBatches(fromOffset, toOffset, maxBytes);
  }

  @Override
  public void readFromDisk(
      long fromOffset, long toOffset, int maxBytes, Consumer<LogSlice> callback) {
    runningDiskReadCount++;
    loop.schedule(
        5_000_000,
        () -> {
          runningDiskReadCount--;
          callback.accept(damaged ? null : readBatches(fromOffset, toOffset, maxBytes));
        });
  }

  @Override
  public void findOffsetByTimestamp(long timestampMillis, Consumer<TimestampSearch> callback) {
    callback.accept(
        batches.stream()
            .filter(batch -> batch.maxTimestampMillis() >= timestampMillis)
            .findFirst()
            .<TimestampSearch>map(
                batch ->
                    new TimestampSearch.Found(
                        batch.baseOffset(), batch.maxTimestampMillis(), batch.leaderEpoch()))
            .orElse(new TimestampSearch.NotFound()));
  }

  @Override
  public void findMaxTimestamp(Consumer<TimestampSearch> callback) {
    findOffsetByTimestamp(
        batches.stream().mapToLong(Batch::maxTimestampMillis).max().orElse(0), callback);
  }

  private Slice readBatches(long fromOffset, long toOffset, int maxBytes) {
    List<Batch> selected = new ArrayList<>();
    int sizeBytes = 0;
    for (Batch batch : batches) {
      if (batch.endOffset() > fromOffset && batch.endOffset() <= toOffset) {
        sizeBytes += batch.bytes().length;
        if (sizeBytes > maxBytes && !selected.isEmpty()) {
          break;
        }
        selected.add(batch);
      }
    }
    return new Slice(selected, selected.isEmpty() ? fromOffset : selected.getLast().endOffset());
  }
}
