package io.quorumlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OffsetRetentionTest {
  private static final Map<String, String> SETTINGS =
      Map.of(
          "offsets.retention.minutes",
          "1",
          "offsets.retention.check.interval.ms",
          "20000",
          "offsets.checkpoint.interval.bytes",
          "256");

  private final CoordinatorFixture fixture = new CoordinatorFixture(1, SETTINGS);
  private final GroupClient administrator = new GroupClient(fixture, "group");

  @Test
  void restartsRetentionForClassicSubscriberBetweenTwoChecks() {
    administrator.commitOffset(0, 42);
    GroupClient permanent = new GroupClient(fixture, "group");
    permanent.topics = List.of("other");
    GroupClient.rebalanceGroup(permanent);
    permanent.sendHeartbeatsFor(65_000);

    GroupClient visitor = new GroupClient(fixture, "group");
    GroupClient.rebalanceGroup(visitor, permanent);
    visitor.leaveGroup();
    GroupClient.rebalanceGroup(permanent);
    fixture.failOver();

    permanent.sendHeartbeatsFor(59_000);
    assertThat(administrator.readOffset(0)).isEqualTo(42);
    // A rebalance without a subscriber restarts nothing.
    GroupClient.rebalanceGroup(permanent);
    permanent.sendHeartbeatsFor(42_000);
    assertThat(administrator.readOffset(0)).isEqualTo(-1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartsRetentionForConsumerSubscriberBetweenTwoChecks(boolean usesPattern) {
    administrator.commitOffset(0, 42);
    ConsumerClient permanent = new ConsumerClient(fixture, "permanent");
    permanent.topicNames = List.of("other");
    sendHeartbeats(permanent, 65);

    ConsumerClient visitor = new ConsumerClient(fixture, "visitor");
    if (usesPattern) {
      visitor.topicNames = List.of();
      visitor.topicRegex = "ord.*";
    }
    sendHeartbeats(visitor, 2);
    visitor.leaveGroup();

    sendHeartbeats(permanent, 59);
    assertThat(administrator.readOffset(0)).isEqualTo(42);
    sendHeartbeats(permanent, 42);
    assertThat(administrator.readOffset(0)).isEqualTo(-1);
  }

  @Test
  void doesNotCountPauseOfTheCoordinator() {
    administrator.commitOffset(0, 42);
    fixture.runForMillis(25_000);
    fixture.machine.pause();
    fixture.runForMillis(600_000);
    fixture.machine.resume();

    fixture.runForMillis(45_000);
    assertThat(administrator.readOffset(0)).isEqualTo(42);
    fixture.runForMillis(41_000);
    assertThat(administrator.readOffset(0)).isEqualTo(-1);
  }

  @Test
  void keepsOffsetsForTheLongestRequestedRetention() {
    commitWithRetention(0, 300_000);
    for (int commitCount = 0; commitCount < 20; commitCount++) {
      administrator.commitOffset(1, 7);
    }
    assertThat(fixture.partition.getStartOffset()).isPositive();
    fixture.restartBroker(fixture.getFollowerId());
    fixture.failOver();

    fixture.runForMillis(299_000);
    assertThat(administrator.readOffset(0)).isEqualTo(42);
    fixture.runForMillis(42_000);
    assertThat(administrator.readOffset(0)).isEqualTo(-1);
  }

  @Test
  void appliesBrokerRetentionOnceAllOffsetsRequestLess() {
    commitWithRetention(0, 300_000);
    commitWithRetention(0, 1000);

    fixture.runForMillis(59_000);
    assertThat(administrator.readOffset(0)).isEqualTo(42);
    fixture.runForMillis(42_000);
    assertThat(administrator.readOffset(0)).isEqualTo(-1);
  }

  private void commitWithRetention(int partitionIndex, long retentionMillis) {
    var partition =
        new OffsetCommitRequestPartition().setPartitionIndex(partitionIndex).setCommittedOffset(42);
    var topic =
        new OffsetCommitRequestTopic()
            .setName(CoordinatorFixture.TOPIC)
            .setPartitions(List.of(partition));
    var request =
        new OffsetCommitRequestData()
            .setGroupId("group")
            .setRetentionTimeMs(retentionMillis)
            .setTopics(List.of(topic));
    assertThat(
            GroupClient.waitForCommit(
                fixture.sendRequest(request, 2, new OffsetCommitResponseData())))
        .isEqualTo(Errors.NONE);
  }

  private void sendHeartbeats(ConsumerClient client, int durationSeconds) {
    for (int second = 0; second < durationSeconds; second++) {
      assertThat(client.sendHeartbeat()).isEqualTo(Errors.NONE);
      fixture.runForMillis(1000);
    }
  }
}
