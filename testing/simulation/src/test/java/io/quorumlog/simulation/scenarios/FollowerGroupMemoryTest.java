package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.coordinator.state.ProducerIdentity;
import io.quorumlog.runtime.MemoryBudget;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.TransactionRequests;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One follower of the only offsets partition has memory for about 45 groups. */
class FollowerGroupMemoryTest {
  private static final int MAX_GROUP_COUNT = 60;
  private static final int SMALL_HEAP_BYTES = 4 << 20;
  private static final int METADATA_BYTES = 4096;

  private final Scenario scenario =
      new Scenario(
          Scenario.createBuilder().brokerCount(3).setting("offsets.topic.num.partitions", 1));
  private final int coordinatorId = scenario.cluster.getCoordinatorId("group");

  private void restartFollowerWithSmallHeap() {
    ClusterNode follower = scenario.cluster.getBroker(coordinatorId % 3 + 1);
    follower.getMachine().crash();
    follower.getMachine().setMemoryBudget(new MemoryBudget(SMALL_HEAP_BYTES, 128 << 20));
    scenario.startNode(follower);
    scenario.waitUntilConverged();
  }

  @Test
  void refusesNewGroupsWhileFollowerIsAtItsLimit() {
    restartFollowerWithSmallHeap();
    int groupCount = 0;
    while (commitOffset("group-" + groupCount) == Errors.NONE) {
      assertThat(++groupCount).isLessThan(MAX_GROUP_COUNT);
      scenario.runForMillis(100);
    }

    assertThat(groupCount).isGreaterThan(MAX_GROUP_COUNT / 2);
    int otherCount = 0;
    while (commitOffset("other" + "x".repeat(otherCount)) == Errors.NONE) {
      assertThat(++otherCount).isLessThan(groupCount / 8);
      scenario.runForMillis(100);
    }
    assertThat(otherCount).isPositive();
    assertThat(commitOffset("new")).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    assertThat(commitOffset("group-0")).isEqualTo(Errors.NONE);
    var deletion = new DeleteGroupsRequestData().setGroupsNames(Scenario.createValues("group", 10));
    scenario.<DeleteGroupsResponseData>callClient(
        callback ->
            scenario.client.sendRequest(
                coordinatorId, deletion, 2, DeleteGroupsResponseData.class, callback));
    scenario.runForMillis(1000);
    assertThat(commitOffset("new")).isEqualTo(Errors.NONE);
  }

  @Test
  void servesStoredGroupsAndIdsWhileFollowerIsFarAboveItsLimit() {
    var stored = new TransactionRequests(scenario.client, "stored", true);
    ProducerIdentity producer = initProducer(stored).getResult();
    Scenario.createValues("group", 2 * MAX_GROUP_COUNT)
        .forEach(groupId -> commitOffset(groupId).maybeThrow());
    restartFollowerWithSmallHeap();
    scenario.runForMillis(1000);

    assertThat(initProducer(new TransactionRequests(scenario.client, "new", true)).error())
        .isEqualTo(Errors.POLICY_VIOLATION);
    int leaderId = scenario.waitForLeader();
    Outcome<Long> write =
        scenario.callClient(
            callback ->
                stored.produceValue(leaderId, producer, scenario.partition, 0, "value", callback));
    assertThat(write.error()).isEqualTo(Errors.NONE);
    Outcome<ProducerIdentity> commit =
        scenario.callClient(
            callback -> stored.endTransaction(coordinatorId, producer, true, callback));
    assertThat(commit.error()).isEqualTo(Errors.NONE);
    assertThat(joinGroup("group-0")).isEqualTo(Errors.NONE);
    assertThat(joinGroup("new")).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
  }

  /** Each round adds one offset to each group. */
  @Test
  @ExpectedToFail(
      value = "only the coordinator's own limit bounds the growth of stored groups",
      withExceptions = AssertionError.class)
  void refusesGrowthOfStoredGroupsBeforeItExceedsHeapOfFollower() {
    List<String> groupIds = Scenario.createValues("group", 20);
    int partitionCount = SMALL_HEAP_BYTES / METADATA_BYTES / groupIds.size() + 1;
    List<TopicPartition> partitions = scenario.cluster.createTopic("wide", partitionCount, 1);
    groupIds.forEach(groupId -> commitOffset(groupId).maybeThrow());
    restartFollowerWithSmallHeap();
    Set<Errors> errors = EnumSet.noneOf(Errors.class);

    for (TopicPartition partition : partitions) {
      groupIds.forEach(groupId -> errors.add(commitOffset(groupId, partition)));
      scenario.runForMillis(100);
    }

    assertThat(errors).contains(Errors.COORDINATOR_LOAD_IN_PROGRESS);
  }

  private Outcome<ProducerIdentity> initProducer(TransactionRequests requests) {
    return scenario.callClient(
        callback -> requests.initProducer(coordinatorId, ProducerIdentity.NONE, 60_000, callback));
  }

  private Errors joinGroup(String groupId) {
    var request =
        new ConsumerGroupHeartbeatRequestData()
            .setGroupId(groupId)
            .setMemberId("member")
            .setRebalanceTimeoutMs(10_000)
            .setSubscribedTopicNames(List.of(scenario.partition.topic()))
            .setTopicPartitions(List.of());
    Outcome<ConsumerGroupHeartbeatResponseData> outcome =
        scenario.callClient(
            callback ->
                scenario.client.sendRequest(
                    coordinatorId, request, 1, ConsumerGroupHeartbeatResponseData.class, callback));
    return Errors.forCode(outcome.getResult().errorCode());
  }

  private Errors commitOffset(String groupId) {
    return commitOffset(groupId, scenario.partition);
  }

  private Errors commitOffset(String groupId, TopicPartition topicPartition) {
    var partition =
        new OffsetCommitRequestPartition()
            .setPartitionIndex(topicPartition.partition())
            .setCommittedMetadata("m".repeat(METADATA_BYTES));
    var request =
        new OffsetCommitRequestData()
            .setGroupId(groupId)
            .setTopics(
                List.of(
                    new OffsetCommitRequestTopic()
                        .setName(topicPartition.topic())
                        .setPartitions(List.of(partition))));
    OffsetCommitResponseData response =
        scenario
            .<OffsetCommitResponseData>callClient(
                callback ->
                    scenario.client.sendRequest(
                        coordinatorId, request, 9, OffsetCommitResponseData.class, callback))
            .getResult();
    return Errors.forCode(response.topics().getFirst().partitions().getFirst().errorCode());
  }
}
