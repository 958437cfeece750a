package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.PartitionState;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.client.Acks;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.ProducerBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableReplicaAssignment;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Links between brokers and some of the controllers fail, and stay down. */
class PartialCutTest {
  /** What a firewall does with the packets of a link. */
  enum Cut {
    DROP,
    REJECT
  }

  private static final long RESERVE_BYTES = 64 << 20;

  private final Scenario scenario =
      new Scenario(
          Scenario.createBuilder()
              .brokerCount(12)
              .setting("log.disk.min.free.bytes", RESERVE_BYTES));
  private final PartitionState initialState = scenario.getState();
  private final ClusterNode active = scenario.waitForActiveController();

  /** No controller reaches every broker, so a change of the active one would not help. */
  @ParameterizedTest
  @EnumSource
  void shrinksIsrOfLeaderThatReachesOnlyStandbys(Cut cut) {
    List<SimulatedMachine> controllers = listControllersActiveFirst();
    cutLinks(cut, listBrokers(1), controllers.subList(0, 3));
    cutLinks(cut, listBrokers(4), controllers.subList(3, 5));
    scenario.runForMillis(5000);
    scenario.produceValues("before");

    scenario.getMachine(2).crash();

    waitUntilWritable(Duration.ofMillis(500));
    assertThat(scenario.getState().leaderId()).isEqualTo(1);
    assertThat(scenario.getEventCount("controller.broker_fenced")).isOne();
  }

  @ParameterizedTest
  @EnumSource
  void registersAndUnfencesBrokerThatReachesOnlyStandbys(Cut cut) {
    scenario.crashAndFence(1);
    cutLinks(cut, listBrokers(1), listControllersActiveFirst().subList(0, 4));

    scenario.startBrokers(1);

    scenario.simulator.waitUntil(
        "broker 1 is in sync", Duration.ofSeconds(3), () -> scenario.getState().isInSync(1));
  }

  @ParameterizedTest
  @EnumSource
  void acknowledgesChangeWithinOneSecondOfCutBetweenActiveControllerAndBrokers(Cut cut) {
    cutLinks(cut, List.of(active.getMachine()), listAllBrokers());

    List<Outcome<String>> outcomes = new ArrayList<>();
    for (int brokerId = 1; brokerId <= 12; brokerId++) {
      var topic = new CreatableTopic().setName("topic-" + brokerId).setNumPartitions(1);
      new AdminRequests(scenario.client, brokerId)
          .createTopic(topic.setReplicationFactor((short) 3), outcomes::add);
    }

    scenario.simulator.waitUntil(
        "every broker has answered", Duration.ofMillis(999), () -> outcomes.size() == 12);
    assertThat(outcomes).allMatch(Outcome::isSuccess);
    scenario.runForMillis(10_000);
    assertNobodyWasFenced();

    scenario.getMachine(1).losePower();
    waitUntilWritable(Duration.ofMillis(600));
  }

  @ParameterizedTest
  @CsvSource({"1, 3", "1, 12", "3, 3", "4, 12", "5, 12"})
  void fencesNobodyWhenControllersRejectLiveBrokers(int controllerCount, int brokerCount) {
    cutLinks(
        Cut.REJECT,
        listControllersActiveFirst().subList(0, controllerCount),
        listAllBrokers().subList(0, brokerCount));
    for (String value : Scenario.createValues("during", 20)) {
      scenario.runForMillis(500);
      scenario.produceValues(value);
    }
    scenario.network.heal();
    scenario.runForMillis(5000);

    assertNobodyWasFenced();
  }

  /** Its peers contradict the controllers, so the refused connections do not count as a crash. */
  @Test
  void fencesBrokerThatAllControllersRejectOnlyAfterMaximumSessionTimeout() {
    cutLinks(Cut.REJECT, scenario.getControllerMachines(), listBrokers(1));
    for (String value : Scenario.createValues("during", 25)) {
      scenario.produceValues(value);
      scenario.runForMillis(100);
    }
    assertNobodyWasFenced();

    scenario.runForMillis(600);
    assertThat(scenario.cluster.isFenced(1)).isTrue();
    waitUntilWritable(Duration.ofMillis(100));
  }

  @Test
  void fencesSilentBrokerOnTimeWhileOtherBrokersAreLate() {
    List<SimulatedMachine> lateBrokers = listBrokers(7, 8, 9, 10);
    for (int round = 0; round < 3; round++) {
      lateBrokers.forEach(SimulatedMachine::pause);
      scenario.runForMillis(250);
      lateBrokers.forEach(SimulatedMachine::resume);
      scenario.runForMillis(1000);
    }
    scenario.produceValues("before");

    scenario.getMachine(1).losePower();

    waitUntilWritable(Duration.ofMillis(450));
    assertThat(scenario.getEventCount("controller.broker_fenced")).isOne();
  }

  @ParameterizedTest
  @EnumSource
  void replacesLeaderThatLosesFollowerWhileHalfOfBrokersReachNoController(Cut cut) {
    cutHalfOfBrokersFromControllers(cut);

    cutLinks(cut, listBrokers(1), listBrokers(2));

    waitUntilWritable(Duration.ofSeconds(4));
    assertThat(scenario.getState().leaderId()).isIn(2, 3);
    assertThat(scenario.getEventCount("controller.broker_fenced")).isOne();
  }

  @Test
  void replacesLeaderWhoseFourthReplicaCrashesWhileHalfOfBrokersReachNoController() {
    var partition = scenario.cluster.createPartition("payments", List.of(1, 2, 3, 4));
    cutHalfOfBrokersFromControllers(Cut.DROP);

    scenario.crashAndFence(4);
    scenario.runForMillis(10_000);

    int leaderId = scenario.cluster.getLeaderId(partition);
    assertThat(leaderId).isIn(2, 3);
    var batch = new ProducerBatch(partition, List.of("after"), 0, Acks.ALL, null);
    assertThat(scenario.startProduce(leaderId, batch, false).waitForResult().isSuccess()).isTrue();
    var refusedBatch = new ProducerBatch(partition, List.of("refused"), 0, Acks.ALL, null);
    assertThat(scenario.startProduce(1, refusedBatch, false).waitForResult().isSuccess()).isFalse();
    assertThat(scenario.getState().leaderId()).as("leader of the healthy partition").isOne();
    scenario.runForMillis(100);
    scenario.produceValues("healthy");
  }

  @ParameterizedTest
  @EnumSource
  void replacesLeaderOfNewPartitionWhileHalfOfBrokersReachNoController(Cut cut) {
    cutHalfOfBrokersFromControllers(cut);
    var topic =
        new CreatableTopic().setName("new").setNumPartitions(-1).setReplicationFactor((short) -1);
    topic.assignments().add(new CreatableReplicaAssignment().setBrokerIds(List.of(1, 2, 3)));
    Outcome<String> creation =
        scenario.callClient(
            callback -> new AdminRequests(scenario.client, 2).createTopic(topic, callback));
    assertThat(creation.isSuccess()).isTrue();
    var partition = new TopicPartition("new", 0);

    waitUntilWritable(partition, Duration.ofSeconds(4));
    int leaderId = scenario.cluster.getLeaderId(partition);
    assertThat(leaderId).isIn(2, 3);
    for (String value : Scenario.createValues("after", 20)) {
      var batch = new ProducerBatch(partition, List.of(value), 0, Acks.ALL, null);
      assertThat(scenario.startProduce(leaderId, batch, false).waitForResult().isSuccess())
          .isTrue();
      scenario.runForMillis(1000);
    }
    assertThat(scenario.getEventCount("controller.broker_fenced")).isZero();
  }

  @Test
  void placesNoReplicaOnBrokerThatReachesNoController() {
    cutHalfOfBrokersFromControllers(Cut.DROP);
    assertThat(createTopicAndListReplicas("during")).containsOnly(2, 3, 4, 5, 6, 7);

    scenario.network.heal();
    scenario.runForMillis(5000);
    assertThat(createTopicAndListReplicas("after")).containsAnyOf(1, 8, 9, 10, 11, 12);
  }

  @Test
  void replacesFullLeaderWhileHalfOfBrokersReachNoController() {
    cutHalfOfBrokersFromControllers(Cut.DROP);
    limitFreeSpace(1, RESERVE_BYTES * 9 / 10);

    waitUntilWritable(Duration.ofSeconds(10));
  }

  @Test
  void replacesFullLeaderOnlyWithBrokerThatReachesControllers() {
    var movable = scenario.cluster.createPartition("movable", List.of(1, 8, 2));
    var other = scenario.cluster.createPartition("other", List.of(1, 9, 2));
    var unmovable = scenario.cluster.createPartition("unmovable", List.of(1, 8, 9));
    cutHalfOfBrokersFromControllers(Cut.DROP);
    scenario.runForMillis(3000);
    limitFreeSpace(1, RESERVE_BYTES * 9 / 10);
    scenario.runForMillis(3000);

    assertThat(scenario.cluster.getLeaderId(movable)).isEqualTo(2);
    assertThat(scenario.cluster.getLeaderId(other)).isEqualTo(2);
    assertThat(scenario.cluster.getLeaderId(unmovable)).isOne();
    limitFreeSpace(1, RESERVE_BYTES * 100);
    for (TopicPartition partition : List.of(movable, other, unmovable)) {
      waitUntilWritable(partition, Duration.ofSeconds(10));
    }
  }

  @Test
  void replacesLeaderWithFullFollowerWhileHalfOfBrokersReachNoController() {
    new RecoveryScenario(scenario).configureTopic("min.insync.replicas", "1");
    cutHalfOfBrokersFromControllers(Cut.DROP);
    limitFreeSpace(2, RESERVE_BYTES / 4);

    waitUntilWritable(Duration.ofSeconds(10));
    assertThat(scenario.getState().leaderId()).isEqualTo(3);
  }

  @Test
  void refusesStopOfOnlyReplicaThatReachesControllers() {
    var partition = scenario.cluster.createPartition("payments", List.of(1, 8, 2));
    scenario.runForMillis(1000);
    assertThat(StopChecks.findUnsafeReasons(scenario, 3, 2)).isEmpty();
    cutHalfOfBrokersFromControllers(Cut.DROP);
    waitUntilWritable(partition, Duration.ofSeconds(1));

    assertThat(StopChecks.findUnsafeReasons(scenario, 3, 2))
        .anyMatch(reason -> reason.contains("[payments-0] would depend on brokers [1, 8]"));
  }

  @Test
  void refusesStopOfOnlyControllerThatReachesWitnesses() {
    List<SimulatedMachine> controllers = listControllersActiveFirst();
    controllers.getLast().losePower();
    scenario.runForMillis(5000);
    assertThat(StopChecks.findUnsafeReasons(scenario, 3, active.getId())).isEmpty();

    // The queried broker keeps its links, because it probes the controllers.
    cutLinks(
        Cut.REJECT, controllers.subList(1, 4), listBrokers(1, 2, 4, 5, 6, 7, 8, 9, 10, 11, 12));
    scenario.runForMillis(1000);

    assertThat(StopChecks.findUnsafeReasons(scenario, 3, active.getId()))
        .anyMatch(reason -> reason.contains("connected to most of the witness brokers"));
  }

  @Test
  @ExpectedToFail("neither remaining replica can learn of the smaller ISR")
  void staysWritableAfterStopOfOnlyReplicaThatReachesControllers() {
    var partition = scenario.cluster.createPartition("payments", List.of(1, 8, 2));
    cutHalfOfBrokersFromControllers(Cut.DROP);
    waitUntilWritable(partition, Duration.ofSeconds(1));

    scenario.cluster.getBroker(2).shutDown();
    scenario.cluster.waitUntil("broker 2 has exited", () -> !scenario.getMachine(2).isRunning());

    waitUntilWritable(partition, Duration.ofSeconds(20));
  }

  private List<Integer> createTopicAndListReplicas(String name) {
    var topic = new CreatableTopic().setName(name).setNumPartitions(24);
    Outcome<String> creation =
        scenario.callClient(
            callback ->
                new AdminRequests(scenario.client, 2)
                    .createTopic(topic.setReplicationFactor((short) 3), callback));
    assertThat(creation.isSuccess()).isTrue();
    return IntStream.range(0, topic.numPartitions())
        .mapToObj(index -> scenario.cluster.getState(new TopicPartition(name, index)))
        .flatMapToInt(state -> IntStream.of(state.replicas()))
        .boxed()
        .toList();
  }

  private void limitFreeSpace(int brokerId, long freeBytes) {
    var disk = scenario.getDisk(brokerId);
    disk.setCapacityBytes(
        disk.listPaths().stream().mapToLong(disk::getSizeBytes).sum() + freeBytes);
    scenario.runForMillis(1500);
    // A write makes the broker check its free space.
    scenario.startProduce(1, scenario.createBatch("check", null), false).waitForResult();
    scenario.runForMillis(1500);
  }

  /** Each has a live peer, without which a rejected connection would count as a crash. */
  private void cutHalfOfBrokersFromControllers(Cut cut) {
    scenario.cluster.createPartition("shared", List.of(7, 8, 9, 10, 11, 12));
    scenario.runForMillis(1000);
    cutLinks(cut, scenario.getControllerMachines(), listBrokers(1, 8, 9, 10, 11, 12));
    for (String value : Scenario.createValues("before", 10)) {
      scenario.runForMillis(500);
      scenario.produceValues(value);
    }
    assertNobodyWasFenced();
  }

  private void cutLinks(Cut cut, List<SimulatedMachine> left, List<SimulatedMachine> right) {
    if (cut == Cut.DROP) {
      scenario.network.partition(left, right);
    } else {
      scenario.network.reject(left, right);
    }
  }

  private void waitUntilWritable(Duration timeout) {
    waitUntilWritable(scenario.partition, timeout);
  }

  /** Sends a record to the committed leader every 20 ms, until one is acknowledged. */
  private void waitUntilWritable(TopicPartition partition, Duration timeout) {
    List<Outcome<Long>> outcomes = new ArrayList<>();
    Consumer<Outcome<Long>> callback = outcomes::add;
    long deadlineNanos = scenario.simulator.getNanos() + timeout.toNanos();
    while (outcomes.stream().noneMatch(Outcome::isSuccess)) {
      assertThat(scenario.simulator.getNanos())
          .as("time without an acknowledgement in %s", partition)
          .isLessThan(deadlineNanos);
      int leaderId = scenario.cluster.getLeaderId(partition);
      if (leaderId != PartitionState.NO_LEADER) {
        var batch =
            new ProducerBatch(
                partition,
                List.of("probe-" + scenario.simulator.getNanos()),
                Scenario.PADDING_BYTES,
                Acks.ALL,
                null);
        scenario.client.produceBatch(leaderId, batch, false, callback);
      }
      scenario.runForMillis(20);
    }
  }

  private List<SimulatedMachine> listControllersActiveFirst() {
    List<SimulatedMachine> controllers = new ArrayList<>(scenario.getControllerMachines());
    controllers.remove(active.getMachine());
    controllers.addFirst(active.getMachine());
    return controllers;
  }

  private List<SimulatedMachine> listBrokers(int... brokerIds) {
    return Arrays.stream(brokerIds).mapToObj(scenario::getMachine).toList();
  }

  private List<SimulatedMachine> listAllBrokers() {
    return listBrokers(IntStream.rangeClosed(1, 12).toArray());
  }

  private void assertNobodyWasFenced() {
    assertThat(scenario.getEventCount("controller.broker_fenced")).isZero();
    assertThat(scenario.getState()).isEqualTo(initialState);
  }
}
