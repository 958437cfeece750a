package io.quorumlog.fuzz;

import static org.assertj.core.api.Assertions.assertThatCode;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs every target on seeded random inputs, without coverage guidance. */
class SeededInputTest {
  @ParameterizedTest
  @CsvSource({
    "requests, 30",
    "authentication, 20",
    "batches, 20",
    "peers, 30",
    "sockets, 300",
    "metadata, 200",
    "offsets, 200",
    "store, 500",
    "disks, 30"
  })
  void violatesNoProperty(String targetName, int inputCount) {
    try (Target target = Target.createTarget(targetName)) {
      for (int seed = 0; seed < inputCount; seed++) {
        FuzzInput input = new FuzzInput(FuzzInput.generateBytes(seed));
        assertThatCode(() -> target.runInput(input))
            .as("target=%s, seed=%d", targetName, seed)
            .doesNotThrowAnyException();
      }
    }
  }
}
