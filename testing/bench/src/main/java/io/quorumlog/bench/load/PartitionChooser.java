package io.quorumlog.bench.load;

import io.quorumlog.bench.workload.WeightedSampler;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/**
 * Chooses the partitions of one producer's records. It draws a new partition after every {@code
 * stickyRecordCount} records, as Kafka's partitioner does for records without a key (KIP-794). Not
 * thread-safe.
 */
public final class PartitionChooser {
  private final Supplier<WeightedSampler> sampler;
  private final int stickyRecordCount;
  private final SplittableRandom random;
  private int partitionIndex;
  private int remainingRecordCount;

  PartitionChooser(
      Supplier<WeightedSampler> sampler, int stickyRecordCount, SplittableRandom random) {
    this.sampler = sampler;
    this.stickyRecordCount = stickyRecordCount;
    this.random = random;
  }

  public int choosePartitionIndex() {
    if (remainingRecordCount == 0) {
      partitionIndex = sampler.get().drawIndex(random);
      remainingRecordCount = stickyRecordCount;
    }
    remainingRecordCount--;
    return partitionIndex;
  }
}
