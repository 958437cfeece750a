package io.quorumlog.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.bench.workload.Workload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MinuteSummaryTest {
  @Test
  void reportsShortfallAndGrowingLagOfTheMeasuredMinutesOnly() {
    Workload workload =
        Workload.readWorkload("standard", Map.of("warmupSeconds", "1", "durationSeconds", "120"));
    List<Timeline.Sample> timeline = new ArrayList<>(createSamples(10, 1, 1));
    timeline.addAll(createSamples(600, 10, 20));
    timeline.addAll(createSamples(1200, 9, 17));

    assertThat(MinuteSummary.summarizeMinutes(workload, 100, timeline))
        .containsExactly(new MinuteSummary(1, 10), new MinuteSummary(0.9, 610));
  }

  private static List<Timeline.Sample> createSamples(
      int sampleCount, long acknowledged, long consumed) {
    return Collections.nCopies(
        sampleCount, new Timeline.Sample(acknowledged, consumed, 0, 0, null));
  }
}
