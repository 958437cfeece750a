package io.quorumlog.broker.fetch;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.runtime.CompositeOutput;
import io.quorumlog.storage.AbortedTransaction;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.LogSlice;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Orders the aborted transactions of a Fetch response by their first batch or marker in it.
 *
 * <p>KafkaJS does not sort the list, and takes at most one entry from its head for each record. In
 * this order, each entry is taken by the time of its transaction's first record. The order of the
 * first offsets would not suffice for a response that starts inside several transactions.
 */
final class AbortOrder {
  private AbortOrder() {}

  /** Returns {@code transactions}, with those that have no batch in {@code records} at the end. */
  static List<AbortedTransaction> sortByFirstBatch(
      List<AbortedTransaction> transactions, LogSlice records) {
    Map<Long, ArrayDeque<AbortedTransaction>> remainingByProducer = new LinkedHashMap<>();
    transactions.stream()
        .sorted(Comparator.comparingLong(AbortedTransaction::firstOffset))
        .forEach(
            transaction ->
                remainingByProducer
                    .computeIfAbsent(transaction.producerId(), _ -> new ArrayDeque<>(1))
                    .addLast(transaction));
    List<AbortedTransaction> sorted = new ArrayList<>(transactions.size());
    var parts = CompositeOutput.createSharing(Unpooled.buffer());
    records.shareWith(parts);
    ByteBuf batches = Unpooled.wrappedBuffer(parts.takeParts().toArray(ByteBuf[]::new));
    try {
      for (int index = 0;
          index < batches.writerIndex() && sorted.size() < transactions.size();
          index += BatchHeader.getBatchSizeBytes(batches, index)) {
        ArrayDeque<AbortedTransaction> remaining =
            remainingByProducer.get(batches.getLong(index + BatchHeader.PRODUCER_ID));
        while (remaining != null
            && !remaining.isEmpty()
            && remaining.getFirst().firstOffset() < BatchHeader.getEndOffset(batches, index)) {
          sorted.add(remaining.removeFirst());
        }
      }
    } finally {
      batches.release();
    }
    remainingByProducer.values().forEach(sorted::addAll);
    return sorted;
  }
}
