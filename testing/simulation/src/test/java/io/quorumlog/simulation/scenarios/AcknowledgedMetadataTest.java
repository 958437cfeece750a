package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulated.UnsyncedSurvival;
import io.quorumlog.simulation.client.AdminRequests;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An acknowledged change survives a power loss that destroys all controller disks. */
class AcknowledgedMetadataTest {
  private static final int BROKER_ID = 4;

  private final Scenario scenario = new Scenario();

  /** The disk of the broker that answers the client. */
  enum DiskState {
    HEALTHY,
    SLOW,
    FULL,
    HUNG
  }

  @ParameterizedTest
  @EnumSource
  void recoversTopicThatWasAcknowledgedJustBeforePowerLoss(DiskState diskState) throws IOException {
    var loss = new MetadataLoss(scenario);
    scenario.runForMillis(1000);
    var disk = scenario.getDisk(BROKER_ID);
    disk.setFull(diskState == DiskState.FULL);
    disk.setStalled(diskState == DiskState.HUNG);
    if (diskState == DiskState.SLOW) {
      disk.setSyncLatency(Duration.ofMillis(50), Duration.ofMillis(60));
    }

    assertThat(measureTopicCreation()).isLessThan(Duration.ofMillis(600));
    scenario.cluster.getNodes().forEach(node -> node.getMachine().losePower(UnsyncedSurvival.NONE));

    disk.setFull(false);
    disk.setStalled(false);
    loss.emptyControllers();
    loss.recoverMetadata(Set.of());
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();
    assertThat(scenario.cluster.getImage().getTopic("payments")).isNotNull();
  }

  @Test
  void acknowledgesWithoutWaitingForLazyWrite() {
    assertThat(measureTopicCreation()).isLessThan(Duration.ofMillis(50));
  }

  private Duration measureTopicCreation() {
    long startNanos = scenario.simulator.getNanos();
    var topic =
        new CreatableTopic()
            .setName("payments")
            .setNumPartitions(1)
            .setReplicationFactor((short) 3);
    var outcome =
        scenario.<String>callClient(
            callback -> new AdminRequests(scenario.client, BROKER_ID).createTopic(topic, callback));
    assertThat(outcome.error()).isEqualTo(Errors.NONE);
    return Duration.ofNanos(scenario.simulator.getNanos() - startNanos);
  }
}
