package io.quorumlog.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.storage.AbortedTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the packed transactions with a plain list. */
class AbortedTransactionsTest {
  private final List<AbortedTransaction> expected = new ArrayList<>();
  private AbortedTransactions packed = new AbortedTransactions(List.of());
  private long endOffset;

  @ParameterizedTest
  @ValueSource(longs = {0, 1L << 31, 1L << 62})
  void equalsListAfterRandomOperations(long startOffset) {
    var random = new Random(startOffset);
    endOffset = startOffset;
    int maxBlockCount = 0;
    for (int step = 0; step < 5000; step++) {
      long offset = pickOffset(random);
      switch (random.nextInt(40)) {
        case 0 -> {
          packed.removeBefore(offset);
          expected.removeIf(transaction -> transaction.markerOffset() < offset);
        }
        case 1 -> {
          packed.removeFrom(offset);
          expected.removeIf(transaction -> transaction.markerOffset() >= offset);
          endOffset = Math.max(startOffset, offset);
        }
        case 2 -> packed = new AbortedTransactions(packed.copyBlocks());
        default -> addRuns(random);
      }
      assertEqualFrom(0);
      assertEqualFrom(pickOffset(random));
      assertThat(packed.getCount()).isEqualTo(expected.size());
      assertThat(packed.getHeapBytes())
          .isEqualTo(new AbortedTransactions(packed.copyBlocks()).getHeapBytes());
      maxBlockCount = Math.max(maxBlockCount, packed.copyBlocks().size());
    }
    assertThat(maxBlockCount).isGreaterThan(5);
  }

  @Test
  void listsLongTransactionWhoseMarkerLiesSeveralBlocksLater() {
    for (long offset = 1; offset < 2000; offset += 2) {
      expected.add(new AbortedTransaction(offset, offset, offset + 1, 0));
    }
    expected.add(new AbortedTransaction(0, 0, 2001, 2002));
    packed.addTransactions(expected);

    assertThat(packed.listOverlapping(3, 5)).containsExactly(expected.get(1), expected.getLast());
  }

  private void addRuns(Random random) {
    List<AbortedTransaction> added = new ArrayList<>();
    for (int runCount = random.nextInt(6); runCount > 0; runCount--) {
      long producerId = random.nextInt(8) == 0 ? random.nextLong() >>> 1 : random.nextInt(2);
      int stride = random.nextInt(1, 4);
      int length = random.nextInt(1, 3);
      int stableDistance = random.nextInt(-1, 1);
      for (int count = random.nextInt(1, 5); count > 0; count--) {
        endOffset += stride;
        added.add(
            new AbortedTransaction(
                producerId, endOffset - length, endOffset, endOffset - stableDistance));
      }
    }
    packed.addTransactions(added);
    expected.addAll(added);
  }

  private long pickOffset(Random random) {
    return expected.isEmpty()
        ? endOffset
        : random.nextLong(expected.getFirst().markerOffset() - 1, endOffset + 3);
  }

  private void assertEqualFrom(long markerOffset) {
    List<AbortedTransaction> actual = new ArrayList<>();
    packed.iterateFrom(markerOffset).forEachRemaining(actual::add);
    assertThat(actual)
        .isEqualTo(expected.stream().filter(each -> each.markerOffset() >= markerOffset).toList());
  }
}
