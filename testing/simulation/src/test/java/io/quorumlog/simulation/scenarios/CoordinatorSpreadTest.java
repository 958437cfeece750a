package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.TopicImage;
import io.quorumlog.simulation.client.OffsetRequests;
import io.quorumlog.simulation.client.SimulatedClient;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The offsets topic is created on three brokers, and six more start afterwards. */
class CoordinatorSpreadTest {
  private static final int GROUP_COUNT = 12;

  private final Scenario scenario =
      new Scenario(
          Scenario.createBuilder()
              .voterCount(3)
              .brokerCount(9)
              .rackCount(3)
              .initialBrokerCount(3)
              .setting("load.report.interval.ms", 2000)
              .setting("offsets.topic.num.partitions", 18));

  @Test
  void spreadsGroupsOverAllBrokersOnce() {
    for (int index = 0; index < GROUP_COUNT; index++) {
      String groupId = "group-" + index;
      OffsetRequests requests = findCoordinator(groupId);
      assertThat(
              scenario
                  .<Long>callClient(
                      callback -> requests.commitOffset(groupId, scenario.partition, 7, callback))
                  .isSuccess())
          .isTrue();
    }
    assertThat(countOffsetsReplicas(1)).isEqualTo(18);

    scenario.cluster.waitUntil(
        "each broker holds about its share",
        () ->
            IntStream.rangeClosed(1, 9)
                .map(this::countOffsetsReplicas)
                .allMatch(count -> count >= 4 && count <= 8));

    scenario.runForMillis(10_000);
    long completedCount = scenario.getEventCount("controller.reassignment_completed");
    scenario.runForMillis(20_000);
    assertThat(scenario.getEventCount("controller.reassignment_completed"))
        .isEqualTo(completedCount);
    assertThat(scenario.getState().replicas()).containsExactly(1, 2, 3);
    for (int index = 0; index < GROUP_COUNT; index++) {
      String groupId = "group-" + index;
      OffsetRequests requests = findCoordinator(groupId);
      assertThat(
              scenario
                  .<Long>callClient(
                      callback ->
                          requests.readCommittedOffset(groupId, scenario.partition, callback))
                  .getResult())
          .isEqualTo(7);
    }
  }

  private OffsetRequests findCoordinator(String groupId) {
    return new OffsetRequests(
        scenario.client,
        scenario
            .<SimulatedClient.Leader>callClient(
                callback ->
                    new OffsetRequests(scenario.client, 1).findCoordinator(groupId, callback))
            .getResult()
            .brokerId());
  }

  private int countOffsetsReplicas(int brokerId) {
    TopicImage topic = scenario.cluster.getImage().getTopic(TopicImage.OFFSETS_TOPIC_NAME);
    return (int)
        IntStream.range(0, topic.getPartitionCount())
            .filter(index -> topic.hasReplica(index, brokerId))
            .count();
  }
}
