package io.quorumlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.coordinator.state.PartitionSet;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  @Test
  @ExpectedToFail("the full heartbeat is identical to a repeated acknowledgement of the revocation")
  void releasesNoPartitionOnFullHeartbeatDuringAssignmentCallbackAndRevocation() {
    ConsumerClient first = new ConsumerClient(fixture, "first");
    ConsumerClient second = new ConsumerClient(fixture, "second");
    first.sendHeartbeat();
    second.sendHeartbeat();
    var incrementalHeartbeat =
        new ConsumerGroupHeartbeatRequestData()
            .setGroupId(first.groupId)
            .setMemberId(first.memberId)
            .setMemberEpoch(first.memberEpoch);
    var revocation =
        fixture
            .sendRequest(
                incrementalHeartbeat, first.version, new ConsumerGroupHeartbeatResponseData())
            .waitForResponse();
    assertThat(revocation.assignment().topicPartitions().getFirst().partitions()).hasSize(3);
    fixture.failOver();
    second.sendHeartbeat();
    assertThat(second.countPartitions()).as("partitions before the full heartbeat").isZero();

    first.owned = PartitionSet.EMPTY;
    first.startHeartbeat().waitForResponse();
    second.sendHeartbeat();

    assertThat(second.countPartitions()).isZero();
  }

  @Test
  void passesOnPartitionsThatTheirOwnerNeverReports() {
    ConsumerClient first = new ConsumerClient(fixture, "first");
    ConsumerClient second = new ConsumerClient(fixture, "second");
    first.sendHeartbeat();
    second.sendHeartbeat();

    first.owned = PartitionSet.EMPTY;
    first.startHeartbeat().waitForResponse();
    first.startHeartbeat().waitForResponse();
    second.sendHeartbeat();
    assertThat(second.countPartitions()).isEqualTo(3);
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
