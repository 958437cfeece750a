package io.quorumlog.raft;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.UUID;
import org.junit.jupiter.api.Test;

class SafetyCheckerTest {
  private static final UUID CLUSTER_ID = new UUID(1, 1);
  private final SafetyChecker checker = new SafetyChecker();

  @Test
  void rejectsDifferentStatesAtOneOffset() {
    checker.checkState(CLUSTER_ID, 1, 10);
    assertThatThrownBy(() -> checker.checkState(CLUSTER_ID, 1, 11))
        .hasMessageContaining("diverges");
  }

  @Test
  void rejectsSecondLeaderInOneEpoch() {
    checker.checkActivation(4, 1);
    assertThatThrownBy(() -> checker.checkActivation(4, 1)).hasMessageContaining("again");
  }

  @Test
  void rejectsConfirmationOfDeposedLeader() {
    assertThatThrownBy(() -> checker.checkConfirmation(3, 4)).hasMessageContaining("confirmed");
  }
}
