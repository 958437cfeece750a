package io.quorumlog.bench.workload;

import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * Draws indexes with Zipf-distributed frequencies. The seed decides which indexes are the frequent
 * ones.
 */
public final class ZipfSampler {
  private final double[] cumulativeWeights;
  private final int[] indexesByRank;

  /** An {@code exponent} of 0 gives the uniform distribution. */
  public ZipfSampler(int indexCount, double exponent, SplittableRandom random) {
    cumulativeWeights = new double[indexCount];
    indexesByRank = new int[indexCount];
    double weightSum = 0;
    for (int rank = 0; rank < indexCount; rank++) {
      weightSum += Math.pow(rank + 1, -exponent);
      cumulativeWeights[rank] = weightSum;
      int otherRank = random.nextInt(rank + 1);
      indexesByRank[rank] = indexesByRank[otherRank];
      indexesByRank[otherRank] = rank;
    }
  }

  public int drawIndex(SplittableRandom random) {
    int position =
        Arrays.binarySearch(
            cumulativeWeights, random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]));
    return indexesByRank[position >= 0 ? position : -position - 1];
  }
}
