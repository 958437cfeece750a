package io.quorumlog.runtime;

import io.quorumlog.common.FeatureLevels;
import org.jspecify.annotations.Nullable;

/** The environment of one node process. Every method is thread-safe. */
public interface NodeRuntime {
  /** Starts a thread that runs tasks, timers and network callbacks. */
  EventLoop createEventLoop(String name);

  /** Returns the node's data directory. */
  Disk getDisk();

  /** Returns null if this process cannot change its log levels. */
  default @Nullable LogLevels findLogLevels() {
    return null;
  }

  /**
   * Returns the current budget, which changes with {@link #setReplicaCount} and {@link
   * #setMetadataBytes}.
   */
  default MemoryBudget getMemoryBudget() {
    return MemoryBudget.LARGE;
  }

  /** Charges the heap of this node's {@code replicaCount} replicas to the memory budget. */
  default void setReplicaCount(int replicaCount) {}

  /** Takes the heap of an optional feature out of the memory budget. Call it during start-up. */
  default void reserveHeap(long sizeBytes) {}

  /** Charges the estimated peak heap of the cluster's metadata to the memory budget. */
  default void setMetadataBytes(long metadataBytes) {}

  /**
   * Returns the level of this node's messages: the committed one, or the lowest supported one until
   * that is known.
   */
  default int getFeatureLevel() {
    return FeatureLevels.MIN_SUPPORTED;
  }

  /** Records the committed {@code clusterLevel}. */
  default void setFeatureLevel(int clusterLevel) {}

  /** Returns the heap limit of this process, before any charge. */
  default long getMaxHeapBytes() {
    return getMemoryBudget().heapBytes();
  }

  /** Returns the memory that persists after this process exits, until the machine reboots. */
  SharedMemory getSharedMemory();

  /** Counts one occurrence of an uncommon event, such as {@code raft.snapshot_installed}. */
  void countEvent(String eventName);

  /**
   * Stops the node at once, as a crash would, and reports {@code cause} to the operator. An
   * exception that escapes a task, a timer or a callback has the same effect.
   */
  void halt(Throwable cause);
}
