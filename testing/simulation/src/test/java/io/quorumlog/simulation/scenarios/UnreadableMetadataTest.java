package io.quorumlog.simulation.scenarios;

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
}
