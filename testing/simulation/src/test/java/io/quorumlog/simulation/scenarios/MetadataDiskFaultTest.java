package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulation.client.AdminRequests;
import java.util.List;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A broker that cannot store metadata either keeps applying it or is fenced. */
class MetadataDiskFaultTest {
  private final Scenario scenario = new Scenario();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appliesDeletionWhileDiskIsFull(boolean losesPowerWhileFull) {
    scenario.cluster.createPartition("obsolete", List.of(1));
    scenario.runForMillis(2000);
    scenario.getDisk(4).setFull(true);
    writeLargeMetadata();

    scenario.<String>callClient(
        callback -> new AdminRequests(scenario.client, 1).deleteTopic("obsolete", callback));
    scenario.runForMillis(1000);
    assertThat(scenario.cluster.getBroker(4).getImage().getTopic("obsolete")).isNull();

    scenario.getDisk(4).setFull(false);
    if (!losesPowerWhileFull) {
      scenario.runForMillis(3000);
    }
    scenario.getMachine(4).losePower();
    scenario.startBrokers(4);
    scenario.waitUntilConverged();
    assertThat(scenario.cluster.getBroker(4).getImage().getTopic("obsolete")).isNull();
  }

  @Test
  void fencesBrokerWhoseMetadataWriteHangs() {
    scenario.runForMillis(2000);
    scenario.getDisk(4).setStalled(true);
    writeLargeMetadata();
    scenario.runForMillis(10_000);
    assertThat(scenario.cluster.isFenced(4)).isTrue();

    scenario.getDisk(4).setStalled(false);
    scenario.cluster.waitUntil("broker 4 is unfenced", () -> !scenario.cluster.isFenced(4));
  }

  /** Writes about 9 MB, which is at least two snapshot intervals. */
  private void writeLargeMetadata() {
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, scenario.partition.topic());
    for (int index = 0; index < 300; index++) {
      String replicas = (1_000_000 + index + ":1,").repeat(3000) + "0:1";
      var outcome =
          scenario.<IncrementalAlterConfigsResponseData>callClient(
              callback ->
                  new AdminRequests(scenario.client, 1)
                      .changeConfig(
                          topic, "leader.replication.throttled.replicas", replicas, callback));
      assertThat(outcome.isSuccess()).isTrue();
    }
  }
}
