package io.quorumlog.controller.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaPlacementTest {
  /**
   * Statistics over all brokers. A successor is a follower in a partition that the broker leads.
   */
  private record Distribution(
      IntSummaryStatistics replicas,
      IntSummaryStatistics leaders,
      IntSummaryStatistics peers,
      IntSummaryStatistics successors) {}

  @ParameterizedTest
  @CsvSource({
    // brokers, racks, hosts, topics, partitions per topic
    "12, 3, 12, 120, 50",
    "13, 1, 13, 6500, 1",
    "396, 3, 66, 3960, 50",
    "50, 4, 10, 500, 50",
    "400, 3, 1, 4000, 50",
    "400, 10, 50, 1, 200000",
    "1000, 5, 1000, 400, 500"
  })
  void balancesLoadOverFewPeers(
      int brokerCount, int rackCount, int hostCount, int topicCount, int partitionCount) {
    AdminFixture cluster = createCluster(brokerCount, rackCount, hostCount);
    for (int index = 0; index < topicCount; index++) {
      cluster.createTopic("topic" + index, partitionCount, 3);
    }

    Distribution distribution = measureDistribution(cluster.image);
    assertThat(distribution.leaders.getMax() - distribution.leaders.getMin())
        .as("one range, or two where topics fill most of a cell")
        .isLessThanOrEqualTo(topicCount == 1 ? 1 : Math.min(128, partitionCount));
    assertThat((double) distribution.replicas.getMax())
        .as("in a cell of 13 brokers, some must be in three copysets instead of two")
        .isLessThan((brokerCount % 12 == 0 ? 1.05 : 1.4) * distribution.replicas.getAverage());
    assertThat(distribution.peers.getMax()).isLessThanOrEqualTo(6);
    assertThat(distribution.successors.getMin()).isGreaterThanOrEqualTo(4);
    for (TopicImage topic : cluster.image.getTopics()) {
      for (PartitionState partition : AdminFixture.listPartitions(topic)) {
        assertThat(countDistinct(cluster.image, partition, BrokerRegistration::rack))
            .isEqualTo(Math.min(3, rackCount));
        assertThat(
                countDistinct(cluster.image, partition, broker -> broker.internalEndpoint().host()))
            .isEqualTo(Math.min(3, hostCount));
      }
    }
  }

  @Property(tries = 200, shrinking = ShrinkingMode.OFF)
  void usesAsManyRacksAsPossibleAndAnActivePreferredLeader(@ForAll long seed) {
    var random = new Random(seed);
    var cluster = new AdminFixture(Map.of());
    int rackLimit = random.nextInt(1, 7);
    for (int round = 0; round < 3; round++) {
      for (int count = random.nextInt(1, 12); count > 0; count--) {
        cluster.addBroker(
            "rack" + random.nextInt(1 + random.nextInt(rackLimit)), "host" + random.nextInt(8));
      }
      int brokerCount = cluster.image.getBrokers().size();
      random
          .ints(0, brokerCount)
          .limit(random.nextInt(3))
          .filter(brokerId -> brokerId > 0)
          .forEach(cluster::fenceBroker);
      if (random.nextBoolean()) {
        cluster.failOverController();
      }
      int replicationFactor = random.nextInt(1, Math.min(brokerCount, 5) + 1);
      long rackCount =
          cluster.image.getBrokers().stream().map(BrokerRegistration::rack).distinct().count();

      for (PartitionState partition :
          AdminFixture.listPartitions(
              cluster.createTopic("topic" + round, 40, replicationFactor))) {
        assertThat(partition.replicas())
            .hasSize(replicationFactor)
            .doesNotHaveDuplicates()
            .startsWith(partition.leaderId());
        assertThat(countDistinct(cluster.image, partition, BrokerRegistration::rack))
            .isEqualTo(Math.min(replicationFactor, rackCount));
      }
    }
  }

  @Test
  void usesFencedBrokerOnlyWhenNoActiveOneFits() {
    var cluster = new AdminFixture(Map.of()).addBrokers("", "", "", "");
    cluster.createTopic("before", 20, 3);
    cluster.fenceBroker(3);

    assertThat(AdminFixture.listPartitions(cluster.createTopic("three", 20, 3)))
        .noneMatch(partition -> partition.getReplicaBit(3) != 0);
    assertThat(AdminFixture.listPartitions(cluster.createTopic("four", 20, 4)))
        .allMatch(partition -> partition.getReplicaBit(3) != 0 && !partition.isInSync(3));
  }

  @Test
  void keepsPeersFewAcrossFailoversAndAddedBrokers() {
    AdminFixture cluster = createCluster(90, 3, 90);
    for (int round = 0; round < 30; round++) {
      cluster.createTopic("topic" + round, 1_000, 3);
      cluster.addBrokers("rack" + round % 3).failOverController();
    }

    Distribution distribution = measureDistribution(cluster.image);
    assertThat(distribution.peers.getMax()).isLessThanOrEqualTo(16);
  }

  private static AdminFixture createCluster(int brokerCount, int rackCount, int hostCount) {
    var cluster = new AdminFixture(Map.of("max.partitions.per.request", "200000"));
    for (int brokerId = 0; brokerId < brokerCount; brokerId++) {
      cluster.addBroker("rack" + brokerId % rackCount, "host" + brokerId % hostCount);
    }
    return cluster;
  }

  private static long countDistinct(
      ClusterImage image,
      PartitionState partition,
      Function<BrokerRegistration, String> attribute) {
    return Arrays.stream(partition.replicas())
        .mapToObj(image::getBroker)
        .map(attribute)
        .distinct()
        .count();
  }

  private static Distribution measureDistribution(ClusterImage image) {
    var distribution =
        new Distribution(
            new IntSummaryStatistics(),
            new IntSummaryStatistics(),
            new IntSummaryStatistics(),
            new IntSummaryStatistics());
    for (BrokerRegistration broker : image.getBrokers()) {
      List<PartitionState> partitions =
          image.listPartitionsOfBroker(broker.brokerId()).stream()
              .map(image::getPartition)
              .toList();
      List<PartitionState> ledPartitions =
          partitions.stream()
              .filter(partition -> partition.leaderId() == broker.brokerId())
              .toList();
      distribution.replicas.accept(partitions.size());
      distribution.leaders.accept(ledPartitions.size());
      distribution.peers.accept(countBrokers(partitions) - 1);
      distribution.successors.accept(countBrokers(ledPartitions) - 1);
    }
    return distribution;
  }

  private static int countBrokers(List<PartitionState> partitions) {
    return (int)
        partitions.stream()
            .flatMapToInt(partition -> Arrays.stream(partition.replicas()))
            .distinct()
            .count();
  }
}
