package io.quorumlog.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A plan copies no more to a broker than its available bytes. */
class CopySpaceTest {
  private static final int BROKER_COUNT = 12;
  private static final int CELL_SIZE = 6;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void copiesOnlyWhatFitsForRandomLayouts(boolean isDrain) {
    long totalCopiedBytes = 0;
    for (int seed = 0; seed < 300; seed++) {
      var random = new Random(seed);
      ClusterModel model = createModel(random, isDrain);
      long[] availableBytes = random.longs(BROKER_COUNT, 0, 10_000).toArray();
      for (int brokerId = 0; brokerId < BROKER_COUNT; brokerId++) {
        model.setAvailableBytes(brokerId, availableBytes[brokerId]);
      }

      if (isDrain) {
        new MovePlanner(model).drainBrokers(List.of(0), 0.1);
      } else {
        new MovePlanner(model).rebalanceBrokers(0.1);
      }

      for (int brokerId = 0; brokerId < BROKER_COUNT; brokerId++) {
        long copiedBytes = sumCopiedBytes(model, brokerId);
        assertThat(copiedBytes)
            .as("seed %d, broker %d", seed, brokerId)
            .isLessThanOrEqualTo(availableBytes[brokerId]);
        totalCopiedBytes += copiedBytes;
      }
    }
    assertThat(totalCopiedBytes).isPositive();
  }

  @Test
  @ExpectedToFail("the replicas of a cordoned broker keep the others from being evened out")
  void fillsEmptyBrokerWhileCordonedBrokerKeepsItsReplicas() {
    int[][] replicas = new int[60][];
    Arrays.setAll(replicas, index -> new int[] {index % 4, (index + 1) % 4, (index + 2) % 4});
    List<BrokerLocation> brokers =
        IntStream.range(0, 5)
            .mapToObj(id -> new BrokerLocation(id, "", "host", 0, id != 0))
            .toList();
    var topic =
        new TopicModel(
            "orders", replicas, PartitionRates.createIdle(replicas.length), /* isPinned= */ false);
    var planner =
        new MovePlanner(new ClusterModel(PlacementConfig.DEFAULT, brokers, List.of(topic)));

    planner.rebalanceBrokers(0.1);

    assertThat(planner.describeImbalances(0.1)).isEmpty();
  }

  /** The first three brokers of each cell have all replicas. */
  private static ClusterModel createModel(Random random, boolean isDrain) {
    int brokersPerHost = 1 + random.nextInt(3);
    List<BrokerLocation> brokers =
        IntStream.range(0, BROKER_COUNT)
            .mapToObj(
                id ->
                    new BrokerLocation(
                        id,
                        "rack-" + id % 3,
                        "host-" + id / brokersPerHost,
                        id / CELL_SIZE,
                        !isDrain || id != 0))
            .toList();
    List<TopicModel> topics = new ArrayList<>();
    while (topics.size() < 8) {
      int firstId = random.nextInt(3) == 0 ? CELL_SIZE : 0;
      int[][] replicas = new int[1 + random.nextInt(20)][];
      Arrays.fill(replicas, new int[] {firstId, firstId + 1, firstId + 2});
      topics.add(
          new TopicModel(
              "topic-" + topics.size(),
              replicas,
              PartitionRates.createIdle(random.longs(replicas.length, 0, 1000).toArray()),
              /* isPinned= */ false));
    }
    return new ClusterModel(PlacementConfig.DEFAULT, brokers, topics);
  }

  private static long sumCopiedBytes(ClusterModel model, int brokerId) {
    long copiedBytes = 0;
    for (TopicModel topic : model.topics) {
      for (int index = 0; index < topic.getPartitionCount(); index++) {
        if (Arrays.stream(topic.replicas[index]).anyMatch(id -> id == brokerId)
            && Arrays.stream(topic.initialReplicas[index]).noneMatch(id -> id == brokerId)) {
          copiedBytes += topic.traffic.sizeBytes()[index];
        }
      }
    }
    return copiedBytes;
  }
}
