package io.quorumlog.coordinator.group;

import io.quorumlog.common.LogThrottle;
import io.quorumlog.coordinator.state.HeapSizes;
import io.quorumlog.coordinator.state.Participants;
import io.quorumlog.coordinator.state.StoredTransaction;
import io.quorumlog.replication.GroupCapacity;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.MemoryBudget;
import io.quorumlog.runtime.NodeRuntime;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the groups of all of a broker's offsets partitions within their share of the heap. At the
 * limit, existing members and offsets are served as before. Growth is refused with a retriable
 * error: first new groups whose ids are like many others, then all new ones, then additions to
 * stored groups, and last the changes of existing members.
 */
public final class GroupMemory {
  /** Clients retry this error after a backoff, in every request that can add to a group. */
  public static final Errors EXHAUSTED = Errors.COORDINATOR_LOAD_IN_PROGRESS;

  /** Decides how far a group may take the memory above its limit. */
  public enum Priority {
    /** A new group that may be one of an application's leaked ids. */
    COMMON_PREFIX(0),
    RARE_PREFIX(1),

    /** A group with committed state, whose members no new group can keep out. */
    STORED(2);

    private final int marginSixteenths;

    Priority(int marginSixteenths) {
      this.marginSixteenths = marginSixteenths;
    }

    private long computeMarginBytes(long limitBytes) {
      return limitBytes * marginSixteenths / 16;
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(GroupMemory.class);

  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final LogThrottle logThrottle = new LogThrottle();
  private final TransactionQueue transactionQueue = new TransactionQueue();
  private long usedBytes;

  /** The part of {@link #usedBytes} that belongs to transactional ids. */
  private long transactionBytes;

  /** The part of {@link #transactionBytes} that does not belong to idle ids. */
  private long openTransactionBytes;

  public GroupMemory(NodeRuntime runtime, EventLoop loop) {
    this.runtime = runtime;
    this.loop = loop;
  }

  /** Charges committed or pending state, or releases it if {@code sizeBytes} is negative. */
  public void addUsage(long sizeBytes) {
    usedBytes += sizeBytes;
  }

  /**
   * Returns whether {@code groupId} may grow by {@code growthBytes}, and reports a refusal.
   *
   * @param existingMemberCount how many members grow. A little of their growth may exceed the limit
   *     by a quarter, because an ordinary rebalance changes their size.
   */
  public boolean admitGrowth(
      String groupId,
      long growthBytes,
      Priority priority,
      int existingMemberCount,
      GroupCapacity followers) {
    long limitBytes = runtime.getMemoryBudget().getLimitBytes(MemoryBudget.Pool.GROUPS);
    long marginBytes = priority.computeMarginBytes(limitBytes);
    if (growthBytes <= HeapSizes.MEMBER_BYTES * existingMemberCount) {
      marginBytes = limitBytes / 4;
    } else if (!checkFollowers(groupId, priority, followers)) {
      return false;
    } else if (priority == Priority.RARE_PREFIX && growthBytes > marginBytes) {
      // One large group must not use up the reserve of all others.
      marginBytes = 0;
    }
    if (priority == Priority.STORED) {
      // The transactions that use their reserve end only after their groups have taken the offsets.
      marginBytes +=
          TransactionQueue.computeOverdraftBytes(
              openTransactionBytes + Math.min(0, computeFreeTransactionBytes(priority)));
    }
    if (growthBytes <= 0 || usedBytes + growthBytes <= limitBytes + marginBytes) {
      return true;
    }
    runtime.countEvent("coordinator.memory_exhausted");
    if (logThrottle.tryAcquire(loop.getNanos())) {
      LOG.warn(
          "Group {} cannot grow by {} bytes, because groups use {} of the {} bytes that the heap allows them: delete unused groups, or give the broker more memory",
          groupId,
          growthBytes,
          usedBytes,
          limitBytes + marginBytes);
    }
    return false;
  }

  /** Returns what the leaders of this broker's other offsets partitions may still admit. */
  public GroupCapacity getCapacity() {
    long limitBytes = runtime.getMemoryBudget().getLimitBytes(MemoryBudget.Pool.GROUPS);
    if (usedBytes < limitBytes) {
      return GroupCapacity.AVAILABLE;
    }
    return usedBytes < limitBytes + Priority.RARE_PREFIX.computeMarginBytes(limitBytes)
        ? GroupCapacity.RESERVE_ONLY
        : GroupCapacity.EXHAUSTED;
  }

  /** Stored groups and ids are exempt, because one small follower would stop their applications. */
  private boolean checkFollowers(String id, Priority priority, GroupCapacity followers) {
    if (priority == Priority.STORED
        || followers == GroupCapacity.AVAILABLE
        || (followers == GroupCapacity.RESERVE_ONLY && priority == Priority.RARE_PREFIX)) {
      return true;
    }
    runtime.countEvent("coordinator.memory_exhausted");
    if (logThrottle.tryAcquire(loop.getNanos())) {
      LOG.warn(
          "Group or transactional id {} cannot be created, because a follower of its offsets partition has no memory for it: delete unused groups, or give those brokers equal heaps",
          id);
    }
    return false;
  }

  /**
   * Like {@link #addUsage}, for the state of transactional ids.
   *
   * @param openBytes the part of {@code sizeBytes} that belongs to open transactions or to pending
   *     records
   */
  public void addTransactionUsage(long sizeBytes, long openBytes) {
    usedBytes += sizeBytes;
    transactionBytes += sizeBytes;
    openTransactionBytes += openBytes;
  }

  /**
   * Returns whether {@code transactionalId} may grow by {@code growthBytes}, and reports a refusal.
   * New ids get at most half of the memory, so that they keep out neither groups nor the stored
   * ids' transactions.
   */
  public boolean admitTransactionGrowth(
      GroupCapacity followers, String transactionalId, long growthBytes, boolean isStored) {
    Priority priority = isStored ? Priority.STORED : Priority.COMMON_PREFIX;
    if (growthBytes > 0 && !checkFollowers(transactionalId, priority, followers)) {
      return false;
    }
    if (growthBytes <= 0 || growthBytes <= computeFreeTransactionBytes(priority)) {
      return true;
    }
    reportTransactionRefusal(transactionalId, growthBytes);
    return false;
  }

  /**
   * Decides whether a transaction may add participants, and reports a refusal.
   *
   * @param next the transaction with the {@code added} participants, which take {@code growthBytes}
   * @return {@link #EXHAUSTED} if it must wait, and POLICY_VIOLATION if it would not fit even after
   *     the end of all other transactions
   */
  public Errors admitParticipants(StoredTransaction next, Participants added, long growthBytes) {
    String transactionalId = next.transactionalId();
    long freeBytes = computeFreeTransactionBytes(Priority.STORED);
    freeBytes += TransactionQueue.computeOverdraftBytes(freeBytes + openTransactionBytes);
    int participantCount = next.participants().countParticipants();
    boolean isSmall = isSmall(next);
    if (!isSmall && HeapSizes.estimateTransaction(next) > computeMaxTransactionBytes()) {
      dequeueTransaction(next);
      runtime.countEvent("coordinator.transaction_memory_exhausted");
      if (logThrottle.tryAcquire(loop.getNanos())) {
        LOG.warn(
            "The transaction of {} cannot have {} partitions and groups, because it would exceed the {} bytes that the heap allows one transaction: use smaller transactions, or give the broker more memory",
            transactionalId,
            participantCount,
            computeMaxTransactionBytes());
      }
      return Errors.POLICY_VIOLATION;
    }
    // A transaction usually adds its only group last, and ends right afterwards.
    boolean addsFirstGroup =
        added.partitions().isEmpty() && next.participants().groupIds().size() == 1;
    if ((isSmall || addsFirstGroup)
        ? growthBytes <= Math.max(0, freeBytes)
        : transactionQueue.admitGrowth(
            transactionalId,
            freeBytes - growthBytes,
            freeBytes + openTransactionBytes,
            loop.getNanos())) {
      return Errors.NONE;
    }
    reportTransactionRefusal(transactionalId, growthBytes);
    return EXHAUSTED;
  }

  /** Takes a transaction that adds no further participants out of the {@link TransactionQueue}. */
  public void dequeueTransaction(StoredTransaction transaction) {
    if (!isSmall(transaction)
        || transactionQueue.containsTransaction(transaction.transactionalId())) {
      transactionQueue.removeTransaction(transaction.transactionalId(), loop.getNanos());
    }
  }

  private static boolean isSmall(StoredTransaction transaction) {
    return transaction.participants().countParticipants()
        <= TransactionQueue.MAX_SMALL_PARTICIPANT_COUNT;
  }

  /** Returns false if the transaction waits for others in the {@link TransactionQueue}. */
  public boolean admitVerification(String transactionalId) {
    transactionQueue.recordVerification(transactionalId, loop.getNanos());
    return !transactionQueue.isWaiting(transactionalId, loop.getNanos());
  }

  private long computeFreeTransactionBytes(Priority priority) {
    long limitBytes = runtime.getMemoryBudget().getLimitBytes(MemoryBudget.Pool.GROUPS);
    return Math.min(limitBytes - usedBytes, limitBytes / 2 - transactionBytes)
        + priority.computeMarginBytes(limitBytes);
  }

  /** Idle ids count because they stay until their expiration. Groups may shrink at any time. */
  private long computeMaxTransactionBytes() {
    long limitBytes = runtime.getMemoryBudget().getLimitBytes(MemoryBudget.Pool.GROUPS);
    long idleBytes = transactionBytes - openTransactionBytes;
    return Math.max(0, limitBytes / 2 - idleBytes) + Priority.STORED.computeMarginBytes(limitBytes);
  }

  private void reportTransactionRefusal(String transactionalId, long growthBytes) {
    runtime.countEvent("coordinator.transaction_memory_exhausted");
    if (logThrottle.tryAcquire(loop.getNanos())) {
      LOG.warn(
          "Transactional id {} cannot grow by {} bytes, because transactions use {} and groups {} of the {} bytes that the heap allows them: lower transactional.id.expiration.ms, or give the broker more memory",
          transactionalId,
          growthBytes,
          transactionBytes,
          usedBytes - transactionBytes,
          runtime.getMemoryBudget().getLimitBytes(MemoryBudget.Pool.GROUPS));
    }
  }
}
