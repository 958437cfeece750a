package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.PartitionState;
import io.quorumlog.runtime.Service;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulation.ClusterNode;
import java.time.Duration;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The metadata entries between the failure of a replica and the partition's next commit. */
class RemovalProposalTest {
  private final Scenario scenario = new Scenario();

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void releasesCrashedReplicaInTheEntryAfterTheFencingIfAnEchoIsLate(int brokerId) {
delayEchoes();
    scenario.network.setDelay(Duration.ofMillis(1), Duration.ofMillis(1));
    scenario.produceValues("before");
    int partitionEpoch = scenario.getState().partitionEpoch();

    scenario.crashAndFence(brokerId);

    assertElrIsReleasedPromptly();
    assertThat(scenario.getState().partitionEpoch()).isEqualTo(partitionEpoch + 2);
    scenario.produceValues("after");
    scenario.runForMillis(10_000);
    // A new leader records the WAL positions of its followers in one more entry.
    assertThat(scenario.getState().partitionEpoch())
        .isEqualTo(partitionEpoch + (brokerId == 1 ? 3 : 2));
  }

  @Test
  void releasesSilentLeaderInTheEntryAfterTheFencingIfAnEchoIsLate() {
delayEchoes();
    scenario.produceValues("before");
    scenario.getMachine(1).losePower();
    scenario.cluster.waitUntil("broker 1 is fenced", () -> scenario.cluster.isFenced(1));

    assertElrIsReleasedPromptly();
  }

  /** Only a leader that has outlasted a replica may end the eligibility of that replica. */
  @Test
  void keepsAllReplicasEligibleWhenTheyFailTogetherAfterALinkHasRecovered() {
    scenario.produceValues("before");
    scenario.network.resetConnections(scenario.getMachine(1), scenario.getMachine(2));
    scenario.network.resetConnections(scenario.getMachine(1), scenario.getMachine(3));
    scenario.runForMillis(200);

    scenario.getMachine(2).losePower();
    scenario.getMachine(3).losePower();
    scenario.getMachine(1).crash();

    scenario.cluster.waitUntil("the ISR is empty", () -> scenario.getState().isrMask() == 0);
    assertThat(scenario.getState().elrMask()).isEqualTo(0b111);
  }

  @Test
  void servesWritesWhenControllersFailAfterFencingFollowerThatResumes() {
    scenario.produceValues("before");
    scenario.getMachine(3).pause();
    scenario.cluster.waitUntil("broker 1 applies the fencing", () -> !getLeaderView().isInSync(3));
    scenario.getControllerMachines().forEach(SimulatedMachine::crash);
    scenario.getMachine(3).resume();
    scenario.runForMillis(20_000);

    scenario.produceValues("after");
  }

  @Test
  void commitsWithEligibleReplicaWhenNoProposalReachesTheControllers() {
delayEchoes();
    scenario.produceValues("before");
    ClusterNode controller = scenario.waitForActiveController();
    scenario.network.delayService(
        scenario.getMachine(1),
        controller.getMachine(),
        Service.CONTROLLER,
        Duration.ofSeconds(60));
    scenario.getMachine(3).pause();
    scenario.cluster.waitUntil("broker 1 applies the fencing", () -> !getLeaderView().isInSync(3));
    scenario.getControllerMachines().forEach(SimulatedMachine::crash);
    assertThat(getLeaderView().elrMask()).isEqualTo(0b100);

    var write = scenario.startProduce(1, "waiting");
    scenario.runForMillis(100);
    assertThat(scenario.getLog(1).getHighWatermark()).isEqualTo(1);
    scenario.getMachine(3).resume();
    write.waitForResult();
    scenario.runForMillis(20_000);

    scenario.produceValues("after");
    assertThat(scenario.getLog(3).getEndOffset()).isEqualTo(3);
  }

  /** Keeps a fencing from releasing the replica itself. See {@link SingleEntryFailoverTest}. */
private void delayEchoes() { scenario.network.delayService(scenario.getMachine(2), scenario.waitForActiveController().getMachine(), Service.HEARTBEAT, Duration.ofMillis(45)); }

/** The confirmation must not wait for the replication monitor, which runs every 50 ms. */
  private void assertElrIsReleasedPromptly() {
    long startNanos = scenario.simulator.getNanos();
    scenario.cluster.waitUntil("the ELR is empty", () -> scenario.getState().elrMask() == 0);
    assertThat(Duration.ofNanos(scenario.simulator.getNanos() - startNanos))
        .isLessThan(Duration.ofMillis(15));
  }

  private PartitionState getLeaderView() {
    return Objects.requireNonNull(scenario.cluster.getBroker(1).getImage().getTopic("orders"))
        .getPartition(0);
  }
}
