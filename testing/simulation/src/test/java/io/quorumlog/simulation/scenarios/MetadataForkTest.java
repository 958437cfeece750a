package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulation.ClusterNode;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Entries commit on three of five controllers, one of which is then rolled back. */
class MetadataForkTest {
  private final Scenario scenario = new Scenario();
  private final List<ClusterNode> voters = listVotersFromActive();
  private final ClusterNode rolledBack = voters.get(2);
  private final SimulatedDisk.Snapshot image = rolledBack.getMachine().getDisk().takeSnapshot();

  /** Only the leader receives the entry that removes its silent follower from the ISR. */
  @Test
  void acknowledgesNothingUnderEntryThatOnlyOneBrokerHolds() {
    scenario.produceValues("before");
    voters.subList(3, 5).forEach(voter -> voter.getMachine().losePower());
    for (int brokerId = 2; brokerId <= 5; brokerId++) {
      for (ClusterNode voter : voters) {
        scenario.network.block(voter.getMachine(), scenario.getMachine(brokerId));
      }
    }
    scenario.cutLink(1, 2);
    var write = scenario.startProduce(1, "unacknowledged");
    scenario.waitForIsr(1, 3);
    scenario.runForMillis(1000);
    assertThat(write.isDone() && write.waitForResult().isSuccess()).isFalse();

    voters.subList(0, 3).forEach(voter -> voter.getMachine().losePower());
    scenario.getMachine(1).losePower();
    // Segments that the network still holds would deliver the entry.
    for (ClusterNode voter : voters) {
      for (ClusterNode broker : scenario.cluster.getBrokers()) {
        scenario.network.resetConnections(voter.getMachine(), broker.getMachine());
      }
    }
    scenario.network.heal();
    rolledBack.getMachine().getDisk().restoreSnapshot(image);
    scenario.cluster.getMetadataForks().recordRollback(rolledBack);
    voters.subList(2, 5).forEach(scenario::startNode);
    scenario.waitForEvent("raft.elected_by_witnessed_majority");
    scenario.waitForLeaderOtherThan(1);
    scenario.produceValues("after");

    scenario.simulator.allowHalts(halt -> halt.machine().equals(scenario.getMachine(1)));
    scenario.startBrokers(1);
    scenario.cluster.waitUntil(
        "broker 1 has halted", () -> !scenario.simulator.getHalts().isEmpty());
    assertThat(scenario.simulator.getHalts().getFirst().cause())
        .hasMessageContaining("lost committed metadata");
    scenario.getDisk(1).deleteDirectory("metadata");
    voters.subList(0, 2).forEach(voter -> voter.getMachine().getDisk().wipe());
    scenario.startStoppedNodes();

    scenario.assertReplicasHold(List.of("before", "after"));
    assertThat(scenario.cluster.getImage().getBroker(1))
        .matches(broker -> !broker.rolledBack(), "broker 1 has kept its records");
  }

  @Test
  void registersAgainWhenCommittedRegistrationIsDropped() {
    preventStability();
    scenario.getMachine(1).crash();
    long brokerEpoch = scenario.cluster.getImage().getLastBrokerEpoch();
    scenario.startBrokers(1);
    scenario.cluster.waitUntil(
        "the registration has committed",
        () -> scenario.cluster.getImage().getLastBrokerEpoch() > brokerEpoch);
    dropUnstableEntries();

    scenario.waitForReplica(1);
    scenario.produceValues("after");
  }

  @Test
  void proposesAgainWhenCommittedIsrChangeIsDropped() {
    preventStability();
    scenario.cutLink(1, 2);
    scenario.startProduce(1, "blocked");
    scenario.waitForIsr(1, 3);
    dropUnstableEntries();

    scenario.produceValues("after");
    assertThat(scenario.getEventCount("controller.broker_fenced")).isZero();
  }

  @Test
  void failsOverWithBareMajorityOfControllers() {
    voters.subList(3, 5).forEach(voter -> voter.getMachine().losePower());
    scenario.crashAndFence(1);
    scenario.produceValues("after");

    assertThat(scenario.getEventCount("raft.stable_by_witnesses")).isPositive();
  }

  /** Lets entries commit on a bare majority of controllers, and reach no broker. */
  private void preventStability() {
    voters.subList(3, 5).forEach(voter -> voter.getMachine().losePower());
    scenario.runForMillis(100);
    voters
        .subList(0, 3)
        .forEach(
            voter -> voter.getMachine().stallEventLoop("metadata-fetch", Duration.ofSeconds(5)));
  }

  private void dropUnstableEntries() {
    scenario.runForMillis(50);
    voters.subList(0, 3).forEach(voter -> voter.getMachine().losePower());
    rolledBack.getMachine().getDisk().restoreSnapshot(image);
    scenario.cluster.getMetadataForks().recordRollback(rolledBack);
    voters.subList(2, 5).forEach(scenario::startNode);
    scenario.waitForEvent("raft.elected_by_witnessed_majority");
  }

  private List<ClusterNode> listVotersFromActive() {
    ClusterNode active = scenario.waitForActiveController();
    return scenario.cluster.getControllers().stream()
        .sorted(Comparator.comparing(voter -> !voter.equals(active)))
        .toList();
  }
}
