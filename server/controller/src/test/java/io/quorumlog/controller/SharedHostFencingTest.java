package io.quorumlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.BrokerRegistration.State;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The session timeouts of brokers that advertise the same host. All times are simulated. */
class SharedHostFencingTest {
  private static final Map<String, String> SHARED_HOST =
      Map.of("advertised.listeners", "PLAINTEXT://shared:9092,INTERNAL://shared:9093");

  @Test
  void fencesNobodyForFirstPauseOnOverloadedHost() {
    var cluster = new ControlPlane(1, 3, 20, SHARED_HOST);
    stallMainLoops(cluster, 8);

    cluster.getBroker(1).machine.pause();
    cluster.runForMillis(900);
    cluster.getBroker(1).machine.resume();
    cluster.runForMillis(1000);

    assertThat(cluster.getFencingCount()).isZero();
  }

  @Test
  void fencesNobodyForFirstPauseOnHostWhoseOtherBrokersHavePaused() {
    var cluster = new ControlPlane(1, 3, 6, SHARED_HOST);
    for (int brokerId : new int[] {2, 3}) {
      cluster.getBroker(brokerId).machine.pause();
      cluster.runForMillis(240);
      cluster.getBroker(brokerId).machine.resume();
    }
    cluster.runForMillis(12_000);

    cluster.getBroker(1).machine.pause();
    cluster.runForMillis(800);
    assertThat(cluster.getFencingCount()).isZero();

    cluster.waitForState(1, State.FENCED, 250);
  }

  @Test
  void fencesSilentBrokerOnOverloadedHostWithinMaximumTimeout() {
    var cluster = new ControlPlane(1, 3, 20, SHARED_HOST);
    stallMainLoops(cluster, 19);

    cluster.getBroker(1).machine.pause();

    cluster.waitForState(1, State.FENCED, 3150);
  }

  @ParameterizedTest
  @CsvSource({"20, 4, 0", "12, 11, 0", "20, 19, 10500"})
  void keepsMinimumTimeoutForFewLateBrokersOrPastOverload(
      int brokerCount, int lateCount, int elapsedMillis) {
    var cluster = new ControlPlane(1, 3, brokerCount, SHARED_HOST);
    stallMainLoops(cluster, lateCount);
    cluster.runForMillis(elapsedMillis);

    cluster.getBroker(1).machine.pause();

    cluster.waitForState(1, State.FENCED, 450);
  }

  @Test
  void keepsMinimumTimeoutWhileOtherHostsAreOverloaded() {
    var cluster = new ControlPlane(1, 3, 20);
    stallMainLoops(cluster, 19);

    cluster.getBroker(1).machine.pause();

    cluster.waitForState(1, State.FENCED, 450);
  }

  /** Delays the main loops of the last {@code brokerCount} brokers, but not their heartbeats. */
  private static void stallMainLoops(ControlPlane cluster, int brokerCount) {
    for (ScriptedBroker broker : cluster.brokers.reversed().subList(0, brokerCount)) {
      broker.machine.stallEventLoop("main", Duration.ofMillis(500));
    }
    cluster.runForMillis(500);
  }
}
