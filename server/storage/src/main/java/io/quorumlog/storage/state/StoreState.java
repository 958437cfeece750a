package io.quorumlog.storage.state;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.wire.StoredLevels;
import io.quorumlog.storage.RetentionSource;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The state of all logs at one WAL position, as {@link EntryReplay} builds it. It belongs to one
 * thread.
 */
public final class StoreState {
  public final Map<PartitionId, LogState> logs = new LinkedHashMap<>();

  /** The division at the last checkpoint. Only the checkpoint worker maintains it. */
  public ExtentBudget extentBudget = ExtentBudget.divideAmong(logs.values());

  /** Set only while the checkpoint worker writes a checkpoint. */
  public RetentionSource retentionSource = RetentionSource.UNKNOWN;

  /** Whether lost WAL entries may have created logs that are now absent. */
  public boolean hasUnacknowledgedLoss;

  /** The feature level whose formats the store writes. It never decreases. */
  public int featureLevel = StoredLevels.IMPLICIT_LEVEL;
}
