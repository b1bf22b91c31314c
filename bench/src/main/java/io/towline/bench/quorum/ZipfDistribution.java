package io.towline.bench.quorum;

import java.util.Arrays;
import java.util.Random;

/** Draws an index in [0, size) with a probability proportional to (index + 1)^-exponent. */
final class ZipfDistribution {
  private final double[] cumulativeWeights;

  ZipfDistribution(int size, double exponent) {
    cumulativeWeights = new double[size];
    double sum = 0;
    for (int index = 0; index < size; index++) {
      sum += Math.pow(index + 1, -exponent);
      cumulativeWeights[index] = sum;
    }
  }

  int sampleIndex(Random random) {
    int position =
        Arrays.binarySearch(
            cumulativeWeights, random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]));
    return position >= 0 ? position : -position - 1;
  }
}
