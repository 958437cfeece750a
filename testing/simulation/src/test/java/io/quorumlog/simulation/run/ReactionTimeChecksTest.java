package io.quorumlog.simulation.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReactionTimeChecksTest {
  /** A heartbeat on a connection that the broker has abandoned can arrive after the cut. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void acceptsFencingAfterBrokersHaveReconnectedToControllers(long seed) {
    SimulatedCluster cluster = SimulatedCluster.builder().seed(seed).brokerCount(5).build();
    var network = cluster.getSimulator().getNetwork();
    network.setMaxRetransmissionDelay(Duration.ofSeconds(1));
    network.partition(
        cluster.getBrokers().stream().map(ClusterNode::getMachine).toList(),
        cluster.getControllers().stream().map(ClusterNode::getMachine).toList());
    cluster.getSimulator().runFor(Duration.ofSeconds(6));
    network.heal();
    cluster.getSimulator().runFor(Duration.ofSeconds(2));

    new FencingTimeCheck(cluster).checkFencingTime();

    assertThat(cluster.getSimulator().getEventCount("controller.broker_fenced")).isOne();
  }

  /** The late brokers' own session timeouts are as long. */
  @Test
  void rejectsSessionTimeoutOfLateBroker() {
    SimulatedCluster cluster =
        SimulatedCluster.builder().brokerCount(5).setting("broker.session.timeout.ms", 700).build();

    assertThatThrownBy(new FencingTimeCheck(cluster)::checkFencingTime)
        .hasMessageContaining("is not fenced 650 ms after it fell silent");
  }

  @Test
  void acceptsChangeThroughStandby() {
    SimulatedCluster cluster = SimulatedCluster.builder().build();

    ControllerCutCheck.checkChangeTime(cluster);

    assertThat(cluster.getImage().getTopic("during-cut")).isNotNull();
  }

  @Test
  void rejectsClusterWithoutStandby() {
    SimulatedCluster cluster = SimulatedCluster.builder().voterCount(1).build();

    assertThatThrownBy(() -> ControllerCutCheck.checkChangeTime(cluster))
        .hasMessageContaining("acknowledged no change within 1 s");
  }
}
