package io.quorumlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.MetadataRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** The work of consumer groups follows their changes, and not their size times their changes. */
class AssignmentCostTest {
  private final CoordinatorFixture fixture =
      new CoordinatorFixture(1, Map.of("offsets.checkpoint.interval.bytes", "2000000000"));

  @Test
  void assignsOnceFor400MembersThatJoinWithinTwoSeconds() {
    List<String> topicNames = IntStream.range(0, 20).mapToObj(index -> "topic-" + index).toList();
    topicNames.forEach(name -> fixture.createTopic(name, 800));
    List<ConsumerClient> members = new ArrayList<>();
    for (int index = 0; index < 400; index++) {
      ConsumerClient member = new ConsumerClient(fixture, "member-" + index);
      member.topicNames = topicNames;
      member.sendHeartbeat();
      members.add(member);
      fixture.runForMillis(3);
    }
    runHeartbeatRounds(members, 4);

    assertThat(members).allMatch(member -> member.countPartitions() == 40);
    assertThat(members.getLast().memberEpoch).as("group epoch").isLessThanOrEqualTo(2);
    assertThat(fixture.partition.getSizeBytes()).as("bytes written").isLessThan(1 << 20);
  }

  @Test
  void assignsDuringJoinsThatNeverEnd() {
    fixture.createTopic("large", 1000);
    List<ConsumerClient> members = new ArrayList<>();
    for (int index = 0; index < 25; index++) {
      members.add(new ConsumerClient(fixture, "member-" + index));
      members.getLast().topicNames = List.of("large");
      members.getLast().sendHeartbeat();
      fixture.runForMillis(100);
    }

    members.getFirst().sendHeartbeat();
    assertThat(members.getFirst().countPartitions()).isPositive();
  }

  @Test
  void completesPendingAssignmentUnderTheNextCoordinator() {
    fixture.createTopic("large", 1000);
    ConsumerClient member = new ConsumerClient(fixture, "member");
    member.topicNames = List.of("large");
    member.sendHeartbeat();
    fixture.failOver();

    runHeartbeatRounds(List.of(member), 2);
    assertThat(member.countPartitions()).isEqualTo(1000);
  }

  @Test
  void refusesMemberThatNamesTooManyTopics() {
    ConsumerClient member = new ConsumerClient(fixture, "member");
    member.topicNames = IntStream.rangeClosed(0, 25_000).mapToObj(index -> "t" + index).toList();
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.INVALID_REQUEST);

    member.topicNames = member.topicNames.subList(0, 25_000);
    assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
  }

  @Test
  void keepsAssignmentWhoseRecordAWorkerDecodesAcrossFailover() {
    fixture.createTopic("large", 100_000);
    ConsumerClient member = new ConsumerClient(fixture, "member");
    member.topicNames = List.of("large");
    runHeartbeatRounds(List.of(member), 3);
    int memberEpoch = member.memberEpoch;

    fixture.failOver();
    runHeartbeatRounds(List.of(member), 2);

    assertThat(member.countPartitions()).isEqualTo(100_000);
    assertThat(member.memberEpoch).isEqualTo(memberEpoch);
  }

  @Test
  void resolvesPatternsOnlyAfterTopicsChange() {
    List<ConsumerClient> members = new ArrayList<>();
    for (int index = 0; index < 60; index++) {
      fixture.createTopic("topic-" + index, 1);
      ConsumerClient member = new ConsumerClient(fixture, "member");
      member.groupId = "group-" + index;
      member.topicNames = List.of();
      member.topicRegex = "topic-%d(-.*)?".formatted(index);
      members.add(member);
    }
    runHeartbeatRounds(members, 3);
    fixture.accessLookupCount = 0;

    for (int leaderId = 1; leaderId <= 3; leaderId++) {
      fixture.applyMetadata(
          new MetadataRecord.ChangePartitions(
              fixture.topicId,
              List.of(new MetadataRecord.PartitionChange(0, leaderId, true, 0b111, 0, 0))));
      runHeartbeatRounds(members, 1);
    }
    assertThat(fixture.accessLookupCount).isZero();

    fixture.createTopic("topic-0-retries", 1);
    runHeartbeatRounds(members, 2);
    assertThat(members.getFirst().countPartitions()).isEqualTo(2);
  }

  @Test
  void assignsOtherGroupWhileExpensivePatternIsMatched() {
    IntStream.range(0, 2000).forEach(index -> fixture.createTopic("topic-" + index, 1));
    ConsumerClient expensive = createPatternMember("expensive", "topic-7|(x{1,60}y){1,60}");
    ConsumerClient cheap = createPatternMember("cheap", "topic-8");

    for (int round = 0; cheap.countPartitions() == 0; round++) {
      assertThat(round).isLessThan(10_000);
      expensive.sendHeartbeat();
      cheap.sendHeartbeat();
      fixture.runForMillis(1);
    }
    expensive.sendHeartbeat();
    assertThat(expensive.countPartitions()).isZero();

    runHeartbeatRounds(List.of(expensive), 2);
    assertThat(expensive.countPartitions()).isEqualTo(1);
  }

  private ConsumerClient createPatternMember(String groupId, String topicRegex) {
    ConsumerClient member = new ConsumerClient(fixture, "member");
    member.groupId = groupId;
    member.topicNames = List.of();
    member.topicRegex = topicRegex;
    return member;
  }

  private void runHeartbeatRounds(List<ConsumerClient> members, int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      members.forEach(member -> assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE));
      fixture.runForMillis(2000);
    }
  }
}
