package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each operator stops one follower of the same partition if {@code safe-to-stop} approves. */
class ConcurrentStopTest {
  private final Scenario scenario = new Scenario();

  @Test
  void staysWritableIfSecondCheckFollowsFirstStop() {
    assertThat(isStopApproved(2)).isTrue();
    stopBroker(2);

    assertThat(isStopApproved(3)).isFalse();
    scenario.produceValues("after");
  }

  @Test
  @ExpectedToFail(
      value = "an approved stop is not recorded, so the second check counts that broker as running",
      withExceptions = AssertionError.class)
  void staysWritableIfBothChecksPrecedeTheStops() {
    List<Integer> approvedIds = Stream.of(2, 3).filter(this::isStopApproved).toList();

    approvedIds.forEach(this::stopBroker);

    scenario.produceValues("after");
  }

  private boolean isStopApproved(int brokerId) {
    return StopChecks.findUnsafeReasons(scenario, 1, brokerId).isEmpty();
  }

  private void stopBroker(int brokerId) {
    scenario.cluster.getBroker(brokerId).shutDown();
    scenario.cluster.waitUntil(
        "broker " + brokerId + " has exited", () -> !scenario.getMachine(brokerId).isRunning());
  }
}
