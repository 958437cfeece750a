package io.quorumlog.controller.leadership;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.BrokerRegistration.State;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.ClusterImages;
import io.quorumlog.metadata.Handovers.Condition;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.MetadataSnapshots;
import io.quorumlog.metadata.PartitionState;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Broker 1 starts on other machines, which the simulator cannot stage. */
class HandoverRuleTest {
  private static final PartitionState WITHOUT_MEMBERS =
      new PartitionState(new int[] {1}, PartitionState.NO_LEADER, 1, 1, 0, 0, 0);

  private ClusterImage image = ClusterImages.createEmpty();

  @BeforeEach
  void startFirstProcess() {
    applyRecord(new MetadataRecord.SetFeatureLevel(FeatureLevels.RECORDS_HANDOVERS));
    registerProcess("first", 1);
  }

  @Test
  void waitsForReplacedProcessUntilConfirmation() {
    reserveName();
    registerProcess("second", 2);
    assertBlockingBrokers(1);

    applyRecord(new MetadataRecord.ConfirmBrokersStopped(List.of(1)));
    assertBlockingBrokers();

    // The confirmation does not cover the process that was running.
    applyRecord(new MetadataRecord.ChangeBroker(1, State.FENCED, 0, false));
    assertBlockingBrokers(1);
  }

  @Test
  void acceptsRestartOnSameDirectoryOrAddress() {
    reserveName();
    registerProcess("second", 1);
    applyRecord(new MetadataRecord.UnregisterBroker(1));
    assertBlockingBrokers(1);
    registerProcess("second", 2);

    assertBlockingBrokers();
  }

  @Test
  void keepsFirstProcessWhenTheSecondReturns() {
    reserveName();
    registerProcess("second", 2);
    applyRecord(new MetadataRecord.UnregisterBroker(1));
    registerProcess("second", 2);

    assertBlockingBrokers(1);
  }

  @Test
  void ignoresProcessThatWasReplacedBeforeItsSuccessorJoinedTheIsr() {
    registerProcess("second", 2);
    reserveName();

    assertThat(HandoverRule.findBlockingBrokers(image, "orders")).isEmpty();
  }

  private void assertBlockingBrokers(Integer... expectedIds) {
    assertThat(HandoverRule.findBlockingBrokers(image, "orders")).containsExactly(expectedIds);
    assertThat(HandoverRule.findBlockingBrokers(image, WITHOUT_MEMBERS))
        .containsExactly(expectedIds);
  }

  private void reserveName() {
    applyRecord(
        new MetadataRecord.ReserveTopicName("orders", List.of(new Condition(List.of(1), false))));
  }

  private void registerProcess(String host, int directoryIndex) {
    long brokerEpoch = image.getLastBrokerEpoch() + 1;
    applyRecord(
        new MetadataRecord.RegisterBroker(
            new BrokerRegistration(
                1,
                brokerEpoch,
                new UUID(1, brokerEpoch),
                new UUID(2, directoryIndex),
                new Endpoint(host, 9092),
                new Endpoint(host, 9093),
                "",
                State.ACTIVE,
                0,
                false)));
  }

  /** Passes each image through a snapshot. */
  private void applyRecord(MetadataRecord record) {
    ClusterImage next = image.applyRecords(image.getEndOffset() + 1, List.of(record)).image();
    image =
        MetadataSnapshots.decode(
            next.getEndOffset(), MetadataSnapshots.encode(next), ClusterImages.createEmpty());
  }
}
