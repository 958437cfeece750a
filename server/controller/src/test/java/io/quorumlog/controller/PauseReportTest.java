package io.quorumlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.BrokerRegistration.State;
import io.quorumlog.simulated.SimulatedMachine;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A watchdog's report extends the session of a runnable broker, and of no other. */
class PauseReportTest {
  private final ControlPlane cluster = new ControlPlane(31, 5, 6);
  private final SimulatedMachine machine = cluster.getBroker(1).machine;

  @BeforeEach
  void waitForReportConnections() {
    cluster.runForMillis(2500);
  }

  @Test
  void fencesRunnableBrokerAfterMaximumSessionTimeout() {
    machine.pauseRunnable();

    cluster.runForMillis(2990);

    assertThat(cluster.getFencingCount()).isZero();
    cluster.waitForState(1, State.FENCED, 150);
  }

  /** The second pause starts before or after the connection for its report is established. */
  @ParameterizedTest
  @ValueSource(ints = {1, 20, 60, 120, 500})
  void toleratesLongPauseAfterShortOne(int gapMillis) {
    pauseRunnable(200);
    cluster.runForMillis(gapMillis);

    pauseRunnable(2500);

    assertThat(cluster.getFencingCount()).isZero();
  }

  @Test
  void toleratesPauseUnderNextActiveController() {
    cluster.getActiveMachine().losePower();
    cluster.runForMillis(3000);

    pauseRunnable(2500);

    assertThat(cluster.getFencingCount()).isZero();
  }

  @Test
  void toleratesPauseAfterIdleConnectionsWereClosed() {
    cluster.runForMillis(70_000);

    pauseRunnable(2500);

    assertThat(cluster.getFencingCount()).isZero();
  }

  @Test
  void fencesStoppedBrokerAfterItsSessionTimeout() {
    machine.pause();

    cluster.waitForState(1, State.FENCED, 410);
  }

  /** The earlier pause has raised the timeout to at most 900 ms. */
  @Test
  void ignoresReportOfEndedPause() {
    pauseRunnable(200);
    cluster.runForMillis(300);

    machine.losePower();

    cluster.waitForState(1, State.FENCED, 1010);
  }

  @Test
  void fencesBrokerThatCrashesDuringReportedPause() {
    machine.pauseRunnable();
    cluster.runForMillis(500);

    machine.crash();

    cluster.waitForState(1, State.FENCED, 10);
  }

  /** A container's address disappears with its process, so no probe is refused. */
  @ParameterizedTest
  @ValueSource(ints = {0, 25, 50, 75, 95})
  void takesNoCrashForReport(int delayMillis) {
    cluster.runForMillis(delayMillis);
    cluster.controllerMachines.forEach(
        controller -> cluster.simulator.getNetwork().resetConnections(controller, machine));

    machine.losePower();

    cluster.waitForState(1, State.FENCED, 410);
  }

  private void pauseRunnable(int durationMillis) {
    machine.pauseRunnable();
    cluster.runForMillis(durationMillis);
    machine.resume();
  }
}
