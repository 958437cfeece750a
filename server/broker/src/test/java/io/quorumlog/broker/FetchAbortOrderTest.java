package io.quorumlog.broker;

import static io.quorumlog.broker.BrokerFixture.TOPIC;
import static io.quorumlog.broker.TestRequests.createFetch;
import static io.quorumlog.broker.TestRequests.createPosition;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.quorumlog.storage.AbortedTransaction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** KafkaJS relies on the order of a response's aborted transactions. */
class FetchAbortOrderTest extends FetchFixture {
  private static final int PRODUCER_COUNT = 4;

  private final StubReplica replica = broker.getReplica(0);
  private final Map<Long, List<Long>> openOffsetsByProducer = new HashMap<>();
  private final NavigableSet<Long> committedOffsets = new TreeSet<>();

  @ParameterizedTest
  @ValueSource(ints = {0, 1000})
  void kafkaJsDeliversExactlyTheCommittedRecordsFromEachOffset(int memoryStartOffset) {
    var random = new Random(1);
    for (int step = 0; step < 150; step++) {
      long producerId = random.nextInt(PRODUCER_COUNT);
      if (random.nextInt(3) == 0) {
        endTransaction(producerId, random.nextInt(3) == 0);
      } else {
        appendRecord(producerId, random.nextInt(20) == 0 ? 20_000 : 10);
      }
    }
    for (long producerId = 0; producerId < PRODUCER_COUNT; producerId++) {
      endTransaction(producerId, false);
    }
    replica.commitAppends();
    replica.memoryStartOffset = memoryStartOffset;

    for (long offset = 0; offset < replica.getEndOffset(); offset++) {
      var request =
          createFetch(TOPIC, createPosition(0, offset).setPartitionMaxBytes(1 << (7 + offset % 12)))
              .setIsolationLevel(IsolationLevel.READ_COMMITTED.id());
      PartitionData partition = listPartitions(sendFetch(request).waitForResponse()).getFirst();
      long endOffset = ((MemoryRecords) partition.records()).lastBatch().orElseThrow().nextOffset();
      assertThat(filterLikeKafkaJs(partition))
          .as("fetchOffset=%d", offset)
          .containsExactlyElementsOf(committedOffsets.subSet(offset, endOffset));
    }
  }

  /** Returns the offsets that KafkaJS delivers. Each batch has one record. */
  private static List<Long> filterLikeKafkaJs(PartitionData partition) {
    var remaining = new ArrayDeque<>(partition.abortedTransactions());
    Set<Long> abortedProducerIds = new HashSet<>();
    List<Long> offsets = new ArrayList<>();
    for (RecordBatch batch : ((MemoryRecords) partition.records()).batches()) {
      if (!remaining.isEmpty() && batch.baseOffset() >= remaining.getFirst().firstOffset()) {
        abortedProducerIds.add(remaining.removeFirst().producerId());
      }
      if (!batch.isControlBatch() && !abortedProducerIds.contains(batch.producerId())) {
        offsets.add(batch.baseOffset());
      } else if (batch.isControlBatch()
          && ControlRecordType.parse(batch.iterator().next().key()) == ControlRecordType.ABORT) {
        abortedProducerIds.remove(batch.producerId());
      }
    }
    return offsets;
  }

  private void appendRecord(long producerId, int valueBytes) {
    openOffsetsByProducer
        .computeIfAbsent(producerId, _ -> new ArrayList<>())
        .add(replica.getEndOffset());
    appendBatch(
        MemoryRecords.withTransactionalRecords(
            Compression.NONE, producerId, (short) 0, 0, new SimpleRecord(new byte[valueBytes])));
  }

  private void endTransaction(long producerId, boolean commits) {
    List<Long> offsets = openOffsetsByProducer.remove(producerId);
    if (offsets == null) {
      return;
    }
    if (commits) {
      committedOffsets.addAll(offsets);
    } else {
      replica.abortedTransactions.add(
          new AbortedTransaction(producerId, offsets.getFirst(), replica.getEndOffset(), 0));
    }
    var marker =
        new EndTransactionMarker(commits ? ControlRecordType.COMMIT : ControlRecordType.ABORT, 0);
    appendBatch(MemoryRecords.withEndTransactionMarker(producerId, (short) 0, marker));
  }

  private void appendBatch(MemoryRecords batch) {
    replica.appendBatch(Unpooled.wrappedBuffer(batch.buffer()), (_, _, _) -> {});
  }
}
