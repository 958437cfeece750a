package io.quorumlog.verify.soak;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TrendTest {
  private static final int NODE_ID = 1;
  private static final long BASE_VALUE = 100_000_000;

  @Test
  void acceptsWarmUpSawtoothAndSingleSpike() {
    List<Sample> samples =
        createSamples(
            index ->
                index < 30
                    ? index
                    : index == 89 ? 10 * BASE_VALUE : BASE_VALUE + index % 5 * BASE_VALUE);

    assertThat(Trend.computeTrends(samples, List.of()))
        .hasSize(Resource.values().length)
        .allMatch(Trend::flat);
  }

  @Test
  void rejectsSteadyGrowth() {
    List<Sample> samples = createSamples(index -> BASE_VALUE + index * BASE_VALUE / 100);

    assertThat(Trend.computeTrends(samples, List.of()))
        .hasSize(Resource.values().length)
        .noneMatch(Trend::flat);
  }

  @Test
  void checksOnlyTheDiskOfRestartedNode() {
    assertThat(Trend.computeTrends(createSamples(_ -> BASE_VALUE), List.of(NODE_ID)))
        .extracting(Trend::resource)
        .containsExactly(Resource.DISK_BYTES, Resource.FILES);
  }

  private static List<Sample> createSamples(LongUnaryOperator valueByIndex) {
    return LongStream.range(0, 90)
        .mapToObj(
            index ->
                new Sample(
                    index,
                    NODE_ID,
                    Arrays.stream(Resource.values())
                        .collect(
                            Collectors.toMap(
                                resource -> resource, _ -> valueByIndex.applyAsLong(index)))))
        .toList();
  }
}
