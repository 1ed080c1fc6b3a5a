package org.dunmore.weft.lab.load;

import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import java.util.random.RandomGenerator;

/** Draws indexes in proportion to their weights. */
public final class WeightedSampler {
    private final double[] cumulativeWeights;

    public WeightedSampler(int count, IntToDoubleFunction getWeight) {
        cumulativeWeights = new double[count];
        Arrays.setAll(cumulativeWeights, i -> (i == 0 ? 0 : cumulativeWeights[i - 1]) + getWeight.applyAsDouble(i));
    }

    public static WeightedSampler createZipf(int count, double exponent) {
        return new WeightedSampler(count, rank -> StrictMath.pow(rank + 1, -exponent));
    }

    public int drawIndex(RandomGenerator random) {
        double total = cumulativeWeights[cumulativeWeights.length - 1];
        int index = Arrays.binarySearch(cumulativeWeights, random.nextDouble(total));
        return index >= 0 ? index : -index - 1;
    }
}
