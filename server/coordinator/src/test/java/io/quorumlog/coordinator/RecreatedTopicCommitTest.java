package io.quorumlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.TopicDeletions;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A member's position in a deleted topic must not become the offset of its successor. */
class RecreatedTopicCommitTest {
  private final CoordinatorFixture fixture = new CoordinatorFixture();
  private final GroupClient administrator = new GroupClient(fixture, "group");

  RecreatedTopicCommitTest() {
    administrator.maxVersion = 9;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesClassicMemberThatWasAssignedTheDeletedTopic(boolean failsOver) {
    ClassicConsumer member = joinClassicMember(false);
    recreateTopic(CoordinatorFixture.TOPIC);
    if (failsOver) {
      fixture.failOver();
    }

    assertThat(member.client.commitOffset(0, 1000)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    assertThat(administrator.readOffset(0)).isEqualTo(-1);

    assertThat(joinClassicMember(false).client.commitOffset(0, 3)).isEqualTo(Errors.NONE);
  }

  /** Only a cooperative member keeps its positions through a rebalance. */
  @ParameterizedTest
  @CsvSource({"false, NONE", "true, UNKNOWN_MEMBER_ID"})
  void refusesMemberThatKeptTheDeletedTopicThroughRebalance(boolean cooperative, Errors expected) {
    ClassicConsumer member = joinClassicMember(cooperative);
    recreateTopic(CoordinatorFixture.TOPIC);
    convergeGroup(member, new ClassicConsumer(fixture, cooperative));

    assertThat(member.client.commitOffset(0, 1000)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesMemberAlthoughLaterDeletionsHaveDisplacedThatOfItsTopic(boolean rebalances) {
    ClassicConsumer member = joinClassicMember(true);
    assertThat(member.client.commitOffset(0, 999)).isEqualTo(Errors.NONE);
    recreateTopic(CoordinatorFixture.TOPIC);
    displaceListedDeletions();
    if (rebalances) {
      convergeGroup(member, new ClassicConsumer(fixture, true));
    }

    assertThat(member.client.commitOffset(0, 1000)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    assertThat(administrator.readOffset(0)).isEqualTo(-1);
  }

  @Test
  void keepsMemberThroughManyDeletionsOfOtherTopics() {
    ClassicConsumer member = joinClassicMember(true);
    assertThat(member.client.commitOffset(0, 999)).isEqualTo(Errors.NONE);
    displaceListedDeletions();

    assertThat(member.client.commitOffset(0, 1000)).isEqualTo(Errors.NONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsFirstCommitAfterManyDeletionsOfOtherTopics(boolean failsOver) {
    fixture.applyMetadata(new MetadataRecord.SetFeatureLevel(FeatureLevels.LATEST));
    ClassicConsumer member = joinClassicMember(true);
    displaceListedDeletions();
    if (failsOver) {
      fixture.failOver();
    }

    assertThat(member.client.commitOffset(0, 1000)).isEqualTo(Errors.NONE);
  }

  @Test
  void keepsMemberWhenAnotherTopicIsRecreated() {
    fixture.createTopic("other", 1);
    ClassicConsumer member = joinClassicMember(true);
    recreateTopic("other");

    assertThat(member.client.commitOffset(0, 1000)).isEqualTo(Errors.NONE);
  }

  @Test
  void refusesConsumerMemberThatHoldsTheDeletedTopic() {
    var member = new ConsumerClient(fixture, "member");
    ConsumerClient.convergeGroup(List.of(member));
    recreateTopic(CoordinatorFixture.TOPIC);
    var committer = new GroupClient(fixture, "group");
    committer.maxVersion = 9;
    committer.memberId = member.memberId;
    committer.generation = member.memberEpoch;

    assertThat(committer.commitOffset(0, 1000)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);

    ConsumerClient.convergeGroup(List.of(member));
    committer.generation = member.memberEpoch;
    assertThat(committer.commitOffset(0, 3)).isEqualTo(Errors.NONE);
  }

  @Test
  @ExpectedToFail("a non-member without leader epochs commits like an administrator")
  void refusesPositionThatNonMemberHasReadInTheDeletedTopic() {
    assertThat(administrator.commitOffset(0, 999)).isEqualTo(Errors.NONE);
    recreateTopic(CoordinatorFixture.TOPIC);
    administrator.commitOffset(0, 1000);

    assertThat(administrator.readOffset(0)).isEqualTo(-1);
  }

  private ClassicConsumer joinClassicMember(boolean cooperative) {
    var member = new ClassicConsumer(fixture, cooperative);
    member.client.maxVersion = 9;
    convergeGroup(member);
    return member;
  }

  private void convergeGroup(ClassicConsumer... members) {
    for (int step = 0; step < 60; step++) {
      List.of(members).forEach(ClassicConsumer::takeStep);
      fixture.runForMillis(100);
    }
    assertThat(members).allMatch(member -> !member.ownedIndexes.isEmpty());
  }

  private void displaceListedDeletions() {
    fixture.createTopic("other", 1);
    for (int count = 0; count <= TopicDeletions.MAX_DELETION_COUNT; count++) {
      recreateTopic("other");
    }
  }

  private void recreateTopic(String name) {
    fixture.applyMetadata(
        new MetadataRecord.DeleteTopic(fixture.metadata.getImage().getTopic(name).getId()));
    fixture.createTopic(name, CoordinatorFixture.PARTITION_COUNT);
  }
}
