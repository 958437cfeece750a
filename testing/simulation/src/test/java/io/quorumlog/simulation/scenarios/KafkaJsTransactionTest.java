package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.coordinator.state.ProducerIdentity;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.SimulatedClient;
import io.quorumlog.simulation.client.TransactionRequests;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/**
 * KafkaJS uses one connection to each broker, and repeats neither EndTxn nor TxnOffsetCommit. Each
 * test starts after a change of both coordinators, in a transaction that has offsets.
 */
class KafkaJsTransactionTest {
  private static final int KAFKAJS_VERSION = 1;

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

  private Outcome<Long> readStableOffset() {
    return scenario.callClient(
        callback -> requests.readStableOffset(coordinatorId, KEY, scenario.partition, callback));
  }

  private Pending<Outcome<EndTxnResponseData>> startCommit(SimulatedClient sender) {
    var request =
        new EndTxnRequestData()
            .setTransactionalId(KEY)
            .setProducerId(producer.producerId())
            .setProducerEpoch(producer.epoch())
            .setCommitted(true);
    return scenario.startOperation(
        callback ->
            sender.sendRequest(
                coordinatorId, request, KAFKAJS_VERSION, EndTxnResponseData.class, callback));
  }

  private Errors commitOffset(int brokerId, long offset) {
    var topic =
        new TxnOffsetCommitRequestTopic()
            .setName(scenario.partition.topic())
            .setPartitions(
                List.of(new TxnOffsetCommitRequestPartition().setCommittedOffset(offset)));
    var request =
        new TxnOffsetCommitRequestData()
            .setTransactionalId(KEY)
            .setGroupId(KEY)
            .setProducerId(producer.producerId())
            .setProducerEpoch(producer.epoch())
            .setTopics(List.of(topic));
    Outcome<TxnOffsetCommitResponseData> outcome =
        scenario.callClient(
            callback ->
                client.sendRequest(
                    brokerId,
                    request,
                    KAFKAJS_VERSION,
                    TxnOffsetCommitResponseData.class,
                    callback));
    return outcome.isSuccess()
        ? Errors.forCode(
            outcome.getResult().topics().getFirst().partitions().getFirst().errorCode())
        : outcome.error();
  }
}
