package io.quorumlog.bench.workload;

import java.util.Arrays;
import java.util.SplittableRandom;

/** Draws indexes with probabilities that are proportional to their weights. Immutable. */
public final class WeightedSampler {
  private final double[] cumulativeWeights;

  public WeightedSampler(double[] weights) {
    cumulativeWeights = weights.clone();
    Arrays.parallelPrefix(cumulativeWeights, Double::sum);
  }

  /** Returns the weights {@code 1 / rank^exponent}, with the ranks assigned at random. */
  public static double[] createZipfWeights(
      int indexCount, double exponent, SplittableRandom random) {
    double[] weights = new double[indexCount];
    for (int rank = 0; rank < indexCount; rank++) {
      int index = random.nextInt(rank + 1);
      weights[rank] = weights[index];
      weights[index] = Math.pow(rank + 1, -exponent);
    }
    return weights;
  }

  public double getTotalWeight() {
    return cumulativeWeights.length == 0 ? 0 : cumulativeWeights[cumulativeWeights.length - 1];
  }

  public int drawIndex(SplittableRandom random) {
    int position = Arrays.binarySearch(cumulativeWeights, random.nextDouble(getTotalWeight()));
    return position >= 0 ? position : -position - 1;
  }
}
