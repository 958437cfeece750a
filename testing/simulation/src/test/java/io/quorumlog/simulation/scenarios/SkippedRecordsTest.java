package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulation.client.AdminRequests;
import java.io.IOException;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A sole replica starts while a sector of its WAL is unreadable. */
class SkippedRecordsTest {
  private final Scenario scenario =
      new Scenario(Scenario.createBuilder().setting("log.checkpoint.interval.ms", 3_600_000));
  private final RecoveryScenario recovery = new RecoveryScenario(scenario);
  private final SimulatedDisk disk = scenario.getDisk(1);

  @BeforeEach
  void skipWalEntries() {
    scenario.cluster.stopCheckingHistory();
    new AdminRequests(scenario.client, 4)
        .reassignPartition(scenario.partition, List.of(1), _ -> {});
    scenario.cluster.waitUntil(
        "the move has completed", () -> scenario.getState().replicas().length == 1);
    scenario.produceValues("first");
    scenario.crashAndFence(1);
    listFiles("records/wal-").forEach(path -> disk.markBadSector(path, 0));
    restartBroker();
    recovery.confirmReplacedProcesses();
  }

  @Test
  void refusesElectionThatWouldGiveUpSkippedRecords() {
    assertThat(scenario.electUncleanLeaders()).containsOnly(Errors.ELIGIBLE_LEADERS_NOT_AVAILABLE);

    scenario.crashAndFence(1);
    disk.listPaths().forEach(disk::clearBadSectors);
    restartBroker();
    recovery.confirmReplacedProcesses();
    scenario.electUncleanLeaders();

    scenario.assertReplicasHold("first");
  }

  @Test
  void electsOnceTheOperatorHasGivenThemUp() throws IOException {
    scenario.crashAndFence(1);
    for (String path : listFiles("records/skipped-")) {
      disk.openRoot().openDirectory("records").deleteFile(path.substring("records/".length()));
    }
    restartBroker();
    recovery.confirmReplacedProcesses();

    assertThat(scenario.electUncleanLeaders()).containsOnly(Errors.NONE);
  }

  private void restartBroker() {
    scenario.startBrokers(1);
    recovery.waitUntilServingClients(1);
    scenario.runForMillis(2000);
  }

  private List<String> listFiles(String prefix) {
    List<String> paths = disk.listPaths().stream().filter(path -> path.startsWith(prefix)).toList();
    assertThat(paths).isNotEmpty();
    return paths;
  }
}
