package io.quorumlog.coordinator.group;

import io.quorumlog.common.LogThrottle;
import io.quorumlog.coordinator.state.HeapSizes;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.MemoryBudget;
import io.quorumlog.runtime.NodeRuntime;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the groups of all of a broker's offsets partitions within their share of the heap. At the
 * limit, existing members and offsets are served as before. Growth is refused with a retriable
 * error: first new groups, then additions to stored groups, and last the changes of existing
 * members.
 */
public final class GroupMemory {
  /** Clients retry this error after a backoff, in every request that can add to a group. */
  public static final Errors EXHAUSTED = Errors.COORDINATOR_LOAD_IN_PROGRESS;

  private static final Logger LOG = LoggerFactory.getLogger(GroupMemory.class);

  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final LogThrottle logThrottle = new LogThrottle();
  private long usedBytes;

  /** The part of {@link #usedBytes} that belongs to transactional ids. */
  private long transactionBytes;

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
   * @param isStored whether the group has committed state. It may then exceed the limit by an
   *     eighth, so that new groups cannot keep its members out.
   * @param existingMemberCount how many members grow. A little of their growth may exceed the limit
   *     by a quarter, because an ordinary rebalance changes their size.
   */
  public boolean admitGrowth(
      String groupId, long growthBytes, boolean isStored, int existingMemberCount) {
    long limitBytes = runtime.getMemoryBudget().getLimitBytes(MemoryBudget.Pool.GROUPS);
    long marginBytes = isStored ? limitBytes / 8 : 0;
    if (growthBytes <= HeapSizes.MEMBER_BYTES * existingMemberCount) {
      marginBytes = limitBytes / 4;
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

  /** Like {@link #addUsage}, for the state of transactional ids. */
  public void addTransactionUsage(long sizeBytes) {
    usedBytes += sizeBytes;
    transactionBytes += sizeBytes;
  }

  /**
   * Returns whether {@code transactionalId} may grow by {@code growthBytes}, and reports a refusal.
   * New ids get at most half of the memory, so that they keep out neither groups nor the stored
   * ids' transactions.
   */
  public boolean admitTransactionGrowth(
      String transactionalId, long growthBytes, boolean isStored) {
    long limitBytes = runtime.getMemoryBudget().getLimitBytes(MemoryBudget.Pool.GROUPS);
    long marginBytes = isStored ? limitBytes / 8 : 0;
    if (growthBytes <= 0
        || (usedBytes + growthBytes <= limitBytes + marginBytes
            && transactionBytes + growthBytes <= limitBytes / 2 + marginBytes)) {
      return true;
    }
    runtime.countEvent("coordinator.transaction_memory_exhausted");
    if (logThrottle.tryAcquire(loop.getNanos())) {
      LOG.warn(
          "Transactional id {} cannot grow by {} bytes, because transactions use {} and groups {} of the {} bytes that the heap allows them: lower transactional.id.expiration.ms, or give the broker more memory",
          transactionalId,
          growthBytes,
          transactionBytes,
          usedBytes - transactionBytes,
          limitBytes);
    }
    return false;
  }
}
