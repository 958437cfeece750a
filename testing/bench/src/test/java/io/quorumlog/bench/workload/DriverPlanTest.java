package io.quorumlog.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.quorumlog.bench.workload.DriverPlan.Driver;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DriverPlanTest {
  @ParameterizedTest
  @CsvSource({"eighth, 4", "eighth-mixed, 3", "eighth-scattered, 4", "full, 32", "large, 80"})
  void dividesAllTopicsAndRecordsAmongTheShards(String preset, int shardCount) {
    Workload workload = Workload.readWorkload(preset, Map.of());
    List<DriverPlan> plans =
        Arrays.stream(Driver.values())
            .flatMap(driver -> planShards(workload, driver, shardCount).stream())
            .toList();

    assertThat(
            plans.stream().flatMap(plan -> plan.listOwnTopics().stream()).map(TopicSet.Topic::name))
        .hasSize(workload.topics())
        .doesNotHaveDuplicates();
    assertThat(plans.stream().flatMapToDouble(plan -> Arrays.stream(plan.partitionShares())).sum())
        .isCloseTo(1, within(1e-9));
  }

  @Test
  void givesEachScatteredProducerAllTopicsAndItsOwnIndex() {
    List<DriverPlan> plans =
        planShards(Workload.readWorkload("eighth-scattered", Map.of()), Driver.LEAN, 4);

    assertThat(plans)
        .allSatisfy(
            plan ->
                assertThat(plan.topics().getTopics())
                    .isEqualTo(plans.getFirst().topics().getTopics())
                    .hasSize(464));
    assertThat(plans).map(DriverPlan::firstProducerIndex).containsExactly(0, 49, 98, 147);
    assertThat(plans).map(DriverPlan::writerCount).containsOnly(196);
  }

  private static List<DriverPlan> planShards(Workload workload, Driver driver, int shardCount) {
    return IntStream.rangeClosed(1, shardCount)
        .mapToObj(
            number -> DriverPlan.planDriver(workload, driver, new Shard(number, shardCount), 7))
        .toList();
  }
}
