package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.coordinator.state.ProducerIdentity;
import io.quorumlog.simulation.client.OffsetRequests;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.SimulatedClient;
import io.quorumlog.simulation.client.SimulatedClient.Leader;
import io.quorumlog.simulation.client.TransactionRequests;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Only a disconnection ends librdkafka's wait for a group coordinator. */
class CoordinatorWaitTest {
  private static final int COORDINATOR_ID = 5;

  private Scenario scenario = new Scenario();
  private TransactionRequests requests;
  private ProducerIdentity producer;
  private String groupId = "group";

  @Test
  void keepsConnectionOfSlowTransactionsWithoutFencing() {
    startProducer("librdkafka");
    for (int count = 0; count < 3; count++) {
      runTransaction(() -> scenario.runForMillis(3000));
    }

    assertThat(getDisconnectionCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"librdkafka, 3000, 1", "librdkafka, 1000, 0", "apache-kafka-java, 3000, 0"})
  void disconnectsLibrdkafkaOnceIfItStallsAfterFencing(
      String software, int stallMillis, int expectedCount) {
    startProducer(software);
    scenario.crashAndFence(4);
    for (int count = 0; count < 3; count++) {
      runTransaction(() -> scenario.runForMillis(stallMillis));
    }
    scenario.runForMillis(3000);

    assertThat(getDisconnectionCount()).isEqualTo(expectedCount);
  }

  /** The first transaction has committed its offsets, so the producer's cache is still stale. */
  @Test
  void disconnectsNextTransactionTooIfFencingInterruptsSlowOne() {
    startProducer("librdkafka");
    runTransaction(
        () -> {
          scenario.runForMillis(2000);
          scenario.crashAndFence(4);
          scenario.runForMillis(3000);
        });
    runTransaction(() -> scenario.runForMillis(3000));

    assertThat(getDisconnectionCount()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"librdkafka, false, 1", "librdkafka, true, 0", "apache-kafka-java, false, 0"})
  void disconnectsLibrdkafkaThatHasGivenUpItsLookupOnceGroupHasCoordinator(
      String software, boolean repeatsLookup, int expectedCount) {
    scenario =
        new Scenario(Scenario.createBuilder().setting("offsets.topic.replication.factor", 1));
    groupId = findKeyOfBroker(COORDINATOR_ID);
    SimulatedClient client = createClient(software);
    var lookups = new OffsetRequests(client, 1);
    Consumer<Consumer<Outcome<Leader>>> lookup =
        callback -> lookups.findCoordinator(groupId, callback);
    scenario.crashAndFence(COORDINATOR_ID);
    assertThat(scenario.callClient(lookup).error()).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
    var transactionLookup =
        new FindCoordinatorRequestData().setKeyType(CoordinatorType.TRANSACTION.id()).setKey("id");
    scenario.<FindCoordinatorResponseData>callClient(
        callback ->
            client.sendRequest(
                1, transactionLookup, 2, FindCoordinatorResponseData.class, callback));
    scenario.runForMillis(10_000);
    assertThat(getDisconnectionCount()).isZero();

    scenario.startStoppedNodes();
    while (repeatsLookup && !scenario.callClient(lookup).isSuccess()) {
      scenario.runForMillis(1000);
    }
    scenario.runForMillis(10_000);

    assertThat(getDisconnectionCount()).isEqualTo(expectedCount);
  }

  @Test
  void disconnectsTransactionOnlyOnceItsGroupHasCoordinator() {
    scenario =
        new Scenario(
            Scenario.createBuilder()
                .setting("offsets.topic.replication.factor", 1)
                .setting("offsets.topic.num.partitions", 20));
    groupId = findKeyOfBroker(4);
    scenario.crashAndFence(4);
    startProducer("librdkafka");
    runTransaction(
        () -> {
          scenario.runForMillis(10_000);
          assertThat(getDisconnectionCount()).isZero();
          scenario.startStoppedNodes();
          scenario.runForMillis(10_000);
        });

    assertThat(getDisconnectionCount()).isOne();
  }

  private void startProducer(String software) {
    SimulatedClient client = createClient(software);
    requests =
        new TransactionRequests(client, findKeyOfBroker(COORDINATOR_ID), /* usesVersion2= */ false);
    identifyClient();
    producer =
        repeatRequest(
            callback ->
                requests.initProducer(COORDINATOR_ID, ProducerIdentity.NONE, 60_000, callback));
  }

  private void runTransaction(Runnable stall) {
    identifyClient();
    this.<Boolean>repeatRequest(
        callback -> requests.addGroup(COORDINATOR_ID, producer, groupId, callback));
    stall.run();
    identifyClient();
    this.<ProducerIdentity>repeatRequest(
        callback -> requests.endTransaction(COORDINATOR_ID, producer, true, callback));
  }

  /** Otherwise TransactionRequests sends its own ApiVersions request, which names no software. */
  private void identifyClient() {
    this.<Long>repeatRequest(
        callback -> requests.client().createProducerId(COORDINATOR_ID, callback));
  }

  private SimulatedClient createClient(String software) {
    SimulatedClient client = scenario.cluster.createClient(Duration.ofSeconds(10));
    client.announceSoftware(software, "2.14.0");
    return client;
  }

  private String findKeyOfBroker(int brokerId) {
    return IntStream.range(0, 1000)
        .mapToObj(index -> "key-" + index)
        .filter(key -> scenario.cluster.getCoordinatorId(key) == brokerId)
        .findFirst()
        .orElseThrow();
  }

  private <T> T repeatRequest(Consumer<Consumer<Outcome<T>>> request) {
    Outcome<T> outcome = scenario.callClient(request);
    for (int attempt = 0; attempt < 100 && !outcome.isSuccess(); attempt++) {
      scenario.runForMillis(100);
      outcome = scenario.callClient(request);
    }
    return outcome.getResult();
  }

  private long getDisconnectionCount() {
    return scenario.getEventCount("protocol.offset_commit_timeout");
  }
}
