package io.quorumlog.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
  private static final long HEAP_BYTES = 128L << 20;
  private final MemoryBudget budget = new MemoryBudget(HEAP_BYTES, 1L << 50);

  @Test
  void fitsHeapPoolsBesideBaseHeap() {
    // Pools of direct memory alone exceed this heap.
    long totalBytes =
        Arrays.stream(MemoryBudget.Pool.values())
            .mapToLong(budget::getLimitBytes)
            .filter(limitBytes -> limitBytes < HEAP_BYTES)
            .sum();
    assertThat(totalBytes).isLessThanOrEqualTo(HEAP_BYTES - (48L << 20));
  }

  @Test
  void chargesLargeMetadata() {
    assertThat(budget.subtractStoredState(0, 64L << 20).heapBytes()).isEqualTo(112L << 20);
  }
}
