package io.quorumlog.controller.leadership;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.FeatureRange;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.controllerclient.EndedIncarnation;
import io.quorumlog.controllerclient.message.ControllerRequest;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.BrokerRegistration.State;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.ClusterImages;
import io.quorumlog.metadata.Handovers.Condition;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.MetadataSnapshots;
import io.quorumlog.metadata.PartitionState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Broker 1 starts on several machines and directories. */
class HandoverRuleTest {
  private static final PartitionState WITHOUT_MEMBERS =
      new PartitionState(new int[] {1}, PartitionState.NO_LEADER, 1, 1, 0, 0, 0);

  private static final UUID CLUSTER_ID = new UUID(3, 3);

  private final Map<Integer, List<EndedIncarnation>> historiesByDirectoryIndex = new HashMap<>();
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
  void waitsForProcessWhoseDirectoryWasCopied() {
    reserveName();
    registerProcess("second", 1);

    assertBlockingBrokers(1);
  }

  @Test
  void waitsForProcessWhoseAddressWasTaken() {
    reserveName();
    registerProcess("first", 2);

    assertBlockingBrokers(1);
  }

  @Test
  void acceptsRestartOnSameDirectoryAndAddress() {
    reserveName();
    registerProcess("first", 1);
    applyRecord(new MetadataRecord.UnregisterBroker(1));
    assertBlockingBrokers(1);
    registerProcess("first", 1);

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
        new MetadataRecord.ReserveTopicName(
            "orders", List.of(new Condition(List.of(1), List.of(), false, List.of()))));
  }

  /** Each process follows a power loss of the previous one on its directory. */
  private void registerProcess(String host, int directoryIndex) {
    BrokerRegistration previous = image.getBroker(1);
    var incarnationId = new UUID(1, image.getLastBrokerEpoch() + 1);
    List<EndedIncarnation> history =
        historiesByDirectoryIndex.computeIfAbsent(directoryIndex, _ -> new ArrayList<>());
    var request =
        new ControllerRequest.Register(
            CLUSTER_ID,
            1,
            previous == null ? 0 : previous.brokerEpoch(),
            incarnationId,
            new UUID(2, directoryIndex),
            Map.of(NodeSettings.CLIENT_LISTENER, new Endpoint(host, 9092)),
            new Endpoint(host, 9093),
            "",
            0,
            -1,
            List.copyOf(history),
            false,
            new FeatureRange(FeatureLevels.RECORDS_HANDOVERS, FeatureLevels.RECORDS_HANDOVERS),
            /* fingerprint= */ null);
    history.add(new EndedIncarnation(incarnationId, EndedIncarnation.UNKNOWN_POSITION, 0));
    if (previous != null) {
      applyRecord(new MetadataRecord.ChangeBroker(1, State.FENCED, 0, false));
    }
    Registrations.decideRegistration(image, CLUSTER_ID, _ -> 0, request)
        .records()
        .forEach(this::applyRecord);
    applyRecord(new MetadataRecord.ChangeBroker(1, State.ACTIVE, 0, false));
  }

  /** Passes each image through a snapshot. */
  private void applyRecord(MetadataRecord record) {
    ClusterImage next = image.applyRecords(image.getEndOffset() + 1, List.of(record)).image();
    image =
        MetadataSnapshots.decode(
            next.getEndOffset(), MetadataSnapshots.encode(next), ClusterImages.createEmpty());
  }
}
