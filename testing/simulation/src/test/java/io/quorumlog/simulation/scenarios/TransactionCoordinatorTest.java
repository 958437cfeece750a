package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.coordinator.state.ProducerIdentity;
import io.quorumlog.runtime.Service;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.client.CommittedReader;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.TransactionRequests;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FetchResponseData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions whose coordinator is on another broker than their partition's replicas. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class TransactionCoordinatorTest {
  private static final String GROUP_ID = "group";

  private final Scenario scenario = new Scenario();
  private final SimulatedCluster cluster = scenario.cluster;
  private final String transactionalId =
      IntStream.range(0, 1000)
          .mapToObj(index -> "id-" + index)
          .filter(id -> cluster.getCoordinatorId(id) == 5)
          .findFirst()
          .orElseThrow();
  private final TransactionRequests requests;
  private ProducerIdentity producer;
  private int sequence;

  TransactionCoordinatorTest(boolean usesVersion2) {
    requests = new TransactionRequests(scenario.client, transactionalId, usesVersion2);
    producer =
        repeatRequest(
            callback ->
                requests.initProducer(getCoordinatorId(), ProducerIdentity.NONE, 60_000, callback));
  }

  @Test
  void commitsWithoutControllers() {
    scenario.getControllerMachines().forEach(SimulatedMachine::crash);
    scenario.runForMillis(10_000);
    producer =
        repeatRequest(
            callback ->
                requests.initProducer(getCoordinatorId(), ProducerIdentity.NONE, 60_000, callback));

    writeValue("a");
    commitTransaction();
    assertCommitted("a");
  }

  @Test
  void commitsWhileCoordinatorCannotReachTheLeader() {
    writeValue("a");
    scenario.network.partition(List.of(scenario.getMachine(5)), List.of(scenario.getMachine(1)));
    commitTransaction();
    writeValue("b");
    commitTransaction();
    assertCommitted("a", "b");
    assertThat(List.of(getCoordinatorId(), scenario.getState().leaderId())).containsExactly(5, 1);

    long startNanos = scenario.simulator.getNanos();
    writeValue("c");
    commitTransaction();
    assertCommitted("a", "b", "c");
    assertThat(Duration.ofNanos(scenario.simulator.getNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(1));
  }

  /** The delays cover the decision, its markers and the record of its completion. */
  @ParameterizedTest
  @ValueSource(ints = {0, 500, 1500, 3000})
  void commitsOnceThroughCoordinatorCrash(int delayMicros) {
    writeValue("a");
    scenario.simulator.schedule(
        Duration.ofNanos(1000L * delayMicros), scenario.getMachine(5)::crash);
    commitTransaction();
    writeValue("b");
    commitTransaction();

    assertCommitted("a", "b");
    assertThat(
            this.<Long>repeatRequest(
                callback ->
                    requests.readStableOffset(
                        cluster.getCoordinatorId(GROUP_ID),
                        GROUP_ID,
                        scenario.partition,
                        callback)))
        .isEqualTo(2);
  }

  /** Broker 4 is on the coordinator's side of the cut, like another disk of its node. */
  @Test
  void keepsRelayThatReachesLeader() {
    scenario.network.partition(
        List.of(scenario.getMachine(4), scenario.getMachine(5)), List.of(scenario.getMachine(1)));
    for (int index = 0; index < 3; index++) {
      writeValue("a");
      commitTransaction();
    }
    scenario.runForMillis(10_000);
    long startNanos = scenario.simulator.getNanos();

    for (int index = 0; index < 20; index++) {
      writeValue("b");
      commitTransaction();
    }

    assertThat(Duration.ofNanos(scenario.simulator.getNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(1));
  }

  /**
   * The marker is repeated on another route, and its first copy arrives in the next transaction.
   */
  @Test
  void delayedMarkerDoesNotEndTheNextTransaction() {
    writeValue("a");
    commitTransaction();
    assertCommitted("a");
    writeValue("b");
    scenario.network.delayService(
        scenario.getMachine(5),
        scenario.getMachine(1),
        Service.TRANSACTIONS,
        Duration.ofSeconds(8));
    commitTransaction();
    writeValue("open");
    scenario.runForMillis(10_000);

    assertCommitted("a", "b");
  }

  /**
   * TCP delivers the requests in the next transaction, and their connections' end then or later.
   */
  @ParameterizedTest
  @ValueSource(ints = {3, 60})
  void timedOutRequestsOfAbortedTransactionDoNotJoinTheNextOne(int endDelaySeconds) {
    writeValue("a");
    commitTransaction();
    int groupCoordinatorId = cluster.getCoordinatorId(GROUP_ID);
    var abandoned = createRequests(Duration.ofMillis(500));
    this.<Long>repeatRequest(
        callback ->
            abandoned.readStableOffset(groupCoordinatorId, GROUP_ID, scenario.partition, callback));
    scenario
        .<Outcome<Long>>startOperation(
            callback -> abandoned.readStableOffset(1, GROUP_ID, scenario.partition, callback))
        .waitForResult();
    addParticipants(createRequests(Duration.ofSeconds(3)));
    delayConnections(List.of(1, groupCoordinatorId), 3);
    abandoned.produceValue(1, producer, scenario.partition, sequence, "aborted", _ -> {});
    abandoned.commitOffset(groupCoordinatorId, producer, GROUP_ID, scenario.partition, 9, _ -> {});
    scenario.runForMillis(1);
    delayConnections(List.of(1, groupCoordinatorId), endDelaySeconds - 3);
    scenario.runForMillis(1000);
    var live = createRequests(Duration.ofSeconds(3));
    producer =
        repeatRequest(
            callback -> live.endTransaction(getCoordinatorId(), producer, false, callback));

    addParticipants(live);
    scenario.runForMillis(5000);
    producer =
        repeatRequest(
            callback -> live.endTransaction(getCoordinatorId(), producer, true, callback));

    scenario.runForMillis(1000);
    var reader =
        new CommittedReader(
            cluster.createClient(Duration.ofSeconds(3)), scenario.partition, 1 << 20);
    this.<FetchResponseData.PartitionData>repeatRequest(
        callback -> reader.fetchValues(1, "", callback));
    long offset =
        repeatRequest(
            callback ->
                live.readStableOffset(groupCoordinatorId, GROUP_ID, scenario.partition, callback));
    assertThat(List.of(reader.getValues(), offset)).containsExactly(List.of("a"), 1L);
  }

  private void delayConnections(List<Integer> brokerIds, int delaySeconds) {
    for (int brokerId : brokerIds) {
      scenario.network.delayConnections(
          cluster.getClientMachine(),
          scenario.getMachine(brokerId),
          Duration.ofSeconds(delaySeconds));
    }
  }

  private TransactionRequests createRequests(Duration requestTimeout) {
    return new TransactionRequests(
        cluster.createUncheckedClient(requestTimeout), transactionalId, requests.usesVersion2());
  }

  /** In version 2, the transaction gets another group than that of the test. */
  private void addParticipants(TransactionRequests sender) {
    if (sender.usesVersion2()) {
      this.<Boolean>repeatRequest(
          callback ->
              sender.commitOffset(
                  cluster.getCoordinatorId("other"),
                  producer,
                  "other",
                  scenario.partition,
                  1,
                  callback));
    } else {
      this.<Boolean>repeatRequest(
          callback ->
              sender.addPartition(getCoordinatorId(), producer, scenario.partition, callback));
      this.<Boolean>repeatRequest(
          callback -> sender.addGroup(getCoordinatorId(), producer, GROUP_ID, callback));
    }
  }

  private void writeValue(String value) {
    if (!requests.usesVersion2()) {
      this.<Boolean>repeatRequest(
          callback ->
              requests.addPartition(getCoordinatorId(), producer, scenario.partition, callback));
      this.<Boolean>repeatRequest(
          callback -> requests.addGroup(getCoordinatorId(), producer, GROUP_ID, callback));
    }
    this.<Long>repeatRequest(
        callback ->
            requests.produceValue(
                scenario.getState().leaderId(),
                producer,
                scenario.partition,
                sequence,
                value,
                callback));
    sequence++;
    this.<Boolean>repeatRequest(
        callback ->
            requests.commitOffset(
                cluster.getCoordinatorId(GROUP_ID),
                producer,
                GROUP_ID,
                scenario.partition,
                value.charAt(0) - 'a' + 1,
                callback));
  }

  private void commitTransaction() {
    producer =
        repeatRequest(
            callback -> requests.endTransaction(getCoordinatorId(), producer, true, callback));
    sequence = requests.usesVersion2() ? 0 : sequence;
  }

  private void assertCommitted(String... expectedValues) {
    var reader = new CommittedReader(scenario.client, scenario.partition, 1 << 20);
    for (int attempt = 0;
        attempt < 50 && reader.getValues().size() < expectedValues.length;
        attempt++) {
      this.<FetchResponseData.PartitionData>repeatRequest(
          callback -> reader.fetchValues(scenario.getState().leaderId(), "", callback));
    }
    assertThat(reader.getValues()).containsExactly(expectedValues);
  }

  private int getCoordinatorId() {
    return cluster.getCoordinatorId(transactionalId);
  }

  private <T> T repeatRequest(Consumer<Consumer<Outcome<T>>> request) {
    Outcome<T> outcome = scenario.callClient(request);
    for (int attempt = 0;
        attempt < 20 && outcome.error().exception() instanceof RetriableException;
        attempt++) {
      scenario.runForMillis(50);
      outcome = scenario.callClient(request);
    }
    return outcome.getResult();
  }
}
