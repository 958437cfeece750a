package io.quorumlog.storage.state;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.common.PartitionId;
import io.quorumlog.storage.BatchHeader;
import java.util.LinkedHashMap;
import java.util.Map;

/** The state of all logs at one WAL position, as replay builds it. It belongs to one thread. */
public final class StoreState {
  public final Map<PartitionId, LogState> logs = new LinkedHashMap<>();

  /** Whether lost WAL entries may have created logs that are now absent. */
  public boolean hasUnacknowledgedLoss;

  /**
   * Applies the entry at the WAL position {@code position}. Of a batch, only the header needs to be
   * present.
   */
  public void applyEntry(ByteBuf entries, int entryIndex, long position, long nowMillis) {
    WalEntry.Type type = WalEntry.Type.fromCode(entries.getByte(entryIndex + WalEntry.TYPE));
    PartitionId partitionId = WalEntry.getPartitionId(entries, entryIndex);
    if (type == WalEntry.Type.DELETE) {
      logs.remove(partitionId);
    } else if (type == WalEntry.Type.LOSS_ACKNOWLEDGED) {
      hasUnacknowledgedLoss = false;
    } else {
      LogState log = logs.computeIfAbsent(partitionId, _ -> new LogState());
      log.applyEntry(type, entries.getLong(entryIndex + WalEntry.VALUE));
      int payloadBytes = entries.getInt(entryIndex + WalEntry.PAYLOAD_SIZE);
      if (type == WalEntry.Type.DELETED_BATCH && payloadBytes == BatchHeader.SIZE_BYTES) {
        log.applyDeletedBatch(entries, entryIndex + WalEntry.HEADER_BYTES, nowMillis);
      } else if (type == WalEntry.Type.BATCH) {
        if (payloadBytes < BatchHeader.SIZE_BYTES
            || payloadBytes
                != BatchHeader.getBatchSizeBytes(entries, entryIndex + WalEntry.HEADER_BYTES)) {
          throw new InvariantViolationException(
              "the WAL entry at position=%d has payloadBytes=%d, which is not the size of its batch"
                  .formatted(position, payloadBytes));
        }
        log.applyBatch(
            entries,
            entryIndex + WalEntry.HEADER_BYTES,
            position + WalEntry.HEADER_BYTES,
            nowMillis);
      }
    }
  }
}
