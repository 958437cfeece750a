package io.quorumlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.coordinator.state.PartitionSet;
import io.quorumlog.metadata.MetadataRecord;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every partition of a live group gets an owner. */
class PartitionOwnershipTest {
  private final CoordinatorFixture fixture = new CoordinatorFixture();

  @Test
  void passesOnPartitionsWhoseAssignmentNeverReachedTheirOwner() {
    ConsumerClient first = new ConsumerClient(fixture, "first");
    ConsumerClient second = new ConsumerClient(fixture, "second");
    ConsumerClient.convergeGroup(List.of(first, second));
    PartitionSet ownedBefore = first.owned;
    second.leaveGroup();
    first.startHeartbeat().waitForResponse();

    ConsumerClient successor = new ConsumerClient(fixture, "second");
    successor.sendHeartbeat();
    // The first member's assignment does not change, so it reports its partitions only this once.
    assertThat(first.sendHeartbeat()).isEqualTo(Errors.NONE);
    assertThat(first.owned).isEqualTo(ownedBefore);
    successor.sendHeartbeat();

    assertThat(successor.countPartitions()).isEqualTo(CoordinatorFixture.PARTITION_COUNT / 2);

    successor.leaveGroup();
    assertThat(sendIncrementalHeartbeat(first).assignment()).as("no report is awaited").isNotNull();
  }

  /** A consumer reports new partitions only after its assignment callback has returned. */
  @Test
  void passesOnNoPartitionThatItsOwnerIsStillAdopting() {
    ConsumerClient first = new ConsumerClient(fixture, "first");
    ConsumerClient second = new ConsumerClient(fixture, "second");
    first.sendHeartbeat();
    PartitionSet adopted = first.owned;
    second.sendHeartbeat();
    fixture.failOver();

    first.owned = PartitionSet.EMPTY;
    first.startHeartbeat().waitForResponse();
    second.sendHeartbeat();
    assertThat(second.countPartitions()).isZero();

    first.owned = adopted;
    ConsumerClient.convergeGroup(List.of(first, second));
    assertThat(List.of(first.countPartitions(), second.countPartitions())).containsOnly(3L);
  }

  /** The coordinator changes before or after the heartbeat that could start the revocation. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void releasesNoPartitionOnFullHeartbeatDuringAssignmentCallbackAndRevocation(
      boolean changesCoordinatorFirst) {
    ConsumerClient first = new ConsumerClient(fixture, "first");
    ConsumerClient second = new ConsumerClient(fixture, "second");
    first.sendHeartbeat();
    PartitionSet adopted = first.owned;
    second.sendHeartbeat();
    if (changesCoordinatorFirst) {
      fixture.failOver();
    }
    sendIncrementalHeartbeat(first);
    fixture.failOver();

    first.owned = PartitionSet.EMPTY;
    for (int round = 0; round < 3; round++) {
      first.startHeartbeat().waitForResponse();
      sendIncrementalHeartbeat(first);
      second.sendHeartbeat();
      assertThat(second.countPartitions()).isZero();
    }

    first.owned = adopted;
    var revocation = first.startHeartbeat().waitForResponse();
    assertThat(revocation.assignment().topicPartitions().getFirst().partitions()).hasSize(3);
    fixture.failOver();
    first.startHeartbeat().waitForResponse();
    second.sendHeartbeat();
    assertThat(second.countPartitions()).as("partitions during the revocation").isZero();

    ConsumerClient.convergeGroup(List.of(first, second));
    assertThat(List.of(first.countPartitions(), second.countPartitions())).containsOnly(3L);
  }

  @Test
  void asksRestoredMemberOnlyOnceForAFullHeartbeat() {
    ConsumerClient first = new ConsumerClient(fixture, "first");
    ConsumerClient.convergeGroup(List.of(first));
    fixture.failOver();
    assertThat(sendIncrementalHeartbeat(first).errorCode()).isZero();
    new ConsumerClient(fixture, "second").sendHeartbeat();

    assertThat(sendIncrementalHeartbeat(first).errorCode())
        .isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE.code());
    assertThat(
            sendIncrementalHeartbeat(first).assignment().topicPartitions().getFirst().partitions())
        .hasSize(3);
  }

  @Test
  void passesOnPartitionsThatTheirOwnerNeverReports() {
    ConsumerClient first = new ConsumerClient(fixture, "first");
    ConsumerClient second = new ConsumerClient(fixture, "second");
    first.sendHeartbeat();
    second.sendHeartbeat();

    first.owned = PartitionSet.EMPTY;
    fixture.runForMillis(ConsumerClient.REBALANCE_TIMEOUT_MILLIS - 1000);
    first.startHeartbeat().waitForResponse();
    second.sendHeartbeat();
    assertThat(second.countPartitions()).isZero();

    fixture.runForMillis(1000);
    first.startHeartbeat().waitForResponse();
    second.sendHeartbeat();
    assertThat(second.countPartitions()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForNoReportOfDeletedOrUnsubscribedTopic(boolean deletesTopic) {
    fixture.createTopic("other", 2);
    ConsumerClient member = new ConsumerClient(fixture, "first");
    member.sendHeartbeat();
    member.owned = PartitionSet.EMPTY;
    if (deletesTopic) {
      fixture.applyMetadata(new MetadataRecord.DeleteTopic(fixture.topicId));
    }
    member.topicNames =
        deletesTopic ? List.of(CoordinatorFixture.TOPIC, "other") : List.of("other");

    member.sendHeartbeat();
    assertThat(member.countPartitions()).isEqualTo(2);
  }

  private ConsumerGroupHeartbeatResponseData sendIncrementalHeartbeat(ConsumerClient member) {
    var request =
        new ConsumerGroupHeartbeatRequestData()
            .setGroupId(member.groupId)
            .setMemberId(member.memberId)
            .setMemberEpoch(member.memberEpoch);
    return fixture
        .sendRequest(request, member.version, new ConsumerGroupHeartbeatResponseData())
        .waitForResponse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebalancesAfterStaticMemberCrashedDuringARevocation(boolean changesCoordinator) {
    ClassicConsumer first = createStaticConsumer();
    runSteps(first);
    ClassicConsumer second = new ClassicConsumer(fixture, true);
    while (first.ownedIndexes.size() == CoordinatorFixture.PARTITION_COUNT) {
      second.takeStep();
      first.takeStep();
      fixture.runForMillis(10);
    }
    runSteps(second);
    if (changesCoordinator) {
      fixture.failOver();
    }

    ClassicConsumer restarted = createStaticConsumer();
    runSteps(restarted, second);
    assertThat(restarted.ownedIndexes.size() + second.ownedIndexes.size())
        .isEqualTo(CoordinatorFixture.PARTITION_COUNT);

    int generation = second.client.generation;
    runSteps(createStaticConsumer(), second);
    assertThat(second.client.generation)
        .as("the generation after a restart without a revocation")
        .isEqualTo(generation);
  }

  @Test
  void countsSilenceFromTheEndOfAParkedRequestsConnection() {
    GroupClient survivor = new GroupClient(fixture, "group");
    GroupClient.rebalanceGroup(survivor);
    new GroupClient(fixture, "group").startJoin().closeConnection("the client has closed");
    survivor.sendHeartbeatsFor(GroupClient.SESSION_TIMEOUT_MILLIS - 2000);
    GroupClient.rebalanceGroup(survivor);
    assertThat(survivor.describeGroup().members()).hasSize(2);

    survivor.sendHeartbeatsFor(3000);
    assertThat(survivor.describeGroup().members()).hasSize(1);
  }

  private ClassicConsumer createStaticConsumer() {
    ClassicConsumer consumer = new ClassicConsumer(fixture, true);
    consumer.client.instanceId = "instance";
    return consumer;
  }

  private void runSteps(ClassicConsumer... consumers) {
    for (int round = 0; round < 50; round++) {
      Stream.of(consumers).forEach(ClassicConsumer::takeStep);
      fixture.runForMillis(20);
    }
  }
}
