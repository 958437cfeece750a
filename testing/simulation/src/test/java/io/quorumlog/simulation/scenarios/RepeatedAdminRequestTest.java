package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.TopicImage;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.Outcome;
import java.time.Duration;
import java.util.Objects;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A broker misses the response to a committed request, and sends the request again. */
class RepeatedAdminRequestTest {
  enum ControllerFault {
    NONE,
    FAILOVER,
    RESTART_FROM_SNAPSHOTS
  }

  private static final ConfigResource TOPIC =
      new ConfigResource(ConfigResource.Type.TOPIC, "orders");
  private static final String KEY = "retention.ms";

  private final Scenario scenario =
      new Scenario(
          Scenario.createBuilder().setting("metadata.log.max.entries.between.snapshots", 1));

  @ParameterizedTest
  @EnumSource
  void keepsLaterChange(ControllerFault fault) {
    SimulatedMachine forwarder = scenario.getMachine(5);
    var requests = new AdminRequests(scenario.cluster.createClient(Duration.ofSeconds(20)), 5);
    Pending<Outcome<IncrementalAlterConfigsResponseData>> first =
        scenario.startOperation(callback -> requests.changeConfig(TOPIC, KEY, "1000", callback));
    scenario.cluster.waitUntil("the first change is committed", () -> "1000".equals(getValue()));
    scenario.getControllerMachines().forEach(machine -> scenario.network.block(machine, forwarder));
    scenario
        .getControllerMachines()
        .forEach(machine -> scenario.network.resetConnections(machine, forwarder));
    Outcome<IncrementalAlterConfigsResponseData> second =
        scenario.callClient(
            callback ->
                new AdminRequests(scenario.client, 4).changeConfig(TOPIC, KEY, "-1", callback));
    assertThat(second.isSuccess()).isTrue();
    injectFault(fault);
    assertThat(first.isDone()).isFalse();

    scenario.network.heal();

    assertThat(first.waitForResult().isSuccess()).isTrue();
    assertThat(getValue()).isEqualTo("-1");
  }

  /** The client gives up on a paused broker, whose socket still holds the request. */
  @Test
  void keepsTopicThatWasCreatedAgainAfterAbandonedDeletion() {
    scenario.cluster.stopCheckingHistory();
    var pausedRequests = new AdminRequests(scenario.client, 5);
    scenario.<String>callClient(callback -> pausedRequests.deleteTopic("absent", callback));
    scenario.getMachine(5).pause();
    Outcome<String> abandoned =
        scenario.callClient(callback -> pausedRequests.deleteTopic("orders", callback));
    assertThat(abandoned.isSuccess()).isFalse();
    Outcome<String> repeated =
        scenario.callClient(
            callback -> new AdminRequests(scenario.client, 4).deleteTopic("orders", callback));
    assertThat(repeated.isSuccess()).isTrue();
    scenario.runForMillis(5000);
    var topic =
        new CreatableTopic().setName("orders").setNumPartitions(1).setReplicationFactor((short) 3);
    Outcome<String> creation =
        scenario.callClient(
            callback -> new AdminRequests(scenario.client, 4).createTopic(topic, callback));
    assertThat(creation.isSuccess()).isTrue();

    scenario.getMachine(5).resume();
    scenario.runForMillis(5000);

    assertThat(scenario.cluster.getImage().getTopic("orders")).isNotNull();
  }

  @Test
  void dropsAbandonedCreation() {
    scenario.cluster.stopCheckingHistory();
    var pausedRequests = new AdminRequests(scenario.client, 5);
    scenario.<String>callClient(callback -> pausedRequests.deleteTopic("absent", callback));
    scenario.getMachine(5).pause();
    var topic =
        new CreatableTopic()
            .setName("abandoned")
            .setNumPartitions(1)
            .setReplicationFactor((short) 3);
    Outcome<String> abandoned =
        scenario.callClient(callback -> pausedRequests.createTopic(topic, callback));
    assertThat(abandoned.isSuccess()).isFalse();
    scenario.runForMillis(5000);

    scenario.getMachine(5).resume();
    scenario.runForMillis(5000);

    assertThat(scenario.cluster.getImage().getTopic("abandoned")).isNull();
  }

  @Test
  void endsRequestAtDisconnectWhileNoControllerIsActive() {
    scenario.getControllerMachines().forEach(SimulatedMachine::crash);
    var requests = new AdminRequests(scenario.cluster.createClient(Duration.ofMillis(300)), 5);

    scenario.<Outcome<String>>startOperation(callback -> requests.deleteTopic("absent", callback));
    scenario.runForMillis(500);

    assertThat(scenario.getEventCount("admin.abandoned_request_dropped")).isOne();
  }

  private void injectFault(ControllerFault fault) {
    switch (fault) {
      case NONE -> {}
      case FAILOVER -> scenario.waitForActiveController().getMachine().crash();
      case RESTART_FROM_SNAPSHOTS -> {
        scenario.runForMillis(500);
        scenario.getControllerMachines().forEach(SimulatedMachine::crash);
        scenario.cluster.getControllers().forEach(ClusterNode::start);
      }
    }
    scenario.waitForActiveController();
  }

  private String getValue() {
    TopicImage topic = Objects.requireNonNull(scenario.cluster.getImage().getTopic("orders"));
    return topic.getConfig().overrides().getOrDefault(KEY, "");
  }
}
