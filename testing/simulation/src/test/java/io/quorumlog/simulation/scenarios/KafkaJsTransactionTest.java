package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.coordinator.state.ProducerIdentity;
import io.quorumlog.simulation.client.CommittedReader;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.SimulatedClient;
import io.quorumlog.simulation.client.TransactionRequests;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * KafkaJS uses one connection to each broker, and repeats neither EndTxn nor TxnOffsetCommit. Each
 * test starts after a change of both coordinators, in a transaction that has offsets.
 */
class KafkaJsTransactionTest {
  private static final int KAFKAJS_VERSION = 1;
  private static final int KAFKAJS_PRODUCE_VERSION = 7;

  /** The transactional id and the group, which therefore have one coordinator. */
  private static final String KEY = "billing";

  private final Scenario scenario = new Scenario();
  private final SimulatedClient client = scenario.cluster.createClient(Duration.ofSeconds(10));
  private final SimulatedClient oldJavaClient =
      scenario.cluster.createClient(Duration.ofSeconds(10));
  private final TransactionRequests requests =
      new TransactionRequests(scenario.client, KEY, /* usesVersion2= */ false);
  private final ProducerIdentity producer;
  private final int coordinatorId;

  KafkaJsTransactionTest() {
    int formerId = scenario.cluster.getCoordinatorId(KEY);
    oldJavaClient.announceSoftware("", "");
    for (SimulatedClient connected : List.of(client, oldJavaClient)) {
      for (int brokerId : List.of(formerId, 1, 2, 3, 4, 5)) {
        scenario.<Long>callClient(callback -> connected.createProducerId(brokerId, callback));
      }
    }
    producer =
        scenario
            .<ProducerIdentity>callClient(
                callback ->
                    requests.initProducer(formerId, ProducerIdentity.NONE, 60_000, callback))
            .getResult();
    scenario
        .<Boolean>callClient(callback -> requests.addGroup(formerId, producer, KEY, callback))
        .getResult();
    assertThat(commitOffset(formerId, 1)).isEqualTo(Errors.NONE);
    scenario.crashAndFence(formerId);
    scenario.runForMillis(3000);
    coordinatorId = scenario.cluster.getCoordinatorId(KEY);
  }

  @Test
  void commitsOnConnectionThatIsOlderThanTheCoordinator() {
    assertThat(commitOffset(coordinatorId, 2)).isEqualTo(Errors.NONE);
    assertThat(startCommit(client).waitForResult().getResult().errorCode()).isZero();
    scenario.runForMillis(1000);

    assertThat(readStableOffset().getResult()).isEqualTo(2);
  }

  @Test
  void initializesOnConnectionThatIsOlderThanTheCoordinator() {
    var request =
        new InitProducerIdRequestData().setTransactionalId(KEY).setTransactionTimeoutMs(60_000);

    Outcome<InitProducerIdResponseData> outcome =
        scenario.callClient(
            callback ->
                client.sendRequest(
                    coordinatorId,
                    request,
                    KAFKAJS_VERSION,
                    InitProducerIdResponseData.class,
                    callback));

    assertThat(outcome.getResult().errorCode()).isZero();
    assertThat(outcome.getResult().producerEpoch()).isGreaterThan(producer.epoch());
  }

  @Test
  void dropsEndTxnIfClientClosesItsConnection() {
    startCommit(client);
    scenario.runForMillis(250);
    scenario.network.resetConnections(
        scenario.cluster.getClientMachine(), scenario.getMachine(coordinatorId));
    scenario.runForMillis(1000);

    assertThat(readStableOffset().error()).isEqualTo(Errors.UNSTABLE_OFFSET_COMMIT);
  }

  @Test
  void closesOlderConnectionOfJavaClientWithTheSameVersions() {
    assertThat(startCommit(oldJavaClient).waitForResult().error())
        .isEqualTo(Errors.NETWORK_EXCEPTION);
  }

  /** KafkaJS keeps the connection of a timed-out request, and reuses the sequence of its batch. */
  @Test
  @ExpectedToFail(
      value = "a late batch on a live connection equals the first of the next transaction",
      withExceptions = AssertionError.class)
  void commitsNoLateBatchOfAbortedTransaction() {
    int leaderId = coordinatorId % 5 + 1;
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();
    scenario.<Long>callClient(callback -> client.createProducerId(leaderId, callback)).getResult();
    TopicPartition partition = scenario.cluster.createPartition("payments", List.of(leaderId));
    addPartition(partition);
    scenario.network.delayConnections(
        scenario.cluster.getClientMachine(), scenario.getMachine(leaderId), Duration.ofSeconds(3));
    startFirstBatch(partition, "aborted");
    scenario.runForMillis(1000);
    endTransaction(false);
    scenario.runForMillis(500);

    addPartition(partition);
    // This send fails if the late batch has taken its sequence. KafkaJS still permits a commit.
    startFirstBatch(partition, "next").waitForResult();
    endTransaction(true);
    scenario.runForMillis(1000);

    var reader = new CommittedReader(scenario.client, partition, 1 << 20);
    scenario
        .<FetchResponseData.PartitionData>callClient(
            callback -> reader.fetchValues(scenario.cluster.getLeaderId(partition), "", callback))
        .getResult();
    assertThat(reader.getValues()).doesNotContain("aborted");
  }

  @Test
  @ExpectedToFail(
      value = "a late offset on a live connection equals the first of the next transaction",
      withExceptions = AssertionError.class)
  void commitsNoLateOffsetOfAbortedTransaction() {
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();
    String groupId =
        IntStream.range(0, 100)
            .mapToObj(index -> "group-" + index)
            .filter(id -> scenario.cluster.getCoordinatorId(id) != coordinatorId)
            .findFirst()
            .orElseThrow();
    int brokerId = scenario.cluster.getCoordinatorId(groupId);
    TopicPartition otherPartition = scenario.cluster.createPartition("payments", List.of(brokerId));
    scenario.<Long>callClient(callback -> client.createProducerId(brokerId, callback)).getResult();
    addGroup(groupId);
    scenario.network.delayConnections(
        scenario.cluster.getClientMachine(), scenario.getMachine(brokerId), Duration.ofSeconds(3));
    startOffsetCommit(brokerId, groupId, scenario.partition, 9);
    scenario.runForMillis(1000);
    endTransaction(false);
    scenario.runForMillis(500);

    addGroup(groupId);
    startOffsetCommit(brokerId, groupId, otherPartition, 1).waitForResult().getResult();
    endTransaction(true);
    scenario.runForMillis(1000);

    Outcome<Long> offset =
        scenario.callClient(
            callback -> requests.readStableOffset(brokerId, groupId, scenario.partition, callback));
    assertThat(offset.getResult()).isNotEqualTo(9);
  }

  private void addGroup(String groupId) {
    scenario
        .<Boolean>callClient(
            callback -> requests.addGroup(coordinatorId, producer, groupId, callback))
        .getResult();
  }

  private void addPartition(TopicPartition partition) {
    scenario
        .<Boolean>callClient(
            callback -> requests.addPartition(coordinatorId, producer, partition, callback))
        .getResult();
  }

  private Pending<Outcome<ProduceResponseData>> startFirstBatch(
      TopicPartition partition, String value) {
    byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
    MemoryRecords records =
        MemoryRecords.withTransactionalRecords(
            Compression.NONE,
            producer.producerId(),
            producer.epoch(),
            0,
            new SimpleRecord(client.getWallClockMillis(), bytes, bytes));
    // The other clients with this Produce version send -1.
    records.batches().forEach(batch -> batch.setPartitionLeaderEpoch(0));
    var request =
        new ProduceRequestData().setTransactionalId(KEY).setAcks((short) -1).setTimeoutMs(30_000);
    request
        .topicData()
        .add(
            new TopicProduceData()
                .setName(partition.topic())
                .setPartitionData(List.of(new PartitionProduceData().setRecords(records))));
    return scenario.startOperation(
        callback ->
            client.sendRequest(
                scenario.cluster.getLeaderId(partition),
                request,
                KAFKAJS_PRODUCE_VERSION,
                ProduceResponseData.class,
                callback));
  }

  private void endTransaction(boolean isCommit) {
    Errors.forCode(startEnd(client, isCommit).waitForResult().getResult().errorCode()).maybeThrow();
  }

  private Outcome<Long> readStableOffset() {
    return scenario.callClient(
        callback -> requests.readStableOffset(coordinatorId, KEY, scenario.partition, callback));
  }

  private Pending<Outcome<EndTxnResponseData>> startCommit(SimulatedClient sender) {
    return startEnd(sender, true);
  }

  private Pending<Outcome<EndTxnResponseData>> startEnd(SimulatedClient sender, boolean isCommit) {
    var request =
        new EndTxnRequestData()
            .setTransactionalId(KEY)
            .setProducerId(producer.producerId())
            .setProducerEpoch(producer.epoch())
            .setCommitted(isCommit);
    return scenario.startOperation(
        callback ->
            sender.sendRequest(
                coordinatorId, request, KAFKAJS_VERSION, EndTxnResponseData.class, callback));
  }

  private Errors commitOffset(int brokerId, long offset) {
    Outcome<TxnOffsetCommitResponseData> outcome =
        startOffsetCommit(brokerId, KEY, scenario.partition, offset).waitForResult();
    return outcome.isSuccess()
        ? Errors.forCode(
            outcome.getResult().topics().getFirst().partitions().getFirst().errorCode())
        : outcome.error();
  }

  private Pending<Outcome<TxnOffsetCommitResponseData>> startOffsetCommit(
      int brokerId, String groupId, TopicPartition partition, long offset) {
    var topic =
        new TxnOffsetCommitRequestTopic()
            .setName(partition.topic())
            .setPartitions(
                List.of(new TxnOffsetCommitRequestPartition().setCommittedOffset(offset)));
    var request =
        new TxnOffsetCommitRequestData()
            .setTransactionalId(KEY)
            .setGroupId(groupId)
            .setProducerId(producer.producerId())
            .setProducerEpoch(producer.epoch())
            .setTopics(List.of(topic));
    return scenario.startOperation(
        callback ->
            client.sendRequest(
                brokerId, request, KAFKAJS_VERSION, TxnOffsetCommitResponseData.class, callback));
  }
}
