package io.quorumlog.storage;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.TransactionMarker;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;

/** The control batch that stores a {@link TransactionMarker}. Compaction never changes one. */
public final class MarkerBatch {
  public static final int SIZE_BYTES = 78;

  // The positions of the type in the record's key, and of the number in its value.
  private static final int TYPE = 68;
  private static final int TRANSACTION_NUMBER = 73;

  private MarkerBatch() {}

  /** Returns a batch whose base offset and leader epoch have yet to be set. */
  public static ByteBuf encodeMarker(TransactionMarker marker, long timestampMillis) {
    return Unpooled.wrappedBuffer(
        MemoryRecords.withEndTransactionMarker(
                timestampMillis,
                marker.producerId(),
                marker.producerEpoch(),
                new EndTransactionMarker(
                    marker.isCommit() ? ControlRecordType.COMMIT : ControlRecordType.ABORT,
                    marker.transactionNumber()))
            .buffer());
  }

  public static TransactionMarker decodeMarker(ByteBuf batches, int batchIndex) {
    return new TransactionMarker(
        batches.getLong(batchIndex + BatchHeader.PRODUCER_ID),
        batches.getShort(batchIndex + BatchHeader.PRODUCER_EPOCH),
        batches.getInt(batchIndex + TRANSACTION_NUMBER),
        batches.getShort(batchIndex + TYPE) == ControlRecordType.COMMIT.type());
  }

  /** Returns whether the batch is a marker. Only its header needs to be present. */
  public static boolean isMarker(ByteBuf batches, int batchIndex) {
    return BatchHeader.isControl(batches, batchIndex)
        && BatchHeader.getBatchSizeBytes(batches, batchIndex) == SIZE_BYTES;
  }
}
