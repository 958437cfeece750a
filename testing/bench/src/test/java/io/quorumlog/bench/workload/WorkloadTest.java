package io.quorumlog.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.common.StartupException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "hot-partition",
        "small-records",
        "large-records",
        "compressed",
        "few-connections",
        "many-connections",
        "fan-out",
        "many-groups",
        "idle"
      })
  void readsPresetOfEachShape(String name) {
    assertThat(Workload.readWorkload(name, Map.of()).brokers()).isEqualTo(3);
  }

  @Test
  void namesUnknownOrInvalidField() {
    assertThatThrownBy(() -> Workload.readWorkload("dense", Map.of("linger", "1")))
        .isInstanceOf(StartupException.class)
        .hasMessageContaining("linger");
    assertThatThrownBy(() -> Workload.readWorkload("fleet", Map.of("minRecordBytes", "8")))
        .hasMessageContaining("minRecordBytes must be at least 24");
  }

  @ParameterizedTest
  @ValueSource(strings = {"zipfExponent", "topicConfig"})
  void refusesNullField(String field, @TempDir Path directory) throws Exception {
    Path file =
        Files.writeString(directory.resolve("null.json"), "{\"%s\": null}".formatted(field));
    assertThatThrownBy(() -> Workload.readWorkload(file.toString(), Map.of()))
        .isInstanceOf(StartupException.class)
        .hasMessageContaining(field);
  }

  @Test
  void splitsTotalOverShards() {
    assertThat(IntStream.rangeClosed(0, 4).map(number -> new Shard(number, 4).getPart(10)))
        .containsExactly(0, 3, 3, 2, 2);
  }
}
