package io.quorumlog.broker.produce;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.quorumlog.broker.request.BrokerServices;
import io.quorumlog.broker.request.LeaderLookup;
import io.quorumlog.replication.Replica;
import io.quorumlog.runtime.MemoryBudget;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.ReadableLog;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Tells a retry from a new batch that has the sequence numbers of a stored one, by their records.
 *
 * <p>After any error, KafkaJS gives the sequence numbers of all batches of the request to the next
 * ones that it sends. As duplicates, those would be acknowledged and lost. They are stored instead:
 * after a refusal, the client would use the same numbers again.
 *
 * <p>A batch that may be either gets a sequence error: if the stored records have been removed, or
 * if it differs and is transactional, because Sarama's interceptors may have changed a retry.
 */
final class RetryComparisons {
  /** Charged for each batch, so that the byte limit also bounds the count. */
  private static final int OVERHEAD_BYTES = 512;

  /** What is known about one batch. Its offsets hold only in the leader epoch of its append. */
  final class Comparison {
    final Set<Long> differentBatchOffsets = new HashSet<>();
    private final PartitionAppend append;
    private long equalBatchOffset = -1;

    private Comparison(PartitionAppend append) {
      this.append = append;
    }

    /** Implements {@link Replica.AppendCallback#startComparison}. */
    boolean startComparison(ByteBuf batch, long storedOffset) {
      if (storedOffset == equalBatchOffset) {
        return false;
      }
      if (!limit.admitBatch(append.request)) {
        append.refuseBatch(
            Errors.REQUEST_TIMED_OUT,
            "retries of %d bytes await their comparison with stored batches"
                .formatted(limit.getQueuedBytes()));
        return true;
      }
      limit.addBytes(batch.readableBytes() + OVERHEAD_BYTES);
      tasks.addLast(new Task(this, ByteBuffer.wrap(ByteBufUtil.getBytes(batch)), storedOffset));
      if (tasks.size() == 1) {
        scheduleFirstTask();
      }
      return true;
    }
  }

  private record Task(Comparison comparison, ByteBuffer batch, long storedOffset) {}

  private final BrokerServices services;
  private final LeaderLookup leaders;
  private final ValidatorPool validators;
  private final BatchQueueLimit limit;

  /** Only the first one runs, so at most one stored batch is in memory. */
  private final ArrayDeque<Task> tasks = new ArrayDeque<>();

  RetryComparisons(BrokerServices services, LeaderLookup leaders, ValidatorPool validators) {
    this.services = services;
    this.leaders = leaders;
    this.validators = validators;
    limit =
        new BatchQueueLimit(
            services.runtime().getMemoryBudget().getLimitBytes(MemoryBudget.Pool.DEFERRED_BATCHES)
                / 4);
  }

  /** Returns null if the sequence numbers of {@code append} suffice to recognize a retry. */
  @Nullable Comparison createComparison(PartitionAppend append, ByteBuffer batch) {
    return append.producerId >= 0
            && append
                .request
                .context
                .getClientBehavior()
                .reusesSequences(append.producerEpoch, append.isTransactional)
            && !lacksOnlyMaxTimestamp(batch)
        ? new Comparison(append)
        : null;
  }

  /** Sarama sends such batches, and KafkaJS does not. Sarama's interceptors may change a retry. */
  private static boolean lacksOnlyMaxTimestamp(ByteBuffer batch) {
    return batch.getLong(BatchHeader.MAX_TIMESTAMP) < 0
        && batch.getLong(BatchHeader.BASE_TIMESTAMP) >= 0;
  }

  private void scheduleFirstTask() {
    services.loop().execute(this::readStoredBatch);
  }

  private void readStoredBatch() {
    Task task = tasks.getFirst();
    PartitionAppend append = task.comparison().append;
    Replica leader = findUnchangedLeader(append);
    if (leader == null || append.request.isFinished()) {
      finishTask(RecordComparison.UNREADABLE);
      return;
    }
    ReadableLog log = leader.getLog();
    long fromOffset = Math.max(task.storedOffset(), log.getStartOffset());
    long toOffset = task.storedOffset() + append.recordCount;
    if (fromOffset >= toOffset) {
      finishTask(RecordComparison.REMOVED);
      return;
    }
    LogSlice slice = log.readFromMemory(fromOffset, toOffset, 1);
    if (slice == null) {
      log.readFromDisk(fromOffset, toOffset, 1, this::compareWithSlice);
    } else {
      compareWithSlice(slice);
    }
  }

  private void compareWithSlice(@Nullable LogSlice slice) {
    if (slice == null || !slice.hasRecords()) {
      finishTask(slice == null ? RecordComparison.UNREADABLE : RecordComparison.REMOVED);
      return;
    }
    ByteBuf stored = Unpooled.buffer(slice.getSizeBytes());
    slice.writeTo(stored);
    slice.release();
    Task task = tasks.getFirst();
    boolean isValidated = task.comparison().append.getNewBatchError() == Errors.NONE;
    validators.compareRecords(task.batch(), isValidated, stored, this::finishTask);
  }

  private void finishTask(RecordComparison result) {
    Task task = tasks.removeFirst();
    limit.addBytes(-(task.batch().limit() + OVERHEAD_BYTES));
    if (!tasks.isEmpty()) {
      scheduleFirstTask();
    }
    task.comparison().append.request.context.runContained(() -> resumeAppend(task, result));
  }

  /** The leader checks the sequence again, because it may have appended other batches meanwhile. */
  private void resumeAppend(Task task, RecordComparison result) {
    Comparison comparison = task.comparison();
    PartitionAppend append = comparison.append;
    Replica leader = findUnchangedLeader(append);
    if (leader == null) {
      append.refuseBatch(Errors.NOT_LEADER_OR_FOLLOWER, null);
    } else if (append.request.isFinished()) {
      append.refuseBatch(Errors.REQUEST_TIMED_OUT, null);
    } else if (result == RecordComparison.UNREADABLE) {
      append.refuseBatch(
          Errors.KAFKA_STORAGE_ERROR,
          "the batch at offset %d, which also has baseSequence=%d, is unreadable"
              .formatted(task.storedOffset(), append.baseSequence));
    } else if (result == RecordComparison.REMOVED
        || (result == RecordComparison.DIFFERENT && append.isTransactional)) {
      append.refuseBatch(
          Errors.OUT_OF_ORDER_SEQUENCE_NUMBER,
          "the batch at offset %d also has baseSequence=%d, and may have other records: create a new producer"
              .formatted(task.storedOffset(), append.baseSequence));
    } else if (result == RecordComparison.DIFFERENT && append.request.lastError != Errors.NONE) {
      // KafkaJS repeats the whole request, so each attempt would store the batch again. It reads
      // only the first error of a response, which therefore must not differ.
      append.refuseBatch(
          append.request.lastError,
          "baseSequence=%d is reused, and another batch of the request has failed"
              .formatted(append.baseSequence));
    } else {
      if (result == RecordComparison.EQUAL) {
        comparison.equalBatchOffset = task.storedOffset();
      } else {
        comparison.differentBatchOffsets.add(task.storedOffset());
      }
      append.submitToLeader(leader, task.batch());
    }
  }

  /** Returns the leader that {@code append} has reached, if it still leads in that epoch. */
  private @Nullable Replica findUnchangedLeader(PartitionAppend append) {
    Replica leader =
        leaders.findLeader(
            leaders.getImage().getTopic(append.topicName),
            append.partitionIndex,
            LeaderLookup.NO_EPOCH);
    return leader != null
            && leader.getLeaderEpoch() == append.leaderEpoch
            && leader.getPartitionId().topicId().equals(append.topicId)
        ? leader
        : null;
  }
}
