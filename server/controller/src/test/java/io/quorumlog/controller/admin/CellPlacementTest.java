package io.quorumlog.controller.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.PartitionId;
import io.quorumlog.controller.placement.Cells;
import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.ClusterImages;
import io.quorumlog.metadata.MetadataSnapshots;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.admin.AdminRequest;
import io.quorumlog.protocol.admin.AdminRequest.ConfigChange;
import io.quorumlog.protocol.admin.AdminRequest.CreateTopics;
import io.quorumlog.protocol.admin.AdminRequest.PartitionReassignment;
import io.quorumlog.protocol.admin.AdminRequest.TopicCreation;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CellPlacementTest {
  private final AdminFixture cluster = new AdminFixture(Map.of());

  @ParameterizedTest
  @CsvSource({"48, 8, 3", "48, 8, 8", "400, 64, 3", "400, 64, 8", "100, 100, 1", "18, 18, 3"})
  void formsCellsOfSimilarSizeAcrossRacksAndHosts(int brokerCount, int hostCount, int rackCount) {
    addBrokers(brokerCount, hostCount, rackCount);
    cluster.createInternalTopics();

    Collection<List<BrokerRegistration>> cells =
        cluster.image.getBrokers().stream()
            .collect(Collectors.groupingBy(broker -> getCell(broker.brokerId())))
            .values();
    assertThat(cells).hasSize(Math.round(brokerCount / 12f));
    for (List<BrokerRegistration> cell : cells) {
      assertThat(cell.size())
          .isBetween(brokerCount / cells.size(), Math.ceilDiv(brokerCount, cells.size()));
      assertThat(cell.stream().map(BrokerRegistration::rack).distinct()).hasSize(rackCount);
      assertThat(cell.stream().map(broker -> broker.internalEndpoint().host()).distinct())
          .hasSizeGreaterThanOrEqualTo(Math.min(hostCount, cell.size() - 1));
    }
    assertThat(listLeaders(cluster.image.getTopic(TopicImage.OFFSETS_TOPIC_NAME)))
        .hasSize(brokerCount);
  }

  @ParameterizedTest
  @CsvSource({"48, 8, 3, 4, 120", "400, 64, 8, 32, 125"})
  void givesEachApplicationOneCellAndEachTopicOneLeader(
      int brokerCount, int hostCount, int rackCount, int applicationCount, int topicCount) {
    addBrokers(brokerCount, hostCount, rackCount);
    cluster.createInternalTopics();
    for (int first = 0; first < topicCount; first += 100) {
      for (int application = 0; application < applicationCount; application++) {
        String prefix = "shop." + application + ".";
        createTopics(
            "",
            Map.of(),
            IntStream.range(first, Math.min(topicCount, first + 100))
                .mapToObj(index -> prefix + index)
                .toList());
      }
      cluster.failOverController();
    }

    Set<Integer> usedCells = new HashSet<>();
    for (int application = 0; application < applicationCount; application++) {
      assertThat(listCells("shop." + application + ".")).hasSize(1).allMatch(usedCells::add);
    }
    Map<Integer, Set<Integer>> successors = new HashMap<>();
    for (TopicImage topic : cluster.image.getTopics()) {
      if (topic.getName().startsWith("shop.")) {
        List<PartitionState> partitions = AdminFixture.listPartitions(topic);
        assertThat(listLeaders(topic)).hasSize(1);
        partitions.forEach(
            state ->
                Arrays.stream(state.replicas())
                    .skip(1)
                    .forEach(
                        successors.computeIfAbsent(state.leaderId(), _ -> new HashSet<>())::add));
        assertThat(partitions)
            .allMatch(
                state ->
                    Arrays.stream(state.replicas())
                            .mapToObj(id -> cluster.image.getBroker(id).internalEndpoint().host())
                            .distinct()
                            .count()
                        == 3);
      }
    }
    assertThat(successors.values()).allMatch(brokerIds -> brokerIds.size() >= 3);
  }

  @Test
  void givesEachLeaderOfALargeTopicAContiguousRange() {
    addBrokers(12, 12, 3);
    createTopics("", Map.of(), IntStream.range(0, 100).mapToObj(index -> "small" + index).toList());

    TopicImage topic = cluster.createTopic("large", 180, 3);

    assertThat(listLeaders(topic)).hasSize(3);
    assertThat(IntStream.range(0, 180))
        .allMatch(index -> topic.getLeaderId(index) == topic.getLeaderId(index / 60 * 60));
  }

  @Test
  void formsDisjointCopysetsForTwoPeers() {
    var triples = new AdminFixture(Map.of("replica.placement.peer.count", "2"));
    IntStream.range(0, 48)
        .forEach(brokerId -> triples.addBroker("rack" + brokerId / 6 % 4, "host" + brokerId / 6));

    assertThat(
            AdminFixture.listPartitions(triples.createTopic("all", 4800, 3)).stream()
                .map(state -> Arrays.stream(state.replicas()).sorted().boxed().toList())
                .distinct())
        .hasSize(16);
  }

  @Test
  void givesAdjacentOffsetsPartitionsDifferentCoordinators() {
    addBrokers(3, 3, 3);
    cluster.createInternalTopics();

    TopicImage topic = cluster.image.getTopic(TopicImage.OFFSETS_TOPIC_NAME);
    assertThat(IntStream.range(1, topic.getPartitionCount()))
        .allMatch(index -> topic.getLeaderId(index) != topic.getLeaderId(index - 1));
  }

  @Test
  void followsThePrincipalAndTheGroupAndSpreadsUnrelatedTopics() {
    addBrokers(48, 48, 3);
    for (int index = 0; index < 8; index++) {
      createTopics("User:billing", Map.of(), List.of("b" + index));
      createTopics("User:" + index, Map.of("placement.group", "search"), List.of("s" + index));
      createTopics("", Map.of(), List.of("u" + index));
    }

    assertThat(listCells("b")).hasSize(1);
    assertThat(listCells("s")).hasSize(1).doesNotContainAnyElementsOf(listCells("b"));
    assertThat(listCells("u")).hasSizeGreaterThan(1);
  }

  @Test
  void continuesInAnotherCellOnceTheFirstIsFull() {
    addBrokers(48, 48, 3);
    for (int index = 0; index < 200; index++) {
      createTopics("", Map.of(), List.of("events-" + index));
    }

    assertThat(listCells("events-")).hasSize(2);
  }

  @Test
  void spreadsTheOnlyTopicOfASmallClusterOverAllBrokersAndStoresNoCell() {
    addBrokers(12, 12, 3);
    cluster.createInternalTopics();

    assertThat(listLeaders(cluster.createTopic("first", 24, 3))).hasSize(12);
    assertThat(cluster.image.getBrokerConfigs().overridesByBrokerId()).isEmpty();
  }

  @Test
  void keepsTheCellsOfExistingBrokersWhileOthersJoinOneByOne() {
    addBrokers(24, 24, 3);
    cluster.createInternalTopics();
    List<Integer> cells = IntStream.range(0, 24).map(this::getCell).boxed().toList();
    for (int brokerId = 24; brokerId < 48; brokerId++) {
      cluster.addBroker("rack" + brokerId / 8 % 3, "host" + brokerId);
      cluster.applyRecords(
          Cells.planRecords(cluster.image, Cells.listLocations(cluster.image, 12)));
      assertThat(Cells.planRecords(cluster.image, Cells.listLocations(cluster.image, 12)))
          .isEmpty();
    }

    assertThat(IntStream.range(0, 24).map(this::getCell)).isEqualTo(cells);
    assertThat(
            IntStream.range(0, 48)
                .boxed()
                .collect(Collectors.groupingBy(this::getCell, Collectors.counting()))
                .values())
        .containsExactly(12L, 12L, 12L, 12L);
  }

  @Test
  void leavesTheCellForARackThatItLacks() {
    for (int brokerId = 0; brokerId < 48; brokerId++) {
      cluster.addBroker(brokerId < 2 ? "small" : "rack" + brokerId % 2, "host" + brokerId);
    }
    for (int index = 0; index < 8; index++) {
      assertThat(AdminFixture.listPartitions(cluster.createTopic("t" + index, 24, 3)))
          .allMatch(
              state ->
                  Arrays.stream(state.replicas())
                          .mapToObj(id -> cluster.image.getBroker(id).rack())
                          .distinct()
                          .count()
                      == 3);
    }
  }

  @Test
  void pinsATopicWhoseReplicasAnOperatorChoseAndKeepsThatInSnapshots() {
    addBrokers(4, 4, 1);
    cluster.sendRequest(
        new CreateTopics(
            List.of(cluster.describeTopic("explicit", -1, -1, new int[] {0, 1})), false, ""));
    reassignFirstPartition(cluster.createTopic("reassigned", 1, 2), /* pinsTopic= */ true);
    reassignFirstPartition(cluster.createTopic("rebalanced", 1, 2), /* pinsTopic= */ false);

    ClusterImage restored =
        MetadataSnapshots.decode(
            1, MetadataSnapshots.encode(cluster.image), ClusterImages.createEmpty());
    assertThat(restored.getTopics().stream().filter(TopicImage::isPinned).map(TopicImage::getName))
        .containsExactlyInAnyOrder("explicit", "reassigned");
  }

  @Test
  void pinsATopicThatIsReassignedToItsCurrentReplicas() {
    addBrokers(4, 4, 1);
    TopicImage topic = cluster.createTopic("orders", 1, 2);
    reassignFirstPartition(topic, /* pinsTopic= */ false);
    reassignFirstPartition(topic, /* pinsTopic= */ true);
    assertThat(
            cluster.image.getTopics().stream()
                .filter(TopicImage::isPinned)
                .map(TopicImage::getName))
        .containsExactly("orders");
  }

  private void reassignFirstPartition(TopicImage topic, boolean pinsTopic) {
    var reassignment =
        new PartitionReassignment(
            new PartitionId(topic.getId(), 0), new int[] {1, 2, 3}, /* isCancellation= */ false);
    assertThat(
            cluster.sendForErrors(
                new AdminRequest.ReassignPartitions(List.of(reassignment), pinsTopic)))
        .containsExactly(Errors.NONE);
  }

  /** Consecutive brokers share a host, and the racks take the hosts in turn. */
  private void addBrokers(int brokerCount, int hostCount, int rackCount) {
    for (int brokerId = 0; brokerId < brokerCount; brokerId++) {
      int hostIndex = brokerId * hostCount / brokerCount;
      cluster.addBroker("rack" + hostIndex % rackCount, "host" + hostIndex);
    }
  }

  private void createTopics(String principal, Map<String, String> config, List<String> names) {
    List<ConfigChange> changes =
        config.entrySet().stream()
            .map(entry -> new ConfigChange(entry.getKey(), 0, entry.getValue()))
            .toList();
    List<TopicCreation> topics =
        names.stream()
            .map(name -> new TopicCreation(name.hashCode(), name, 50, 3, List.of(), changes))
            .toList();
    assertThat(cluster.sendForErrors(new CreateTopics(topics, false, principal)))
        .containsOnly(Errors.NONE);
  }

  private int getCell(int brokerId) {
    return cluster.image.getBrokerConfigs().getValue(brokerId, BrokerConfigs.CELL);
  }

  /** Returns the cells of all replicas of the topics whose names start with {@code prefix}. */
  private Set<Integer> listCells(String prefix) {
    return cluster.image.getTopics().stream()
        .filter(topic -> topic.getName().startsWith(prefix))
        .flatMap(topic -> AdminFixture.listPartitions(topic).stream())
        .flatMap(state -> Arrays.stream(state.replicas()).mapToObj(this::getCell))
        .collect(Collectors.toSet());
  }

  private static Set<Integer> listLeaders(TopicImage topic) {
    return AdminFixture.listPartitions(topic).stream()
        .map(PartitionState::leaderId)
        .collect(Collectors.toSet());
  }
}
