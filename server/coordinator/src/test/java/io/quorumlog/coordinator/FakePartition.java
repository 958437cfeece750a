package io.quorumlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.coordinator.state.ConsumerMembership.Subscription;
import io.quorumlog.coordinator.state.OffsetsLogRecord;
import io.quorumlog.replication.Replica;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.ReadableLog;
import io.quorumlog.storage.ReadableLog.EpochEnd;
import io.quorumlog.storage.ReadableLog.TimestampSearch;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * A replicated partition whose commits, failovers and lagging replicas a test controls. Every batch
 * holds one record.
 */
final class FakePartition {
  private static final WireCodec<OffsetsLogRecord> CODEC =
      WireCodec.forType(OffsetsLogRecord.class);

  private final EventLoop loop;
  private final PartitionId partitionId;
  private final List<byte[]> batches = new ArrayList<>();
  private final List<FakeReplica> replicas = new ArrayList<>();
  private final TreeMap<Long, Replica.AppendCallback> callbacksByOffset = new TreeMap<>();
  private long startOffset;
  private long highWatermark;
  private long epochStartOffset;
  private int leaderEpoch;
  private int leaderId;
  private boolean stalled;

  /** Whether followers confirm the leader. They do not once they know of a successor. */
  boolean confirmsLeadership = true;

  boolean belowMinIsr;

  /** Selects the records whose append is refused, as an overloaded replica does. */
  Predicate<OffsetsLogRecord> refusalCondition = _ -> false;

  FakePartition(EventLoop loop, PartitionId partitionId, int leaderId) {
    this.loop = loop;
    this.partitionId = partitionId;
    this.leaderId = leaderId;
  }

  /** Creates the replica of a started broker, and disconnects that of its previous process. */
  FakeReplica createReplica(int brokerId) {
    replicas.removeIf(replica -> replica.brokerId == brokerId);
    FakeReplica replica = new FakeReplica(brokerId);
    replicas.add(replica);
    return replica;
  }

  long getStartOffset() {
    return startOffset;
  }

  int getUncommittedCount() {
    return (int) (batches.size() - highWatermark);
  }

  long getSizeBytes() {
    return batches.stream().skip(startOffset).mapToLong(batch -> batch.length).sum();
  }

  void setStalled(boolean stalled) {
    this.stalled = stalled;
    scheduleCommit();
  }

  /** Elects a leader that holds the first {@code survivingCount} uncommitted records. */
  void changeLeader(int newLeaderId, int survivingCount) {
    batches.subList((int) highWatermark + survivingCount, batches.size()).clear();
    leaderId = newLeaderId;
    leaderEpoch++;
    epochStartOffset = batches.size();
    replicas.forEach(replica -> replica.notifyListeners(Replica.Listener::handleRoleChange));
    while (!callbacksByOffset.isEmpty()) {
      callbacksByOffset
          .pollFirstEntry()
          .getValue()
          .completeAppend(Errors.NOT_LEADER_OR_FOLLOWER, -1, -1);
    }
    scheduleCommit();
  }

  /** Commits up to {@code recordCount} records, even while stalled. */
  void commitRecords(int recordCount) {
    highWatermark = Math.min(batches.size(), highWatermark + recordCount);
    for (FakeReplica replica : replicas) {
      if (!replica.lagging || replica.isLeader()) {
        replica.knownHighWatermark = highWatermark;
        replica.notifyListeners(Replica.Listener::handleHighWatermarkAdvance);
      }
    }
    while (!callbacksByOffset.isEmpty() && callbacksByOffset.firstKey() < highWatermark) {
      var entry = callbacksByOffset.pollFirstEntry();
      entry.getValue().completeAppend(Errors.NONE, entry.getKey(), 0);
    }
  }

  /** Appends and commits {@code record} without a coordinator, as an earlier version may have. */
  void storeRecord(OffsetsLogRecord record) {
    storeRecord(record, FeatureLevels.MIN_SUPPORTED);
  }

  void storeRecord(OffsetsLogRecord record, int level) {
    batches.add(
        Utils.toArray(
            MemoryRecords.withRecords(
                    batches.size(),
                    Compression.NONE,
                    new SimpleRecord(CODEC.encodeStored(record, level)))
                .buffer()));
    commitRecords(getUncommittedCount());
  }

  long getEndOffset() {
    return batches.size();
  }

  void setStartOffset(long startOffset) {
    this.startOffset = startOffset;
  }

  private static OffsetsLogRecord decodeRecord(ByteBuf batch) {
    return CODEC.decodeStored(
        Unpooled.wrappedBuffer(
            MemoryRecords.readableRecords(batch.nioBuffer()).records().iterator().next().value()));
  }

  private void scheduleCommit() {
    loop.schedule(1_000_000, () -> commitRecords(stalled ? 0 : getUncommittedCount()));
  }

  private record Slice(ByteBuf bytes, long endOffset) implements LogSlice {
    @Override
    public int getSizeBytes() {
      return bytes.readableBytes();
    }

    @Override
    public long getEndOffset() {
      return endOffset;
    }

    @Override
    public int getEmptyBatchCount() {
      return 0;
    }

    @Override
    public void writeTo(ByteBuf output) {
      output.writeBytes(bytes.duplicate());
    }
  }

  /** One broker's view of the partition. */
  final class FakeReplica implements Replica, ReadableLog {
    private final int brokerId;
    private final List<Listener> listeners = new ArrayList<>();
    private long knownHighWatermark = startOffset;

    /** Whether the replica, as a follower, misses high watermark updates. */
    boolean lagging;

    /** Whether every read must go to the disk, which returns a few batches at a time. */
    boolean cold;

    private FakeReplica(int brokerId) {
      this.brokerId = brokerId;
      scheduleCommit();
    }

    private void notifyListeners(BiConsumer<Listener, Replica> notification) {
      List.copyOf(listeners).forEach(listener -> notification.accept(listener, this));
    }

    @Override
    public PartitionId getPartitionId() {
      return partitionId;
    }

    @Override
    public boolean isLeader() {
      return leaderId == brokerId && replicas.contains(this);
    }

    @Override
    public int getLeaderEpoch() {
      return leaderEpoch;
    }

    @Override
    public boolean isHighWatermarkCurrent() {
      return isLeader() && knownHighWatermark >= epochStartOffset;
    }

    @Override
    public ReadableLog getLog() {
      return this;
    }

    @Override
    public void appendBatch(ByteBuf batch, AppendCallback callback) {
      if (!isLeader() || belowMinIsr || refusalCondition.test(decodeRecord(batch))) {
        callback.completeAppend(
            isLeader() ? Errors.NOT_ENOUGH_REPLICAS : Errors.NOT_LEADER_OR_FOLLOWER, -1, -1);
        return;
      }
      batch.setLong(batch.readerIndex() + BatchHeader.BASE_OFFSET, batches.size());
      callbacksByOffset.put((long) batches.size(), callback);
      batches.add(ByteBufUtil.getBytes(batch));
      scheduleCommit();
    }

    @Override
    public void confirmLeadership(Consumer<Boolean> callback) {
      loop.schedule(
          1_000_000, () -> callback.accept(confirmsLeadership && isHighWatermarkCurrent()));
    }

    @Override
    public void confirmLeaderEpoch(Consumer<Boolean> callback) {
      loop.schedule(1_000_000, () -> callback.accept(confirmsLeadership && isLeader()));
    }

    @Override
    public void deleteRecordsBefore(long newStartOffset, Consumer<Errors> callback) {
      assertThat(newStartOffset).isBetween(startOffset, highWatermark);
      startOffset = newStartOffset;
      loop.execute(() -> callback.accept(Errors.NONE));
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
      return batches.size();
    }

    @Override
    public long getHighWatermark() {
      return Math.max(startOffset, knownHighWatermark);
    }

    @Override
    public long getTombstoneHorizon() {
      return 0;
    }

    @Override
    public long estimateBytesFrom(long fromOffset) {
      return FakePartition.this.getSizeBytes();
    }

    @Override
    public @Nullable LogSlice readFromMemory(long fromOffset, long toOffset, int maxBytes) {
      return cold ? null : readBatches(fromOffset, toOffset);
    }

    @Override
    public void readFromDisk(
        long fromOffset, long toOffset, int maxBytes, Consumer<@Nullable LogSlice> callback) {
      loop.schedule(
          2_000_000,
          () ->
              callback.accept(
                  fromOffset < startOffset
                      ? null
                      : readBatches(fromOffset, Math.min(toOffset, fromOffset + 5))));
    }

    private LogSlice readBatches(long fromOffset, long toOffset) {
      assertThat(fromOffset).isGreaterThanOrEqualTo(startOffset);
      return new Slice(
          Unpooled.wrappedBuffer(
              batches.subList((int) fromOffset, (int) toOffset).toArray(byte[][]::new)),
          toOffset);
    }

    @Override
    public int getLastEpoch() {
      throw new UnsupportedOperationException();
    }

    @Override
    public int findEpochOfOffset(long offset) {
      throw new UnsupportedOperationException();
    }

    @Override
    public EpochEnd findEpochEnd(int epoch) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void findOffsetByTimestamp(long timestampMillis, Consumer<TimestampSearch> callback) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void findMaxTimestamp(Consumer<TimestampSearch> callback) {
      throw new UnsupportedOperationException();
    }
  }
}
