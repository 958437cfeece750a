package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.check.Observation.StoredRecord;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.SimulatedClient;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableReplicaAssignment;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A leader that neither a controller quorum nor all its possible successors confirm. */
class UnconfirmedLeaderTest {
  private final Scenario scenario = new Scenario();

  @Test
  void keepsNoClientWhenCutOffTogetherWithOneFollower() {
    scenario.produceValues("deleted", "kept");
    assertThat(findLeader(scenario.client, 2, scenario.partition).isSuccess()).isTrue();
    cutOffBrokers(1, 2);
    scenario.runForMillis(2_000);

    assertThat(fetchRecords(2).error()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(findLeader(scenario.client, 1, scenario.partition).isSuccess()).isFalse();
    assertThat(findLeader(scenario.client, 2, scenario.partition).isSuccess()).isFalse();
    moveAndDeleteFirstRecord(3, 4, 5);
    assertKeepsNoClient(scenario.client);
  }

  /** Each cut raises the stall timeout of the peers beyond it. */
  @Test
  void refusesEmptyFetchWithinTwoSecondsOfEachRepeatedCut() {
    scenario.getControllerMachines().forEach(SimulatedMachine::crash);
    for (int cutIndex = 0; cutIndex < 5; cutIndex++) {
      scenario.produceValues("before-cut-" + cutIndex);
      cutOffBrokers(1);
      scenario.runForMillis(2_000);

      assertThat(fetchRecords(cutIndex + 1).error())
          .as("cut %d", cutIndex)
          .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
      scenario.network.heal();
      scenario.runForMillis(1_500);
    }
  }

  /** KafkaJS fails a whole Metadata or Fetch response, and librdkafka stops reading its backlog. */
  @ParameterizedTest
  @ValueSource(strings = {"", "librdkafka"})
  void namesLeaderToConnectedClientWithoutControllersAndOneFollower(String softwareName) {
    SimulatedClient client = createClient(softwareName);
    assertThat(findLeader(client, 2, scenario.partition).isSuccess()).isTrue();
    scenario.getControllerMachines().forEach(SimulatedMachine::crash);
    scenario.getMachine(3).crash();
    scenario.runForMillis(3_000);

    assertKeepsClient(client);
    assertThat(scenario.getEventCount("protocol.closed_by_handler")).isZero();
  }

  /** kafka-go fails its sends for as long as it has a response without their leader. */
  @Test
  void isolatedFollowerDoesNotWithholdLeaderBeyondTheCut() {
    SimulatedClient client = createClient("");
    assertThat(findLeader(client, 2, scenario.partition).isSuccess()).isTrue();
    cutOffBrokers(2);
    scenario.runForMillis(4_000);

    assertThat(findLeader(client, 2, scenario.partition).error())
        .isEqualTo(Errors.NETWORK_EXCEPTION);
  }

  @Test
  void brokerCutOffWithOnePeerNamesLeaderBeyondTheCutAndDisconnects() {
    TopicPartition healthy = scenario.cluster.createPartition("healthy", List.of(3, 4, 5));
    scenario.cluster.createPartition("other", List.of(1, 4, 5));
    scenario.runForMillis(1_000);
    assertThat(findLeader(scenario.client, 1, healthy).isSuccess()).isTrue();
    cutOffBrokers(1, 2);
    scenario.runForMillis(4_000);

    Outcome<SimulatedClient.Leader> outcome = findLeader(scenario.client, 1, healthy);
    assertThat(outcome.error()).isEqualTo(Errors.NONE);
    assertThat(outcome.getResult().brokerId()).isEqualTo(3);
    assertThat(scenario.getEventCount("protocol.closed_by_handler")).isOne();
  }

  @Test
  @ExpectedToFail("a successor may have more records of the last epoch with a committed record")
  void reportsEpochEndInOutageAfterLeaderChangeWithoutWrite() {
    scenario.produceValues("first");
    int firstEpoch = scenario.getState().leaderEpoch();
    scenario.crashAndFence(1);
    int leaderId = scenario.waitForLeader();
    scenario.runForMillis(500);
    scenario.getControllerMachines().forEach(SimulatedMachine::crash);
    scenario.getMachine(2 + 3 - leaderId).crash();
    scenario.runForMillis(3_000);

    assertThat(readEpochEnd(leaderId, firstEpoch).errorCode()).isEqualTo(Errors.NONE.code());
  }

  @Test
  void keepsClientsOnceFailedFollowerHasReportedTheOutage() {
    scenario.getControllerMachines().forEach(SimulatedMachine::losePower);
    scenario.runForMillis(3_000);
    scenario.getMachine(3).losePower();
    scenario.runForMillis(3_000);

    assertKeepsClient(scenario.client);
    assertKeepsClient(createClient("apache-kafka-java"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "librdkafka", "apache-kafka-java"})
  void keepsNoClientIfCutBeganDuringOutageAndSuccessorCanCommit(String softwareName) {
    new RecoveryScenario(scenario).configureTopic("min.insync.replicas", "1");
    scenario.produceValues("first", "second");
    cutOffBrokersDuringOutage(1, 2);
    scenario.runForMillis(2_000);

    assertKeepsNoClient(createClient(softwareName));
  }

  @Test
  void keepsNoClientIfCutFromMostPeersBeganDuringOutage() {
    scenario.cluster.createPartition("other", List.of(1, 4, 5));
    scenario.produceValues("first", "second");
    cutOffBrokersDuringOutage(1, 2);
    scenario.runForMillis(2_000);

    assertKeepsNoClient(createClient("apache-kafka-java"));
    assertKeepsNoClient(scenario.client);
  }

  /** Broker 1 sees one silent follower, and cannot tell that the partition has new replicas. */
  @ParameterizedTest
  @ValueSource(strings = {"", "apache-kafka-java"})
  void keepsNoClientAfterOneMinuteWithoutQuorum(String softwareName) {
    scenario.produceValues("deleted", "kept");
    cutOffBrokersDuringOutage(1, 2);
    scenario.waitForLeaderOtherThan(1);
    moveAndDeleteFirstRecord(3, 4, 5);
    scenario.runForMillis(60_000);

    assertKeepsNoClient(createClient(softwareName));
  }

  @Test
  @ExpectedToFail("the leader cannot tell a long outage from a cut behind which it is replaced")
  void keepsClientsThroughLongOutageWithFailedFollower() {
    scenario.getControllerMachines().forEach(SimulatedMachine::crash);
    scenario.getMachine(3).crash();
    scenario.runForMillis(65_000);

    assertThat(findLeader(scenario.client, 1, scenario.partition).error()).isEqualTo(Errors.NONE);
  }

  /** A Java consumer validates its committed offset before it fetches. */
  @Test
  void reportsOnlyEpochEndsThatNoSuccessorCanContradict() {
    scenario.produceValues("first");
    int firstEpoch = scenario.getState().leaderEpoch();
    scenario.crashAndFence(1);
    scenario.produceValues("second");
    int secondEpoch = scenario.getState().leaderEpoch();
    scenario.startBrokers(1);
    scenario.waitForIsr(1, 2, 3);
    int previousLeaderId = scenario.getState().leaderId();
    scenario.crashAndFence(previousLeaderId);
    int leaderId = scenario.waitForLeader();
    int leaderEpoch = scenario.getState().leaderEpoch();
    scenario.runForMillis(500);
    scenario.getControllerMachines().forEach(SimulatedMachine::crash);
    scenario.getMachine(1 + 2 + 3 - previousLeaderId - leaderId).crash();
    scenario.runForMillis(3_000);

    assertThat(readEpochEnd(leaderId, firstEpoch).endOffset()).isOne();
    assertThat(readEpochEnd(leaderId, leaderEpoch).endOffset()).isEqualTo(2);
    for (int epoch : List.of(secondEpoch, leaderEpoch + 1)) {
      assertThat(readEpochEnd(leaderId, epoch).errorCode())
          .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    }
  }

  @Test
  void keepsNoClientIfReplicasBeyondCutCanCommit() {
    new RecoveryScenario(scenario).configureTopic("min.insync.replicas", "1");
    scenario.produceValues("first", "second");
    assertThat(findLeader(scenario.client, 2, scenario.partition).isSuccess()).isTrue();
    cutOffBrokers(1, 2, 4, 5);
    scenario.runForMillis(2_000);

    assertThat(findLeader(scenario.client, 2, scenario.partition).isSuccess()).isFalse();
    assertKeepsNoClient(scenario.client);
  }

  /** KafkaJS asks another broker only if this one refuses its connection. */
  @Test
  @ExpectedToFail("an isolated broker keeps its client ports open")
  void acceptsNoConnectionWhileIsolated() {
    scenario.cluster.isolateNode(scenario.cluster.getBroker(1));
    scenario.waitForLeaderOtherThan(1);
    scenario.runForMillis(10_000);
    SimulatedClient newClient = scenario.cluster.createClient(Duration.ofSeconds(3));

    assertThat(findLeader(newClient, 1, scenario.partition).error())
        .isEqualTo(Errors.NETWORK_EXCEPTION);
  }

  /** A Metadata response lists the other brokers, even if it names no leader. */
  @Test
  void answersBootstrappingClientsWhileIsolated() {
    scenario.cluster.isolateNode(scenario.cluster.getBroker(1));
    scenario.waitForLeaderOtherThan(1);
    scenario.runForMillis(4_000);

    for (String softwareName : List.of("", "", "apache-kafka-java", "librdkafka")) {
      assertThat(findLeader(createClient(softwareName), 1, scenario.partition).error())
          .isEqualTo(Errors.LEADER_NOT_AVAILABLE);
    }
  }

  @Test
  void doesNotResumeWhenOnlyItsLinksToBrokersReturn() {
    scenario.produceValues("deleted", "kept");
    scenario.cluster.isolateNode(scenario.cluster.getBroker(1));
    scenario.waitForLeaderOtherThan(1);
    moveAndDeleteFirstRecord(4, 5);

    scenario.network.heal();
    scenario.network.partition(List.of(scenario.getMachine(1)), scenario.getControllerMachines());

    for (int second = 0; second < 5; second++) {
      scenario.runForMillis(1_000);
      assertKeepsNoClient(scenario.client);
    }
  }

  @Test
  void servesCommittedRecordsAndHealthyPartitionsWithoutControllersAndOneFollower() {
    TopicPartition healthy = scenario.cluster.createPartition("healthy", List.of(1, 2));
    scenario.produceValues("first", "second");
    scenario.getControllerMachines().forEach(SimulatedMachine::crash);
    scenario.getMachine(3).pause();
    scenario.runForMillis(3_000);

    SimulatedClient newClient = scenario.cluster.createClient(Duration.ofSeconds(3));
    assertThat(findLeader(newClient, 2, scenario.partition).getResult().brokerId()).isEqualTo(1);
    assertThat(fetchRecords(0).getResult()).hasSize(2);
    assertThat(fetchRecords(createClient("apache-kafka-java"), 2).error())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(findLeader(scenario.client, 1, healthy).getResult().brokerId()).isEqualTo(1);
    assertThat(readStartOffset(healthy).getResult()).isZero();

    scenario.getMachine(3).resume();
    scenario.runForMillis(1_000);
    scenario.produceValues("third");
  }

  @Test
  void keepsConnectionThatUsesHealthyPartitionOfAffectedTopic() {
    var topic =
        new CreatableTopic().setName("mixed").setNumPartitions(-1).setReplicationFactor((short) -1);
    topic
        .assignments()
        .add(new CreatableReplicaAssignment().setPartitionIndex(0).setBrokerIds(List.of(1, 2)));
    topic
        .assignments()
        .add(new CreatableReplicaAssignment().setPartitionIndex(1).setBrokerIds(List.of(1, 3)));
    List<TopicPartition> partitions = scenario.cluster.createTopic(topic);
    scenario.runForMillis(1_000);
    scenario.getControllerMachines().forEach(SimulatedMachine::crash);
    scenario.getMachine(3).pause();
    scenario.runForMillis(3_000);
    SimulatedClient client = createClient("apache-kafka-java");

    for (int round = 0; round < 5; round++) {
      assertThat(findLeader(client, 1, partitions.getLast()).error())
          .isEqualTo(Errors.LEADER_NOT_AVAILABLE);
      assertThat(scenario.getEventCount("protocol.closed_by_handler")).isZero();
      scenario.<List<StoredRecord>>callClient(
          callback -> client.fetchRecords(1, partitions.getFirst(), -1, 0, 1 << 20, callback));
      scenario.runForMillis(500);
    }

    // A client that only waits for the other partition must ask elsewhere.
    scenario.runForMillis(1_000);
    findLeader(client, 1, partitions.getLast());
    assertThat(scenario.getEventCount("protocol.closed_by_handler")).isOne();
  }

  @Test
  void servesCommittedRecordsFromDisk() {
    scenario.produceValues("first");
    // Several times log.cache.bytes, which evicts the first record.
    for (int index = 0; index < 50; index++) {
      scenario.produceValues(index + "x".repeat(8_000));
    }
    scenario.getControllerMachines().forEach(SimulatedMachine::crash);
    scenario.getMachine(3).pause();
    scenario.runForMillis(3_000);
    assertThat(readStartOffset(scenario.partition).error())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);

    assertThat(fetchRecords(0).getResult()).isNotEmpty();
  }

  @Test
  void staysConfirmedWithoutControllersWhileAFormerIsrMemberIsDown() {
    scenario.produceValues("first");
    scenario.crashAndFence(3);
    scenario.produceValues("second");
    scenario.getControllerMachines().forEach(SimulatedMachine::crash);
    scenario.runForMillis(5_000);

    scenario.produceValues("third");
    assertThat(readStartOffset(scenario.partition).getResult()).isZero();
    assertThat(findLeader(scenario.client, 1, scenario.partition).isSuccess()).isTrue();
  }

  @Test
  @ExpectedToFail("a successor behind a cut may have raised the start offset")
  void reportsStartOffsetWithoutControllersAndOneFollower() {
    scenario.produceValues("first");
    scenario.getControllerMachines().forEach(SimulatedMachine::crash);
    scenario.getMachine(3).crash();
    scenario.runForMillis(3_000);

    assertThat(readStartOffset(scenario.partition).error()).isEqualTo(Errors.NONE);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 4_000})
  void servesWritesAfterLosingFollowerThatCaughtUpDuringControllerOutage(long returnDelayMillis) {
    removeBroker3FromIsr();
    scenario.getControllerMachines().forEach(SimulatedMachine::losePower);
    scenario.runForMillis(returnDelayMillis);
    scenario.network.heal();

    assertServesWritesAfterLosingBroker3();
  }

  @Test
  @ExpectedToFail("the unanswered proposal may have added the follower to the ISR")
  void servesWritesAfterLosingFollowerWhoseProposalWasInFlight() {
    removeBroker3FromIsr();
    long proposalCount = scenario.getEventCount("replication.expansion_proposed");
    scenario.network.heal();
    scenario.cluster.waitUntil(
        "broker 3 is proposed",
        () -> scenario.getEventCount("replication.expansion_proposed") > proposalCount);
    scenario.getControllerMachines().forEach(SimulatedMachine::losePower);

    assertServesWritesAfterLosingBroker3();
  }

  private void removeBroker3FromIsr() {
    scenario.cutLink(1, 3);
    scenario.produceValues("first");
    scenario.waitForIsr(1, 2);
    scenario.runForMillis(200);
  }

  private void assertServesWritesAfterLosingBroker3() {
    scenario.runForMillis(4_000);
    assertThat(scenario.getLog(3).getEndOffset()).isOne();
    scenario.getMachine(3).crash();
    scenario.runForMillis(3_000);
    assertThat(scenario.startProduce(1, "second").waitForResult().error()).isEqualTo(Errors.NONE);
  }

  private SimulatedClient createClient(String softwareName) {
    SimulatedClient client = scenario.cluster.createClient(Duration.ofSeconds(3));
    if (!softwareName.isEmpty()) {
      client.announceSoftware(softwareName, "1");
    }
    return client;
  }

  private void cutOffBrokers(int... brokerIds) {
    List<SimulatedMachine> machines =
        Arrays.stream(brokerIds).mapToObj(scenario::getMachine).toList();
    scenario.network.partition(
        machines,
        scenario.cluster.getNodes().stream()
            .map(ClusterNode::getMachine)
            .filter(machine -> !machines.contains(machine))
            .toList());
  }

  /** The brokers beyond the cut have reported the outage, which then ends on their side. */
  private void cutOffBrokersDuringOutage(int... brokerIds) {
    scenario.getControllerMachines().forEach(SimulatedMachine::pause);
    scenario.runForMillis(3_000);
    cutOffBrokers(brokerIds);
    scenario.getControllerMachines().forEach(SimulatedMachine::resume);
  }

  /** Requires an empty partition. */
  private void assertKeepsClient(SimulatedClient client) {
    for (int brokerId : List.of(1, 2, 1, 2)) {
      assertThat(findLeader(client, brokerId, scenario.partition).getResult().brokerId()).isOne();
    }
    assertThat(fetchRecords(client, 0).getResult()).isEmpty();
    assertThat(scenario.startProduce(1, "refused").waitForResult().error())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
  }

  private void assertKeepsNoClient(SimulatedClient client) {
    assertThat(readStartOffset(scenario.partition).error())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(fetchRecords(client, 2).error()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(scenario.startProduce(1, "refused").waitForResult().error())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(findLeader(client, 1, scenario.partition).isSuccess()).isFalse();
    scenario.runForMillis(10);
    // The broker has closed that connection, so this is the first request of another.
    assertThat(findLeader(client, 1, scenario.partition).isSuccess()).isFalse();
    scenario.runForMillis(10);
  }

  private void moveAndDeleteFirstRecord(Integer... replicaIds) {
    Outcome<AlterPartitionReassignmentsResponseData> move =
        scenario.callClient(
            callback ->
                new AdminRequests(scenario.client, 4)
                    .reassignPartition(scenario.partition, List.of(replicaIds), callback));
    assertThat(move.error()).isEqualTo(Errors.NONE);
    scenario.cluster.waitUntil(
        "the move is complete",
        () ->
            Arrays.stream(scenario.getState().replicas())
                .boxed()
                .toList()
                .equals(List.of(replicaIds)));
    scenario.produceValues("after");
    int leaderId = scenario.waitForLeader();
    Outcome<DeleteRecordsResponseData> deletion =
        scenario.callClient(
            callback -> scenario.client.deleteRecords(leaderId, scenario.partition, 1, callback));
    assertThat(deletion.error()).isEqualTo(Errors.NONE);
  }

  private Outcome<SimulatedClient.Leader> findLeader(
      SimulatedClient client, int brokerId, TopicPartition partition) {
    return scenario.callClient(callback -> client.findLeader(brokerId, partition, callback));
  }

  private Outcome<List<StoredRecord>> fetchRecords(long fetchOffset) {
    return fetchRecords(scenario.client, fetchOffset);
  }

  private Outcome<List<StoredRecord>> fetchRecords(SimulatedClient client, long fetchOffset) {
    return scenario.callClient(
        callback -> client.fetchRecords(1, scenario.partition, -1, fetchOffset, 1 << 20, callback));
  }

  private EpochEndOffset readEpochEnd(int brokerId, int leaderEpoch) {
    var request = new OffsetForLeaderEpochRequestData();
    request
        .topics()
        .add(
            new OffsetForLeaderTopic()
                .setTopic(scenario.partition.topic())
                .setPartitions(
                    List.of(new OffsetForLeaderPartition().setLeaderEpoch(leaderEpoch))));
    Outcome<OffsetForLeaderEpochResponseData> outcome =
        scenario.callClient(
            callback ->
                scenario.client.sendRequest(
                    brokerId, request, 4, OffsetForLeaderEpochResponseData.class, callback));
    return outcome.getResult().topics().find(scenario.partition.topic()).partitions().getFirst();
  }

  private Outcome<Long> readStartOffset(TopicPartition partition) {
    return scenario.callClient(callback -> scenario.client.readStartOffset(1, partition, callback));
  }
}
