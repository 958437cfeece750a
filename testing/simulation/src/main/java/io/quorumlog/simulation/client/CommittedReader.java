package io.quorumlog.simulation.client;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.MemoryRecords;

/** Reads one partition from its start with {@code read_committed}, by the Java consumer's rules. */
public final class CommittedReader {
  private final SimulatedClient client;
  private final TopicPartition partition;
  private final int maxBytes;
  private final List<String> values = new ArrayList<>();
  private long nextOffset;

  public CommittedReader(SimulatedClient client, TopicPartition partition, int maxBytes) {
    this(client, partition, maxBytes, 0);
  }

  public CommittedReader(
      SimulatedClient client, TopicPartition partition, int maxBytes, long startOffset) {
    this.nextOffset = startOffset;
    this.client = client;
    this.partition = partition;
    this.maxBytes = maxBytes;
  }

  /** Returns a view of the values read so far. */
  public List<String> getValues() {
    return Collections.unmodifiableList(values);
  }

  public long getNextOffset() {
    return nextOffset;
  }

  /** Fetches once. A follower may answer only if {@code rack} is not empty. */
  public void fetchValues(
      int brokerId, String rack, Consumer<Outcome<FetchResponseData.PartitionData>> callback) {
    client.sendFetch(
        brokerId,
        SimulatedClient.createFetch(partition, -1, nextOffset, maxBytes)
            .setRackId(rack)
            .setIsolationLevel(IsolationLevel.READ_COMMITTED.id()),
        callback,
        result -> {
          if (result.records() instanceof MemoryRecords records) {
            readBatches(
                records, Objects.requireNonNullElse(result.abortedTransactions(), List.of()));
          }
          return result;
        });
  }

  private void readBatches(MemoryRecords records, List<AbortedTransaction> abortedTransactions) {
    var remaining =
        new PriorityQueue<AbortedTransaction>(
            Comparator.comparingLong(AbortedTransaction::firstOffset));
    remaining.addAll(abortedTransactions);
    Set<Long> abortingProducerIds = new HashSet<>();
    for (var batch : records.batches()) {
      batch.ensureValid();
      while (!remaining.isEmpty() && remaining.element().firstOffset() <= batch.lastOffset()) {
        abortingProducerIds.add(remaining.remove().producerId());
      }
      for (var stored : batch) {
        if (batch.isControlBatch()) {
          if (ControlRecordType.parse(stored.key()) == ControlRecordType.ABORT) {
            abortingProducerIds.remove(batch.producerId());
          }
        } else if (stored.offset() >= nextOffset
            && !(batch.isTransactional() && abortingProducerIds.contains(batch.producerId()))) {
          values.add(StandardCharsets.UTF_8.decode(stored.key()).toString());
        }
      }
      nextOffset = Math.max(nextOffset, batch.nextOffset());
    }
  }
}
