package io.quorumlog.broker.produce;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.quorumlog.broker.request.BrokerServices;
import io.quorumlog.broker.request.LeaderLookup;
import io.quorumlog.protocol.ClientBehavior;
import io.quorumlog.replication.BatchQueueLimit;
import io.quorumlog.replication.Replica;
import io.quorumlog.runtime.MemoryBudget;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.PartitionLog.SequenceCheck;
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
 * <p>Clients restart or rewind their sequences, by design or by a defect. As duplicates, such
 * batches would be acknowledged and lost. So a batch gets the stored one's offset only if their
 * records are equal. If the stored records cannot be read, the producer's timestamp, which the log
 * keeps with the sequence numbers, must be equal instead. Any other batch gets a sequence error,
 * which is right both for new records and for a retry that an interceptor has changed.
 *
 * <p>After any error, KafkaJS gives the sequence numbers of all batches of the request to the next
 * ones that it sends. Outside a transaction those are stored: after a refusal, the client would use
 * the same numbers again.
 */
final class RetryComparisons {
  /** Charged for each batch, so that the byte limit also bounds the count. */
  private static final int OVERHEAD_BYTES = 512;

  /** No further byte comparison starts while the running ones read this much. */
  private static final int MAX_READ_BYTES = 1 << 20;

  /** Charged for each read, which bounds their count. */
  private static final int READ_OVERHEAD_BYTES = 16 << 10;

  /** What is known about one batch. Its offsets hold only in the leader epoch of its append. */
  final class Comparison {
    final Set<Long> differentBatchOffsets = new HashSet<>();
    private final PartitionAppend append;
    private final boolean isFromKafkaJs;
    private long equalBatchOffset = -1;

    private Comparison(PartitionAppend append, boolean isFromKafkaJs) {
      this.append = append;
      this.isFromKafkaJs = isFromKafkaJs;
    }

    /** Implements {@link Replica.AppendCallback#startComparison}. */
    boolean startComparison(ByteBuf batch, SequenceCheck.Duplicate stored) {
      if (stored.baseOffset() == equalBatchOffset || hasEqualBytesInMemory(batch, stored)) {
        return false;
      }
      if (!limit.admitBatch(append)) {
        append.refuseBatch(
            Errors.REQUEST_TIMED_OUT,
            "retries of %d bytes await their comparison with stored batches"
                .formatted(limit.getQueuedBytes()));
        return true;
      }
      limit.addBytes(batch.readableBytes() + OVERHEAD_BYTES);
      var task = new Task(this, ByteBuffer.wrap(ByteBufUtil.getBytes(batch)), stored);
      tasks.addLast(task);
      unreadTasks.addLast(task);
      if (unreadTasks.size() == 1) {
        services.loop().execute(RetryComparisons.this::advanceTasks);
      }
      return true;
    }

    /** Recognizes the usual retry after a leader change without a wait in the queue. */
    private boolean hasEqualBytesInMemory(ByteBuf batch, SequenceCheck.Duplicate stored) {
      Replica leader = findUnchangedLeader(append);
      if (leader == null || stored.baseOffset() < leader.getLog().getStartOffset()) {
        return false;
      }
      LogSlice slice = leader.getLog().readFromMemory(stored.baseOffset(), stored.endOffset(), 1);
      return slice != null && hasEqualBytes(batch.slice(), slice);
    }
  }

  private static final class Task {
    final Comparison comparison;
    final ByteBuffer batch;
    final SequenceCheck.Duplicate stored;

    /** Whether the byte comparison has ended or was skipped. */
    boolean isRead;

    boolean hasEqualBytes;

    Task(Comparison comparison, ByteBuffer batch, SequenceCheck.Duplicate stored) {
      this.comparison = comparison;
      this.batch = batch;
      this.stored = stored;
    }

    /** Returns whether the batch's header shows that it is a retry. KafkaJS stamps each attempt. */
    boolean hasStoredTimestamp() {
      return !comparison.isFromKafkaJs
          && !comparison.append.usesLogAppendTime
          && batch.getLong(BatchHeader.MAX_TIMESTAMP) == stored.maxTimestampMillis();
    }
  }

  private final BrokerServices services;
  private final LeaderLookup leaders;
  private final ValidatorPool validators;
  private final BatchQueueLimit limit;

  /** They finish in order. Only the first one reads a stored batch of any size, and decodes it. */
  private final ArrayDeque<Task> tasks = new ArrayDeque<>();

  /**
   * The tasks whose byte comparison has not started. Those comparisons run concurrently, or
   * thousands of retries would time out faster than a busy broker reads them one by one.
   */
  private final ArrayDeque<Task> unreadTasks = new ArrayDeque<>();

  private long readBytes;
  private boolean isComparingRecords;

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
    ClientBehavior client = append.request.context.getClientBehavior();
    if (append.producerId < 0
        || client.hasUniqueSequences(
            append.isTransactional && !append.restartsSequencePerTransaction())) {
      return null;
    }
    return new Comparison(
        append,
        client.reusesSequences(append.producerEpoch, append.isTransactional)
            && hasKafkaJsHeader(batch));
  }

  /**
   * Java 2.1 to 2.3 and aiokafka, whose requests are like those of KafkaJS, set the leader epoch to
   * -1. Older releases of Sarama set the first timestamp, but not the maximum.
   */
  private static boolean hasKafkaJsHeader(ByteBuffer batch) {
    return batch.getInt(BatchHeader.LEADER_EPOCH) == 0
        && (batch.getLong(BatchHeader.MAX_TIMESTAMP) >= 0
            || batch.getLong(BatchHeader.BASE_TIMESTAMP) < 0);
  }

  private void advanceTasks() {
    while (!unreadTasks.isEmpty() && readBytes < MAX_READ_BYTES) {
      compareBytes(unreadTasks.removeFirst());
    }
    while (!isComparingRecords && !tasks.isEmpty() && tasks.getFirst().isRead) {
      Task task = tasks.getFirst();
      Replica leader = findLeaderOfOpenRequest(task);
      if (leader == null) {
        finishFirstTask(RecordComparison.UNREADABLE);
      } else if (task.hasEqualBytes) {
        finishFirstTask(RecordComparison.EQUAL);
      } else {
        isComparingRecords = true;
        readStoredBatch(task, leader.getLog());
      }
    }
  }

  /** Reads the stored batch only if it is committed and no larger than the retry. */
  private void compareBytes(Task task) {
    Replica leader = findLeaderOfOpenRequest(task);
    int sizeBytes = task.batch.limit();
    if (leader == null
        || sizeBytes > MAX_READ_BYTES
        || task.stored.baseOffset() < leader.getLog().getStartOffset()
        || task.stored.endOffset() > leader.getLog().getHighWatermark()) {
      task.isRead = true;
      return;
    }
    readBytes += sizeBytes + READ_OVERHEAD_BYTES;
    leader
        .getLog()
        .readShared(
            task.stored.baseOffset(),
            task.stored.endOffset(),
            sizeBytes,
            slice -> {
              readBytes -= sizeBytes + READ_OVERHEAD_BYTES;
              task.isRead = true;
              task.hasEqualBytes =
                  slice != null && hasEqualBytes(Unpooled.wrappedBuffer(task.batch), slice);
              advanceTasks();
            });
  }

  /** Releases {@code slice}. */
  private static boolean hasEqualBytes(ByteBuf batch, LogSlice slice) {
    if (!slice.hasRecords() || slice.getSizeBytes() != batch.readableBytes()) {
      slice.release();
      return false;
    }
    return RecordComparison.haveEqualPayloads(batch, copyAndRelease(slice));
  }

  private @Nullable Replica findLeaderOfOpenRequest(Task task) {
    PartitionAppend append = task.comparison.append;
    return append.request.isFinished() ? null : findUnchangedLeader(append);
  }

  private void readStoredBatch(Task task, ReadableLog log) {
    long fromOffset = Math.max(task.stored.baseOffset(), log.getStartOffset());
    long toOffset = task.stored.endOffset();
    if (fromOffset >= toOffset) {
      finishRecordComparison(RecordComparison.REMOVED);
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
      finishRecordComparison(
          slice == null ? RecordComparison.UNREADABLE : RecordComparison.REMOVED);
      return;
    }
    ByteBuf stored = copyAndRelease(slice);
    Task task = tasks.getFirst();
    boolean isValidated = task.comparison.append.getNewBatchError() == Errors.NONE;
    validators.compareRecords(task.batch, isValidated, stored, this::finishRecordComparison);
  }

  private static ByteBuf copyAndRelease(LogSlice slice) {
    ByteBuf copy = Unpooled.buffer(slice.getSizeBytes());
    slice.writeTo(copy);
    slice.release();
    return copy;
  }

  private void finishRecordComparison(RecordComparison result) {
    finishFirstTask(result);
    services
        .loop()
        .execute(
            () -> {
              isComparingRecords = false;
              advanceTasks();
            });
  }

  private void finishFirstTask(RecordComparison result) {
    Task task = tasks.removeFirst();
    limit.addBytes(-(task.batch.limit() + OVERHEAD_BYTES));
    task.comparison.append.request.context.runContained(() -> resumeAppend(task, result));
  }

  /** The leader checks the sequence again, because it may have appended other batches meanwhile. */
  private void resumeAppend(Task task, RecordComparison result) {
    Comparison comparison = task.comparison;
    PartitionAppend append = comparison.append;
    Replica leader = findUnchangedLeader(append);
    if (leader == null) {
      append.refuseBatch(Errors.NOT_LEADER_OR_FOLLOWER, null);
    } else if (append.request.isFinished()) {
      append.refuseBatch(Errors.REQUEST_TIMED_OUT, null);
    } else if (result == RecordComparison.EQUAL
        || (result != RecordComparison.DIFFERENT && task.hasStoredTimestamp())) {
      comparison.equalBatchOffset = task.stored.baseOffset();
      append.submitToLeader(leader, task.batch);
    } else if (result == RecordComparison.UNREADABLE) {
      append.refuseBatch(
          Errors.KAFKA_STORAGE_ERROR,
          "the batch at offset %d, which also has baseSequence=%d, is unreadable"
              .formatted(task.stored.baseOffset(), append.baseSequence));
    } else if (result == RecordComparison.REMOVED
        || !comparison.isFromKafkaJs
        || append.isTransactional) {
      append.refuseUnprovenDuplicate();
    } else if (append.request.lastError != Errors.NONE) {
      // KafkaJS repeats the whole request, so each attempt would store the batch again. It reads
      // only the first error of a response, which therefore must not differ.
      append.refuseBatch(
          append.request.lastError,
          "baseSequence=%d is reused, and another batch of the request has failed"
              .formatted(append.baseSequence));
    } else {
      comparison.differentBatchOffsets.add(task.stored.baseOffset());
      append.submitToLeader(leader, task.batch);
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
