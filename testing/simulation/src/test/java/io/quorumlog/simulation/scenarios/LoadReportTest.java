package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.controller.ControllerNode;
import io.quorumlog.controller.load.LoadSummary;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.client.AdminRequests;
import org.junit.jupiter.api.Test;

class LoadReportTest {
  private final Scenario scenario =
      new Scenario(Scenario.createBuilder().setting("load.report.interval.ms", 1000));

  @Test
  void showsTrafficOnEveryControllerAndDropsABrokerThatStopsReporting() {
    scenario.produceValues("a");
    for (ClusterNode controller : scenario.cluster.getControllers()) {
      scenario.cluster.waitUntil(
          "the write is reported", () -> summarizeLoad(controller).topicCount() == 1);
      LoadSummary load = summarizeLoad(controller);
      assertThat(load.partitions().getFirst())
          .extracting("topic", "partition", "brokerId")
          .containsExactly("orders", 0, 1);
      assertThat(load.total().recordsIn()).isBetween(0.9, 1.1);
      assertThat(load.clients().getFirst().bytesIn()).isEqualTo(load.total().bytesIn());
      assertThat(load.unreportedBrokerIds()).isEmpty();
    }

    scenario.cluster.readCommittedValues(scenario.partition);
    ClusterNode active = scenario.waitForActiveController();
    scenario.cluster.waitUntil(
        "the read is reported", () -> summarizeLoad(active).total().recordsOut() > 0);

    scenario.crashAndFence(5);
    scenario.runForMillis(100);
    assertThat(summarizeLoad(active).brokers()).extracting("brokerId").doesNotContain(5);
    scenario.runForMillis(3400);
    assertThat(((ControllerNode) active.getNode()).getLoadReports().listReports()).hasSize(4);
    assertThat(summarizeLoad(active).brokers()).extracting("brokerId").containsExactly(1, 2, 3, 4);
  }

  @Test
  void reportsToControllerThatIsAddedWhileBrokersRun() {
    var growingQuorum =
        new Scenario(
            Scenario.createBuilder()
                .voterCount(1)
                .nonVoterCount(1)
                .setting("load.report.interval.ms", 1000));
    ClusterNode added = growingQuorum.cluster.getControllers().getLast();

    new AdminRequests(growingQuorum.client, 1).addVoter(added.getId(), _ -> {});
    growingQuorum.runForMillis(5000);

    assertThat(growingQuorum.cluster.getVoters()).hasSize(2);
    assertThat(((ControllerNode) added.getNode()).getLoadReports().listReports()).hasSize(5);
  }

  private static LoadSummary summarizeLoad(ClusterNode controller) {
    return LoadSummary.summarizeReports(
        controller.getImage(),
        ((ControllerNode) controller.getNode()).getLoadReports().listReports());
  }
}
