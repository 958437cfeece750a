package io.quorumlog.coordinator;

import static io.quorumlog.coordinator.GroupClient.rebalanceGroup;
import static io.quorumlog.coordinator.GroupClient.waitForCommit;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.MetadataRecord;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OffsetLifecycleTest {
  private final CoordinatorFixture fixture =
      new CoordinatorFixture(
          1,
          Map.of("offsets.retention.minutes", "1", "offsets.retention.check.interval.ms", "1000"));
  private final GroupClient member = new GroupClient(fixture, "group");
  private final GroupClient administrator = new GroupClient(fixture, "group");

  @Test
  void refusesUnknownPartitionsAndOversizedMetadata() {
    assertThat(member.commitOffset(-1, 1)).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
    assertThat(member.commitOffset(CoordinatorFixture.PARTITION_COUNT, 1))
        .isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
    assertThat(waitForCommit(member.startCommit(0, 1, "m".repeat(4097))))
        .isEqualTo(Errors.OFFSET_METADATA_TOO_LARGE);
    assertThat(member.readOffset(0)).isEqualTo(-1);
  }

  @Test
  void recreatedTopicInheritsNoOffsets() {
    member.maxVersion = 9;
    member.commitOffset(0, 42);
    fixture.applyMetadata(new MetadataRecord.DeleteTopic(fixture.topicId));
    assertThat(fixture.partition.getUncommittedCount())
        .as("records that remove the offsets")
        .isEqualTo(1);
    fixture.createTopic(CoordinatorFixture.TOPIC, 1);

    assertThat(member.readOffset(0)).isEqualTo(-1);
  }

  @Test
  void returnsNoOffsetOfTopicWhoseRecreationHasNotArrived() {
    member.maxVersion = 9;
    member.commitOffset(0, 42);
    recreateTopicAtNextCatchUp();

    assertThat(member.readOffset(0)).isEqualTo(-1);
  }

  @Test
  void acknowledgesNoCommitToTopicWhoseRecreationHasNotArrived() {
    member.maxVersion = 9;
    member.commitOffset(0, 42);
    recreateTopicAtNextCatchUp();

    assertThat(member.commitOffset(0, 3)).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    assertThat(member.commitOffset(0, 3)).isEqualTo(Errors.NONE);
    assertThat(member.readOffset(0)).isEqualTo(3);
  }

  private void recreateTopicAtNextCatchUp() {
    fixture.metadataCatchUp =
        () -> {
          fixture.metadataCatchUp = () -> {};
          fixture.applyMetadata(new MetadataRecord.DeleteTopic(fixture.topicId));
          fixture.createTopic(CoordinatorFixture.TOPIC, 1);
        };
  }

  @Test
  void retentionStartsWhenTheLastMemberLeaves() {
    rebalanceGroup(member);
    member.commitOffset(0, 42);
    member.sendHeartbeatsFor(120_000);
    member.leaveGroup();
    fixture.failOver();

    fixture.runForMillis(58_000);
    assertThat(administrator.readOffset(0)).isEqualTo(42);
    fixture.runForMillis(4000);
    assertThat(administrator.readOffset(0)).isEqualTo(-1);
  }

  @Test
  void keepsOffsetsThatWereCommittedWhileTheWallClockWasBehind() {
    fixture.machine.getClock().jumpWallClock(Duration.ofDays(-8));
    rebalanceGroup(member);
    member.commitOffset(0, 42);
    member.leaveGroup();
    fixture.machine.getClock().jumpWallClock(Duration.ofDays(8));

    fixture.runForMillis(58_000);
    assertThat(administrator.readOffset(0)).isEqualTo(42);
    fixture.runForMillis(4000);
    assertThat(administrator.readOffset(0)).isEqualTo(-1);
  }

  @Test
  void keepsOffsetsWhileTheWallClockIsAhead() {
    administrator.commitOffset(0, 42);
    fixture.machine.getClock().jumpWallClock(Duration.ofDays(8));

    fixture.runForMillis(58_000);
    assertThat(administrator.readOffset(0)).isEqualTo(42);
  }

  @Test
  void continuesRetentionPeriodUnderLaterCoordinators() {
    administrator.commitOffset(0, 42);
    for (int failoverCount = 0; failoverCount < 5; failoverCount++) {
      fixture.runForMillis(11_000);
      fixture.failOver();
    }
    assertThat(administrator.readOffset(0)).isEqualTo(42);
    fixture.runForMillis(12_000);
    assertThat(administrator.readOffset(0)).isEqualTo(-1);
  }

  @Test
  void expiresOffsetsOfTopicThatNoMemberSubscribesTo() {
    rebalanceGroup(member);
    member.commitOffset(0, 42);
    member.topics = List.of("other");
    rebalanceGroup(member);

    member.sendHeartbeatsFor(58_000);
    assertThat(administrator.readOffset(0)).isEqualTo(42);
    assertThat(member.sendHeartbeatsFor(4000)).isEqualTo(Errors.NONE);
    assertThat(administrator.readOffset(0)).isEqualTo(-1);
  }

  @Test
  void restartsRetentionPeriodWhenTopicIsSubscribedAgain() {
    administrator.commitOffset(0, 42);
    fixture.runForMillis(50_000);
    rebalanceGroup(member);
    member.sendHeartbeatsFor(5000);
    member.topics = List.of("other");
    rebalanceGroup(member);

    member.sendHeartbeatsFor(58_000);
    assertThat(administrator.readOffset(0)).isEqualTo(42);
  }

  /**
   * Old offsets must survive a retention check that runs while their group rebalances
   * (KAFKA-13636).
   */
  @Test
  void keepsOffsetsDuringRebalance() {
    rebalanceGroup(member);
    member.commitOffset(0, 42);
    member.sendHeartbeatsFor(120_000);
    new GroupClient(fixture, "group").startJoin();

    assertThat(member.sendHeartbeatsFor(5000)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    assertThat(member.readOffset(0)).isEqualTo(42);
  }

  @Test
  void expiryDoesNotRemoveCommitThatWasInFlight() {
    administrator.commitOffset(0, 1);
    fixture.runForMillis(60_000);
    fixture.partition.setStalled(true);
    var commit = administrator.startCommit(0, 2, "");
    fixture.runForMillis(3000);
    fixture.partition.setStalled(false);

    assertThat(waitForCommit(commit)).isEqualTo(Errors.NONE);
    assertThat(fixture.simulator.getEventCount("coordinator.offsets_expired")).isPositive();
    assertThat(administrator.readOffset(0)).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"10000, NONE", "58000, NOT_COORDINATOR"})
  void newLeaderBelowMinIsrServesOffsetUnlessUndecidedRecordsExpireIt(
      int ageMillis, Errors expectedError) {
    administrator.commitOffset(0, 42);
    fixture.runForMillis(ageMillis);
    fixture.partition.setStalled(true);
    fixture.runForMillis(4000);
    assertThat(fixture.partition.getUncommittedCount()).isGreaterThan(1);
    fixture.changeLeader(fixture.partition.getUncommittedCount());
    fixture.runForMillis(10);
    // The first request starts the read of the undecided records.
    administrator.fetchOffset(0);
    fixture.runForMillis(100);

    assertThat(administrator.fetchOffset(0).error()).isEqualTo(expectedError);
    fixture.partition.setStalled(false);
    fixture.runForMillis(10);
    assertThat(administrator.readOffset(0)).isEqualTo(expectedError == Errors.NONE ? 42 : -1);
  }

  @Test
  void deletesOnlyOffsetsThatNoMemberUses() {
    administrator.commitOffset(0, 42);
    rebalanceGroup(member);
    assertThat(administrator.deleteOffset(0)).isEqualTo(Errors.GROUP_SUBSCRIBED_TO_TOPIC);
    assertThat(administrator.deleteGroup()).isEqualTo(Errors.NON_EMPTY_GROUP);

    member.topics = List.of("other");
    rebalanceGroup(member);
    assertThat(administrator.deleteOffset(0)).isEqualTo(Errors.NONE);
    assertThat(administrator.readOffset(0)).isEqualTo(-1);
  }

  @Test
  void deletesNoOffsetOfGroupWithOpaqueProtocol() {
    member.protocolType = "connect";
    rebalanceGroup(member);

    assertThat(administrator.deleteOffset(0)).isEqualTo(Errors.NON_EMPTY_GROUP);
  }
}
