package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.controller.ControllerNode;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.check.Observation;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.Outcome;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the cluster does while the active controller, or a majority of controllers, is lost. */
class ControllerOutageTest {
  private final Scenario scenario = new Scenario();

  /** How the active controller fails. */
  enum Failure {
    CRASH,
    POWER_LOSS,
    PAUSE,
    ISOLATION,
    STALLED_RAFT_LOOP,
    BLOCKED_CONTROLLER_LOOP,
    POWER_LOSS_WITH_STANDBY,
    /** The remaining majority has two unverified voters. */
    POWER_LOSS_WITH_STANDBY_AFTER_TWO_RESTARTS
  }

  @ParameterizedTest
  @EnumSource
  void acknowledgesChangeWithinOneSecondOfControllerFailure(Failure failure) {
    ClusterNode active = scenario.waitForActiveController();
    List<ClusterNode> standbys =
        scenario.cluster.getControllers().stream().filter(node -> !node.equals(active)).toList();
    switch (failure) {
      case CRASH -> active.getMachine().crash();
      case POWER_LOSS -> active.getMachine().losePower();
      case PAUSE -> active.getMachine().pause();
      case ISOLATION -> scenario.cluster.isolateNode(active);
      case STALLED_RAFT_LOOP -> active.getMachine().stallEventLoop("raft", Duration.ofSeconds(10));
      case BLOCKED_CONTROLLER_LOOP ->
          active.getMachine().blockEventLoop("controller", Duration.ofSeconds(10));
      case POWER_LOSS_WITH_STANDBY ->
          List.of(active, standbys.getFirst()).forEach(node -> node.getMachine().losePower());
      case POWER_LOSS_WITH_STANDBY_AFTER_TWO_RESTARTS -> {
        standbys.subList(1, 3).forEach(node -> node.getMachine().crash());
        scenario.startStoppedNodes();
        List.of(active, standbys.getFirst()).forEach(node -> node.getMachine().losePower());
      }
    }
    PartitionState stateBefore = scenario.getState();

    var creation = startTopicCreation("after");
    scenario.simulator.waitUntil(
        "the creation is answered", Duration.ofSeconds(1), creation::isDone);

    assertThat(creation.waitForResult().error()).isEqualTo(Errors.NONE);
    scenario.runForMillis(3000);
    assertThat(scenario.getState()).isEqualTo(stateBefore);
  }

  @Test
  void replacesActiveControllerWhoseDecisionsHang() {
    scenario
        .waitForActiveController()
        .getMachine()
        .stallEventLoop("controller", Duration.ofHours(1));
    scenario.getMachine(1).crash();

    scenario.simulator.waitUntil(
        "broker 1 is fenced", Duration.ofSeconds(4), () -> scenario.cluster.isFenced(1));
  }

  @Test
  @ExpectedToFail("an endless computation looks like a long one, which a successor would repeat")
  void acknowledgesChangeWithinOneSecondOfEndlessComputation() {
    scenario
        .waitForActiveController()
        .getMachine()
        .stallEventLoop("controller", Duration.ofHours(1));

    var creation = startTopicCreation("after");
    scenario.runForMillis(1000);

    assertThat(creation.isDone()).isTrue();
  }

  @Test
  void completesFencingWithinStallTimeout() {
    assertSlowFencingCompletes(Duration.ofSeconds(2));
  }

  @Test
  void completesFencingThatExceedsStallTimeout() {
    assertSlowFencingCompletes(Duration.ofSeconds(4));
  }

  @Test
  void delaysChangesAndElectionsUntilMajorityReturns() {
    scenario.produceValues("before");
    scenario.runForMillis(100);
    scenario.cluster.getControllers().subList(0, 3).forEach(node -> node.getMachine().losePower());
    long endOffset = scenario.cluster.getImage().getEndOffset();

    assertThat(startTopicCreation("refused").waitForResult().isSuccess()).isFalse();
    scenario.produceValues("healthy");
    scenario.getMachine(3).crash();
    assertThat(scenario.startProduce(1, "waiting").waitForResult().isSuccess()).isFalse();
    assertThat(
            scenario
                .<List<Observation.StoredRecord>>callClient(
                    callback ->
                        scenario.client.fetchRecords(
                            1, scenario.partition, -1, 0, 1 << 20, callback))
                .getResult())
        .extracting(Observation.StoredRecord::value)
        .containsExactly("before", "healthy");
    assertThat(
            scenario
                .<Long>callClient(
                    callback -> scenario.client.readEndOffset(1, scenario.partition, callback))
                .isSuccess())
        .isFalse();
    assertThat(scenario.cluster.getNodes())
        .allMatch(node -> node.getImage().getEndOffset() <= endOffset);

    scenario.startStoppedNodes();
    scenario.assertReplicasHold("before", "healthy", "waiting");
  }

  /**
   * Crashes broker 1 and requires its fencing within 40 s. CPU time is not simulated, so the active
   * controller of each epoch stalls once for {@code decisionDuration} before it appends the
   * fencing.
   */
  private void assertSlowFencingCompletes(Duration decisionDuration) {
    Set<Integer> stalledEpochs = new HashSet<>();
    scenario.getMachine(1).crash();

    boolean isFenced =
        scenario.simulator.runUntil(
            Duration.ofSeconds(40),
            () -> {
              for (ClusterNode node : scenario.cluster.getControllers()) {
                OptionalInt epoch = ((ControllerNode) node.getNode()).getActiveEpoch();
                if (epoch.isPresent() && stalledEpochs.add(epoch.getAsInt())) {
                  node.getMachine().stallEventLoop("controller", decisionDuration);
                }
              }
              return scenario.cluster.isFenced(1);
            });

    assertThat(isFenced)
        .as(
            "broker 1 is fenced after %d decisions and %d resignations",
            scenario.getEventCount("controller.broker_fenced"),
            scenario.getEventCount("controller.loop_stalled"))
        .isTrue();
  }

  private Pending<Outcome<String>> startTopicCreation(String topicName) {
    var topic =
        new CreateTopicsRequestData.CreatableTopic()
            .setName(topicName)
            .setNumPartitions(1)
            .setReplicationFactor((short) 3);
    return scenario.startOperation(
        callback -> new AdminRequests(scenario.client, 4).createTopic(topic, callback));
  }
}
