package io.quorumlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.FeatureRange;
import io.quorumlog.common.PartitionId;
import io.quorumlog.controller.leadership.Registrations;
import io.quorumlog.controllerclient.message.ControllerRequest;
import io.quorumlog.controllerclient.message.ControllerResponse;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.BrokerRegistration.State;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.PartitionState;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts and duplicate ids. All times are simulated. */
class RegistrationTest {
  @Test
  void admitsRestartedBrokerWithoutWaitingForOldSession() {
    var cluster = new ControlPlane(1, 3, 3);
    PartitionId partitionId = cluster.createPartition(1, 2, 3);
    long previousEpoch = cluster.getRegistration(1).brokerEpoch();

    cluster.getBroker(1).machine.losePower();
    cluster.getBroker(1).startProcess();
    cluster.waitUntil(
        "the new incarnation is active",
        150,
        () ->
            cluster.getRegistration(1).brokerEpoch() > previousEpoch
                && cluster.hasState(1, State.ACTIVE));

    assertThat(cluster.getPartition(partitionId).leaderId()).isIn(2, 3);
    assertThat(cluster.getRegistration(1).rolledBack()).isFalse();
  }

  /** With a power loss, each registration also takes its broker out of the ISRs. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void registersAndUnfencesRackInFewEntries(boolean losesPower) {
    var cluster = new ControlPlane(1, 3, 120);
    PartitionId partitionId = cluster.createPartition(2, 3, 120);
    List<ScriptedBroker> rack = cluster.brokers.subList(0, 40);
    rack.forEach(broker -> broker.expandsIsrs = false);
    cluster.getBroker(120).expandsIsrs = false;
    if (losesPower) {
      rack.forEach(broker -> broker.machine.losePower());
    } else {
      rack.forEach(broker -> broker.machine.crash());
      cluster.runForMillis(1000);
    }
    ClusterImage previous = cluster.getImage();

    rack.forEach(ScriptedBroker::startProcess);
    cluster.waitUntil(
        "the new incarnations are active",
        300,
        () ->
            rack.stream()
                .allMatch(
                    broker ->
                        cluster.getRegistration(broker.id).brokerEpoch()
                                > previous.getLastBrokerEpoch()
                            && cluster.hasState(broker.id, State.ACTIVE)));

    assertThat(cluster.getImage().getEndOffset() - previous.getEndOffset()).isLessThan(20);
    assertThat(rack.stream().map(broker -> cluster.getRegistration(broker.id).brokerEpoch()))
        .doesNotHaveDuplicates();
    PartitionState state = cluster.getPartition(partitionId);
    assertThat(state.selectReplicas(state.isrMask())).containsExactly(120);
  }

  @Test
  void activatesNoBrokerBeforeTheInitialUserExists() {
    var cluster = new ControlPlane(1, 3, 1, Map.of("sasl.initial.user.password", "password"));

    assertThat(cluster.startupImage.getSecurity().hasHadCredentials()).isTrue();
  }

  @Test
  void haltsSecondProcessWithIdOfLiveBroker() {
    var cluster = new ControlPlane(2, 3, 3);
    cluster.simulator.allowHalts(_ -> true);
    BrokerRegistration registration = cluster.getRegistration(1);
    ScriptedBroker duplicate = cluster.createBroker(1, "duplicate");
    duplicate.startProcess();

    cluster.waitUntil("the duplicate halts", 15_000, () -> !duplicate.machine.isRunning());
    assertThat(cluster.simulator.getHalts())
        .singleElement()
        .asString()
        .contains("node.id=1 is in use");
    assertThat(cluster.getRegistration(1)).isEqualTo(registration);
  }

  @Test
  void haltsBrokerThatWasReplacedWhilePaused() {
    var cluster = new ControlPlane(3, 3, 1);
    cluster.simulator.allowHalts(_ -> true);
    ScriptedBroker original = cluster.getBroker(1);
    original.machine.pause();
    cluster.createBroker(1, "replacement").startProcess();
    cluster.waitUntil(
        "the replacement is active",
        1000,
        () ->
            cluster.getRegistration(1).getClientEndpoint("PLAINTEXT").host().equals("replacement")
                && cluster.hasState(1, State.ACTIVE));

    original.machine.resume();
    cluster.runForMillis(2000);

    assertThat(original.machine.isRunning()).isFalse();
    assertThat(cluster.simulator.getHalts())
        .singleElement()
        .asString()
        .contains("replaced by the process at replacement");
    assertThat(cluster.hasState(1, State.ACTIVE)).isTrue();
  }

  @Test
  void ignoresDelayedRegistrationOfEarlierProcess() {
    var cluster = new ControlPlane(4, 1, 1);
    BrokerRegistration first = cluster.getRegistration(1);
    cluster.getBroker(1).machine.crash();
    cluster.getBroker(1).startProcess();
    cluster.runForMillis(500);
    var clusterId = new UUID(1, 1);

    var decision =
        Registrations.decideRegistration(
            cluster.getImage(),
            clusterId,
            _ -> 0,
            new ControllerRequest.Register(
                clusterId,
                1,
                0,
                first.incarnationId(),
                first.directoryId(),
                first.clientEndpoints(),
                first.internalEndpoint(),
                "",
                0,
                /* lastLeaderEpoch= */ -1,
                List.of(),
                false,
                FeatureRange.createUpTo(FeatureLevels.LATEST),
                /* fingerprint= */ null));

    assertThat(decision)
        .isEqualTo(
            new Decision<>(
                List.of(), new ControllerResponse.StaleRegistration(first.brokerEpoch() + 1)));
  }
}
