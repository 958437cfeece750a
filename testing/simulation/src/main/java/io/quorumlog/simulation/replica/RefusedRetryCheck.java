package io.quorumlog.simulation.replica;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.broker.BrokerNode;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.client.ProducerBatch;
import io.quorumlog.simulation.client.RecordDecoder;
import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.ReadableLog;
import java.util.HashSet;
import java.util.Set;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a retry with a new timestamp gets a sequence error only from a broker whose local log
 * lacks a record of the original. The scan follows the refusal, and a log only loses such records.
 */
public final class RefusedRetryCheck {
  private final int brokerId;
  private final ProducerBatch batch;
  private final ReadableLog log;
  private final Set<String> missingValues;

  private RefusedRetryCheck(int brokerId, ProducerBatch batch, ReadableLog log) {
    this.brokerId = brokerId;
    this.batch = batch;
    this.log = log;
    missingValues = new HashSet<>(batch.values());
  }

  /** Fails the run in a later event. Checks nothing if the broker has no readable log. */
  public static void startCheck(SimulatedCluster cluster, int brokerId, ProducerBatch batch) {
    BrokerNode broker = cluster.getBroker(brokerId).findBrokerNode();
    if (broker == null) {
      return;
    }
    broker
        .getLoop()
        .execute(
            () -> {
              ReadableLog log = new ReplicaReader(cluster).findLog(batch.partition(), brokerId);
              if (log != null) {
                new RefusedRetryCheck(brokerId, batch, log).scanFrom(log.getStartOffset());
              }
            });
  }

  private void scanFrom(long offset) {
    if (offset >= log.getStartOffset() && offset < log.getEndOffset()) {
      log.readFromDisk(offset, log.getEndOffset(), 1 << 20, this::checkSlice);
    }
  }

  private void checkSlice(@Nullable LogSlice slice) {
    if (slice == null) {
      return;
    }
    ByteBuf batches = Unpooled.buffer();
    slice.writeTo(batches);
    long endOffset = slice.getEndOffset();
    slice.release();
    RecordDecoder.decodeRecords(MemoryRecords.readableRecords(batches.nioBuffer()))
        .forEach(stored -> missingValues.remove(stored.value()));
    if (missingValues.isEmpty()) {
      throw new AssertionError(
          "RefusedRetryCheck: broker %d has answered OUT_OF_ORDER_SEQUENCE_NUMBER, but stores all records of %s"
              .formatted(brokerId, batch));
    }
    if (batches.isReadable()) {
      scanFrom(endOffset);
    }
  }
}
