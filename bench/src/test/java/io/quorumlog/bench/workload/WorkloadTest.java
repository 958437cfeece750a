package io.quorumlog.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.common.StartupException;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkloadTest {
  @Test
  void overridesFieldsOfPreset() {
    Workload workload =
        Workload.readWorkload(
            "full",
            Map.of(
                "compression", "lz4", "lingerMs", "7", "producerConfig.request.timeout.ms", "500"));
    assertThat(workload.topics() * workload.partitionsPerTopic()).isEqualTo(200_000);
    assertThat(workload.compression()).isEqualTo("lz4");
    assertThat(workload.lingerMs()).isEqualTo(7);
    assertThat(workload.producerConfig()).containsExactly(Map.entry("request.timeout.ms", "500"));
  }

  @Test
  void namesUnknownOrInvalidField() {
    assertThatThrownBy(() -> Workload.readWorkload("dense", Map.of("linger", "1")))
        .isInstanceOf(StartupException.class)
        .hasMessageContaining("linger");
    assertThatThrownBy(() -> Workload.readWorkload("fleet", Map.of("minRecordBytes", "8")))
        .hasMessageContaining("minRecordBytes must be at least 24");
  }

  @Test
  void splitsTotalOverShards() {
    assertThat(IntStream.rangeClosed(0, 4).map(number -> new Shard(number, 4).getPart(10)))
        .containsExactly(0, 3, 3, 2, 2);
  }
}
