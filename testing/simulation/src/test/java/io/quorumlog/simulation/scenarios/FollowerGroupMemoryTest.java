package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.runtime.MemoryBudget;
import io.quorumlog.simulation.ClusterNode;
import java.util.List;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One follower of the only offsets partition has memory for about 45 groups. */
class FollowerGroupMemoryTest {
  private static final int MAX_GROUP_COUNT = 60;

  private final Scenario scenario =
      new Scenario(
          Scenario.createBuilder().brokerCount(3).setting("offsets.topic.num.partitions", 1));
  private final int coordinatorId = scenario.cluster.getCoordinatorId("group");

  @BeforeEach
  void restartFollowerWithSmallHeap() {
    ClusterNode follower = scenario.cluster.getBroker(coordinatorId % 3 + 1);
    follower.getMachine().crash();
    follower.getMachine().setMemoryBudget(new MemoryBudget(4 << 20, 128 << 20));
    scenario.startNode(follower);
    scenario.waitUntilConverged();
  }

  @Test
  @ExpectedToFail(
      value = "a broker checks only its own limit",
      withExceptions = AssertionError.class)
  void refusesNewGroupsWhileFollowerIsAtItsLimit() {
    int groupCount = 0;
    while (commitOffset("group-" + groupCount) == Errors.NONE) {
      assertThat(++groupCount).isLessThan(MAX_GROUP_COUNT);
      scenario.runForMillis(100);
    }

    assertThat(groupCount).isGreaterThan(MAX_GROUP_COUNT / 2);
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

  private Errors commitOffset(String groupId) {
    var partition = new OffsetCommitRequestPartition().setCommittedMetadata("m".repeat(4096));
    var request =
        new OffsetCommitRequestData()
            .setGroupId(groupId)
            .setTopics(
                List.of(
                    new OffsetCommitRequestTopic()
                        .setName(scenario.partition.topic())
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
