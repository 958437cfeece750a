package io.quorumlog.bench.fault;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.launcher.JsonFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FaultScheduleTest {
  private static final String VALID_SCHEDULE =
      """
      {"faults": [
        {"name": "first", "action": "kill", "atSeconds": 10, "outageSeconds": 3, "recoverySeconds": 4, "brokerIds": [7]},
        {"name": "second", "action": "pause", "atSeconds": 18, "outageSeconds": 1, "recoverySeconds": 1, "controllerCount": 1}]}
      """;

  @ParameterizedTest
  @CsvSource({
    "18, 17, atSeconds must be at least 18",
    "[7], [], first needs a target",
    "3, 0, needs outageSeconds and recoverySeconds",
    "first, two words, a name without spaces",
    "kill, reboot, reboot"
  })
  void rejectsInvalidSchedule(
      String original, String replacement, String expectedMessage, @TempDir Path directory)
      throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("schedule.json"), VALID_SCHEDULE.replace(original, replacement));
    assertThatThrownBy(() -> JsonFiles.readValue(file, FaultSchedule.class))
        .hasMessageContaining(expectedMessage);
  }
}
