package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.common.StartupException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A bad sector in a broker's metadata files is repaired as wrong bytes in it are. */
class UnreadableMetadataTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "cluster-id",
        "witness-addresses",
        "metadata/quorum-state",
        "metadata/entries.log",
        "metadata/entries.synced"
      })
  void brokerStartsAndRejoins(String path) {
    var scenario = new Scenario();
    List<String> values = Scenario.createValues("acknowledged", 3);
    scenario.produceValues(values);
    scenario.crashAndFence(2);
    scenario.getDisk(2).markBadSector(path, 0);

    scenario.startBrokers(2);

    scenario.waitForIsr(1, 2, 3);
    scenario.assertReplicasHold(values);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cluster-id",
        "incarnations",
        "witness-addresses",
        "metadata/quorum-state",
        "metadata/entries.log",
        "metadata/entries.synced"
      })
  void brokerRefusesToStartWhileItsDeviceFailsAllReads(String path) {
    var scenario = new Scenario();
    scenario.produceValues("acknowledged");
    scenario.crashAndFence(2);
    scenario.getDisk(2).startReadOutageAt(path);

    assertThatThrownBy(() -> scenario.startBrokers(2)).isInstanceOf(StartupException.class);
    scenario.getDisk(2).endReadOutage();
    scenario.startBrokers(2);

    scenario.waitForIsr(1, 2, 3);
    scenario.assertReplicasHold("acknowledged");
    assertThat(scenario.simulator.getEventCount("raft.log_damaged")).isZero();
  }
}
