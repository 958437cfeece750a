package io.quorumlog.harness.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class FaultTargetsTest {
  private final FaultTargets targets = new FaultTargets(List.of(2, 1), List.of(13, 11, 12, 15, 14));

  @Test
  void selectsActiveControllerFirstAndOnce() {
    assertThat(targets.selectControllers(11, targets.getMajorityCount()))
        .containsExactly(11, 13, 12);
    assertThat(targets.selectControllers(11, 0)).isEmpty();
  }

  @Test
  void selectsNoActiveControllerAsStandby() {
    assertThat(targets.selectStandbys(13, 1)).containsExactly(11);
  }
}
