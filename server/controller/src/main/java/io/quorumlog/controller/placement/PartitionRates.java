package io.quorumlog.controller.placement;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.stream.IntStream;

/**
 * The traffic of each partition of a topic. Rates are per second.
 *
 * @param readerCount how many connections read from one leader of the topic
 */
public record PartitionRates(
    float[] batchRates,
    float[] bytesInRates,
    float[] bytesOutRates,
    long[] sizeBytes,
    int readerCount) {
  public static PartitionRates createIdle(int partitionCount) {
    return createIdle(new long[partitionCount]);
  }

  public static PartitionRates createIdle(long[] sizeBytes) {
    float[] zeros = new float[sizeBytes.length];
    return new PartitionRates(zeros, zeros, zeros, sizeBytes, 0);
  }

  double sumBatchRates() {
    return IntStream.range(0, batchRates.length).mapToDouble(index -> batchRates[index]).sum();
  }

  double sumBatchRates(IntList partitionIndexes) {
    return partitionIndexes.intStream().mapToDouble(index -> batchRates[index]).sum();
  }

  long sumSizeBytes(IntList partitionIndexes) {
    return partitionIndexes.intStream().mapToLong(index -> sizeBytes[index]).sum();
  }
}
