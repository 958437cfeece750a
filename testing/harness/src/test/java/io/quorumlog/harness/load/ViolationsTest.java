package io.quorumlog.harness.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class ViolationsTest {
  @Test
  void keepsMissingRecordAfterManyFailedSends() {
    Violations violations = new Violations();
    for (int index = 0; index < 1000; index++) {
      violations.addViolation("failed send", "orders-" + index);
    }
    violations.addViolation("missing record", "orders-7");

    assertThat(violations.getCountsByKind())
        .isEqualTo(Map.of("failed send", 1000L, "missing record", 1L));
    assertThat(violations.getDescriptions()).hasSize(11).endsWith("missing record: orders-7");
  }
}
