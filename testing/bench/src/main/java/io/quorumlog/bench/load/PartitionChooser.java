package io.quorumlog.bench.load;

import io.quorumlog.bench.workload.ZipfSampler;
import java.util.SplittableRandom;

/**
 * Chooses the partitions of one producer's records. It draws a new partition after every {@code
 * stickyRecordCount} records, as Kafka's partitioner does for records without a key (KIP-794). Not
 * thread-safe.
 */
public final class PartitionChooser {
  private final ZipfSampler sampler;
  private final int stickyRecordCount;
  private final SplittableRandom random;
  private int partitionIndex;
  private int remainingRecordCount;

  PartitionChooser(ZipfSampler sampler, int stickyRecordCount, SplittableRandom random) {
    this.sampler = sampler;
    this.stickyRecordCount = stickyRecordCount;
    this.random = random;
  }

  public int choosePartitionIndex() {
    if (remainingRecordCount == 0) {
      partitionIndex = sampler.drawIndex(random);
      remainingRecordCount = stickyRecordCount;
    }
    remainingRecordCount--;
    return partitionIndex;
  }
}
