package io.quorumlog.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.storage.PartitionLog.SequenceCheck;
import io.quorumlog.storage.TestBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ProducerArenaTest {
  private static final int PRODUCER_COUNT = 300;

  private final SplittableRandom random = new SplittableRandom(1);
  private final ProducerTable table = new ProducerTable(List.of());
  private final List<TestBatch> batches = new ArrayList<>();
  private final int[] nextSequences = new int[PRODUCER_COUNT];

  @Test
  void keepsEveryHistoryAndEarlierCopiesThroughGrowthAndRemoval() {
    for (int round = 0; round < 20; round++) {
      List<StoredProducer> copy = List.copyOf(table.viewProducers(0));
      List<TestBatch> copiedBatches = List.copyOf(batches);

      truncateTo(random.nextInt(batches.size() + 1));
      appendBatches(500);

      assertHolds(table, batches);
      assertHolds(new ProducerTable(copy), copiedBatches);
      for (int producerId = 0; producerId < PRODUCER_COUNT; producerId++) {
        int sequence = nextSequences[producerId];
        assertThat(table.checkHistory(producerId, (short) 0, sequence, sequence, Set.of()))
            .isEqualTo(sequence == 0 ? null : ProducerHistory.ACCEPTED);
      }
    }
  }

  private void appendBatches(int count) {
    for (int index = 0; index < count; index++) {
      int producerId = random.nextInt(1 + random.nextInt(PRODUCER_COUNT));
      batches.add(
          new TestBatch(
              batches.size(),
              0,
              producerId,
              (short) 0,
              nextSequences[producerId]++,
              List.of(7L),
              0));
      table.addBatch(batches.getLast().encode(), 0, 0, 1);
    }
  }

  private void truncateTo(int endOffset) {
    table.truncateTo(endOffset);
    while (batches.size() > endOffset) {
      nextSequences[(int) batches.removeLast().producerId()]--;
    }
  }

  private static void assertHolds(ProducerTable table, List<TestBatch> expected) {
    for (TestBatch batch : expected) {
      assertThat(
              table.checkHistory(
                  batch.producerId(),
                  (short) 0,
                  batch.baseSequence(),
                  batch.baseSequence(),
                  Set.of()))
          .isEqualTo(new SequenceCheck.Duplicate(batch.baseOffset(), batch.getEndOffset(), 7));
    }
  }
}
