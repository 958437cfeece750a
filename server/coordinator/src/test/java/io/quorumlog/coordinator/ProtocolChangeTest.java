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

  /** After UNKNOWN_MEMBER_ID, the predecessor would join again and replace its successor. */
  @Test
  void fencesCommitOfReplacedClassicMember() {
    ClassicConsumer predecessor = new ClassicConsumer(fixture, false);
    predecessor.client.instanceId = "instance";
    classicMembers.add(predecessor);
    convergeGroup();
    ConsumerClient successor = new ConsumerClient(fixture, "successor");
    successor.instanceId = "instance";
    assertThat(successor.sendHeartbeat()).isEqualTo(Errors.NONE);

    assertThat(predecessor.client.commitOffset(0, 1)).isEqualTo(Errors.FENCED_INSTANCE_ID);
    assertThat(successor.commitOffset(successor.memberEpoch, 0)).isEqualTo(Errors.NONE);
  }

  /** FENCED_INSTANCE_ID is fatal, and would stop the successor. */
  @ParameterizedTest
  @ValueSource(strings = {"", "successor"})
  void doesNotFenceStaticMemberThatCommitsBeforeItJoins(String memberId) {
    ConsumerClient predecessor = new ConsumerClient(fixture, "predecessor");
    predecessor.instanceId = "instance";
    ConsumerClient.convergeGroup(List.of(predecessor));
    predecessor.leaveGroup();
    GroupClient successor = new GroupClient(fixture, "group");
    successor.instanceId = "instance";
    successor.memberId = memberId;

    assertThat(successor.commitOffset(0, 1)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
  }

  @Test
  void fencesHeartbeatOfReplacedMemberAfterGroupHasBecomeClassic() {
    ConsumerClient predecessor = new ConsumerClient(fixture, "predecessor");
    predecessor.instanceId = "instance";
    ConsumerClient.convergeGroup(List.of(predecessor));
    ClassicConsumer successor = new ClassicConsumer(fixture, false);
    successor.client.instanceId = "instance";
    classicMembers.add(successor);
    convergeGroup();
    assertThat(getGroupType()).isEqualTo("classic");

    assertThat(predecessor.sendHeartbeat()).isEqualTo(Errors.FENCED_INSTANCE_ID);
    assertThat(successor.client.commitOffset(0, 1)).isEqualTo(Errors.NONE);
  }

  /** librdkafka omits its instance id from heartbeats, and joins again after UNKNOWN_MEMBER_ID. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesJoinOfConsumerMemberThatAClassicOneHasReplaced(boolean isMixed) {
    if (isMixed) {
      consumerMembers.add(new ConsumerClient(fixture, "other"));
    }
    ConsumerClient predecessor = new ConsumerClient(fixture, "predecessor");
    predecessor.instanceId = "instance";
    assertThat(predecessor.sendHeartbeat()).isEqualTo(Errors.NONE);
    ClassicConsumer successor = new ClassicConsumer(fixture, false);
    successor.client.instanceId = "instance";
    classicMembers.add(successor);
    convergeGroup();
    fixture.failOver();

    predecessor.instanceId = null;
    assertThat(predecessor.sendHeartbeat()).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    predecessor.instanceId = "instance";
    predecessor.memberEpoch = 0;

    assertThat(predecessor.sendHeartbeat()).isEqualTo(Errors.UNRELEASED_INSTANCE_ID);
    assertThat(successor.client.sendHeartbeat()).isEqualTo(Errors.NONE);
  }

  @Test
  void admitsConsumerMemberThatHadLeftBeforeAClassicOneTookItsInstanceId() {
    ConsumerClient consumer = new ConsumerClient(fixture, "consumer");
    consumer.instanceId = "instance";
    ConsumerClient.convergeGroup(List.of(consumer));
    consumer.leaveGroup();
    classicMembers.add(new ClassicConsumer(fixture, false));
    classicMembers.getFirst().client.instanceId = "instance";
    convergeGroup();

    consumer.memberEpoch = 0;
    assertThat(consumer.sendHeartbeat()).isEqualTo(Errors.NONE);
  }

  @Test
  void keepsStableMembersOfBothProtocolsAsNewLeaderBelowMinIsr() {
    ClassicConsumer classic = new ClassicConsumer(fixture, false);
    classicMembers.add(classic);
    convergeGroup();
    ConsumerClient consumer = new ConsumerClient(fixture, "consumer");
    consumerMembers.add(consumer);
    convergeGroup();
    changeLeaderWithUndecidedCommit(classic.client);

    assertThat(List.of(classic.client.sendHeartbeat(), consumer.sendHeartbeat()))
        .containsOnly(Errors.NONE);
    assertThat(consumer.countPartitions()).isEqualTo(3);

    // Each member id is valid only in its own protocol.
    ConsumerClient mismatched = new ConsumerClient(fixture, classic.client.memberId);
    mismatched.memberEpoch = consumer.memberEpoch;
    classic.client.memberId = consumer.memberId;
    assertThat(List.of(classic.client.sendHeartbeat(), mismatched.sendHeartbeat()))
        .containsOnly(Errors.COORDINATOR_NOT_AVAILABLE);
  }

  @Test
  void refusesHeartbeatOfUnconvergedClassicMemberAsNewLeaderBelowMinIsr() {
    ClassicConsumer classic = new ClassicConsumer(fixture, false);
    classicMembers.add(classic);
    convergeGroup();
    assertThat(new ConsumerClient(fixture, "consumer").sendHeartbeat()).isEqualTo(Errors.NONE);
    changeLeaderWithUndecidedCommit(classic.client);

    assertThat(classic.client.sendHeartbeat()).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
  }

  /** KafkaJS leaves once its commits have failed, and returns as a new member. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newMemberDoesNotWaitForOneThatLeftBelowMinIsr(boolean isMixed) {
    classicMembers.add(new ClassicConsumer(fixture, false));
    convergeGroup();
    if (isMixed) {
      consumerMembers.add(new ConsumerClient(fixture, "consumer"));
      convergeGroup();
    }
    failLeaveRequest(classicMembers.getFirst().client);
    classicMembers.set(0, new ClassicConsumer(fixture, false));
    runSteps(10);
    fixture.partition.belowMinIsr = false;

    runSteps(15);
    assertThat(classicMembers.getFirst().ownedIndexes).isNotEmpty();
    assertThat(streamOwnedIndexes()).hasSize(CoordinatorFixture.PARTITION_COUNT);
  }

  @Test
  void keepsMemberThatContinuesAfterItsLeaveRequestFailed() {
    ClassicConsumer member = new ClassicConsumer(fixture, false);
    classicMembers.add(member);
    convergeGroup();
    String memberId = member.client.memberId;
    failLeaveRequest(member.client);
    fixture.partition.belowMinIsr = false;
    assertThat(member.client.sendHeartbeat()).isEqualTo(Errors.NONE);

    classicMembers.add(new ClassicConsumer(fixture, false));
    convergeGroup();
    assertThat(member.client.memberId).isEqualTo(memberId);
  }

  @Test
  void keepsConsumerMemberThatContinuesAfterItsRemovalFailed() {
    consumerMembers.add(new ConsumerClient(fixture, "consumer"));
    convergeGroup();
    GroupClient administrator = new ClassicConsumer(fixture, false).client;
    administrator.memberId = "consumer";
    failLeaveRequest(administrator);
    fixture.partition.belowMinIsr = false;
    runSteps(5);

    ClassicConsumer newMember = new ClassicConsumer(fixture, false);
    classicMembers.add(newMember);
    for (int step = 0; step < 10; step++) {
      newMember.takeStep();
      fixture.runForMillis(200);
    }

    assertThat(streamOwnedIndexes()).doesNotHaveDuplicates();
    convergeGroup();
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

  private void changeLeaderWithUndecidedCommit(GroupClient committer) {
    fixture.partition.setStalled(true);
    committer.startCommit(0, 1, "");
    fixture.partition.belowMinIsr = true;
    assertThat(fixture.partition.getUncommittedCount()).isPositive();
    fixture.changeLeader(fixture.partition.getUncommittedCount());
    fixture.runForMillis(10);
    // The first request starts the read of the undecided records.
    committer.sendHeartbeat();
    fixture.runForMillis(100);
  }

  private void failLeaveRequest(GroupClient client) {
    fixture.partition.belowMinIsr = true;
    assertThat(client.leaveGroup()).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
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
