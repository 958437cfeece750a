package io.quorumlog.storage.engine;

/**
 * Counts something that appends add to the heap and only a checkpoint releases. At the first limit
 * a checkpoint starts, and at the second appends wait for it.
 */
final class GrowthLimit {
  private final long checkpointAmount;
  private final long maxAmount;

  /** The growth since the running or the last checkpoint started. */
  private long recentAmount;

  /** The growth that the running checkpoint covers. */
  private long coveredAmount;

  /** {@code maxAmount} must exceed twice {@code checkpointAmount}. */
  GrowthLimit(long checkpointAmount, long maxAmount) {
    this.checkpointAmount = checkpointAmount;
    this.maxAmount = maxAmount;
  }

  void addGrowth(long amount) {
    recentAmount += amount;
  }

  boolean needsCheckpoint() {
    return recentAmount >= checkpointAmount;
  }

  /** Turns true before {@link #isOverloaded} does, and only when a checkpoint is due or running. */
  boolean isLagging() {
    return coveredAmount + recentAmount >= 2 * checkpointAmount;
  }

  boolean isOverloaded() {
    return coveredAmount + recentAmount >= maxAmount;
  }

  void startCheckpoint() {
    coveredAmount = recentAmount;
    recentAmount = 0;
  }

  void finishCheckpoint() {
    coveredAmount = 0;
  }
}
