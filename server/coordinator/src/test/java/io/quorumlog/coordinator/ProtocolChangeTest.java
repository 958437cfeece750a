package io.quorumlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.PartitionId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A live group changes between the classic and the consumer protocol, one member at a time. */
class ProtocolChangeTest {
  private final CoordinatorFixture fixture =
      new CoordinatorFixture(1, Map.of("offsets.checkpoint.interval.bytes", "512"));
  private final List<ClassicConsumer> classicMembers = new ArrayList<>();
  private final List<ConsumerClient> consumerMembers = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sharesPartitionsBetweenProtocolsAndReturnsToClassic(boolean cooperative) {
    ClassicConsumer classic = new ClassicConsumer(fixture, cooperative);
    classicMembers.add(classic);
    convergeGroup();
    ConsumerClient consumer = new ConsumerClient(fixture, "consumer");
    consumerMembers.add(consumer);
    convergeGroup();
    assertThat(classic.ownedIndexes).hasSize(3);
    assertThat(getGroupType()).isEqualTo("consumer");

    int generation = classic.client.generation;
    fixture.restartBroker(fixture.getFollowerId());
    fixture.failOver();
    convergeGroup();
    assertThat(classic.client.generation).isEqualTo(generation);
    assertThat(classic.client.commitOffset(0, 1)).isEqualTo(Errors.NONE);
    classic.client.generation = 0;
    assertThat(classic.client.commitOffset(0, 2)).isEqualTo(Errors.ILLEGAL_GENERATION);
    classic.client.generation = generation;

    consumerMembers.removeFirst().leaveGroup();
    convergeGroup();
    assertThat(getGroupType()).isEqualTo("classic");
    assertThat(classic.client.generation).isGreaterThan(generation);
  }

  @Test
  void staticMemberKeepsItsPartitionsWhenItReturnsWithTheOtherProtocol() {
    classicMembers.addAll(
        List.of(new ClassicConsumer(fixture, false), new ClassicConsumer(fixture, false)));
    classicMembers.getLast().client.instanceId = "instance";
    convergeGroup();
    ClassicConsumer stopped = classicMembers.removeLast();
    ConsumerClient successor = new ConsumerClient(fixture, "successor");
    successor.instanceId = "instance";

    assertThat(successor.sendHeartbeat()).isEqualTo(Errors.NONE);
    assertThat(successor.owned.stream().map(PartitionId::partitionIndex))
        .containsExactlyInAnyOrderElementsOf(stopped.ownedIndexes);
    assertThat(stopped.client.sendHeartbeat()).isEqualTo(Errors.FENCED_INSTANCE_ID);
  }

  @Test
  void rebalanceDoesNotWaitForStaticMemberThatHasReturnedWithTheOtherProtocol() {
    classicMembers.addAll(
        List.of(new ClassicConsumer(fixture, false), new ClassicConsumer(fixture, false)));
    classicMembers.getLast().client.instanceId = "instance";
    convergeGroup();
    classicMembers.set(1, new ClassicConsumer(fixture, false));
    runSteps(5);
    ConsumerClient successor = new ConsumerClient(fixture, "successor");
    successor.instanceId = "instance";
    consumerMembers.add(successor);

    runSteps(20);
    assertThat(successor.countPartitions()).isEqualTo(2);
    assertThat(streamOwnedIndexes()).hasSize(CoordinatorFixture.PARTITION_COUNT);
  }

  @Test
  void removesSilentClassicMemberAfterItsOwnSessionTimeout() {
    classicMembers.add(new ClassicConsumer(fixture, false));
    convergeGroup();
    consumerMembers.add(new ConsumerClient(fixture, "consumer"));
    convergeGroup();

    classicMembers.clear();
    fixture.runForMillis(GroupClient.SESSION_TIMEOUT_MILLIS);
    convergeGroup();
  }

  @Test
  void refusesToConvertGroupThatIsRebalancingOrHasOpaqueAssignments() {
    GroupClient classic = new GroupClient(fixture, "group");
    ConsumerClient consumer = new ConsumerClient(fixture, "consumer");
    classic.joinGroup();
    assertThat(consumer.sendHeartbeat()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);

    classic.startSync().waitForResponse();
    assertThat(consumer.sendHeartbeat()).isEqualTo(Errors.GROUP_ID_NOT_FOUND);
    assertThat(classic.sendHeartbeat()).isEqualTo(Errors.NONE);
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 40);
  }

  /** Members of both protocols join and leave while coordinators fail with uncommitted records. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void noPartitionEverHasTwoOwners(int seed) {
    var random = new SplittableRandom(seed);
    for (int step = 0; step < 600; step++) {
      int classicIndex = random.nextInt(Math.max(1, classicMembers.size()));
      int consumerIndex = random.nextInt(Math.max(1, consumerMembers.size()));
      switch (random.nextInt(40)) {
        case 0 -> classicMembers.add(new ClassicConsumer(fixture, seed % 2 == 0));
        case 1 -> consumerMembers.add(new ConsumerClient(fixture, "consumer-" + step));
        case 2 -> {
          if (classicMembers.size() > 1) {
            classicMembers.remove(classicIndex).client.leaveGroup();
          }
        }
        case 3, 4 -> {
          if (!consumerMembers.isEmpty()) {
            consumerMembers.remove(consumerIndex).leaveGroup();
          }
        }
        case 5 -> {
          fixture.changeLeader(random.nextInt(fixture.partition.getUncommittedCount() + 1));
          fixture.runForMillis(10);
        }
        default -> {
          if (random.nextInt(4) == 0 && !consumerMembers.isEmpty()) {
            consumerMembers.get(consumerIndex).sendHeartbeat();
          } else if (!classicMembers.isEmpty()) {
            classicMembers.get(classicIndex).takeStep();
          }
          fixture.runForMillis(random.nextInt(3) * 5L);
        }
      }
      assertThat(streamOwnedIndexes()).doesNotHaveDuplicates();
    }
    classicMembers.add(new ClassicConsumer(fixture, seed % 2 == 0));
    convergeGroup();
  }

  /** Runs for longer than a rebalance timeout, after which members that never joined are gone. */
  private void convergeGroup() {
    runSteps(150);
    assertThat(streamOwnedIndexes()).hasSize(CoordinatorFixture.PARTITION_COUNT);
  }

  private void runSteps(int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      classicMembers.forEach(ClassicConsumer::takeStep);
      consumerMembers.forEach(ConsumerClient::sendHeartbeat);
      assertThat(streamOwnedIndexes()).doesNotHaveDuplicates();
      fixture.runForMillis(200);
    }
  }

  private Stream<Integer> streamOwnedIndexes() {
    return Stream.concat(
        classicMembers.stream().flatMap(member -> member.ownedIndexes.stream()),
        consumerMembers.stream()
            .flatMap(member -> member.owned.stream().map(PartitionId::partitionIndex)));
  }

  private String getGroupType() {
    return fixture
        .sendRequest(new ListGroupsRequestData(), 5, new ListGroupsResponseData())
        .waitForResponse()
        .groups()
        .getFirst()
        .groupType();
  }
}
