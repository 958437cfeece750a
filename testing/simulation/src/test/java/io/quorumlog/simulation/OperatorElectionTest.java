package io.quorumlog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.PartitionState;
import io.quorumlog.simulation.client.Acks;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.ElectLeadersResponseData;
import org.apache.kafka.common.message.UnregisterBrokerRequestData;
import org.apache.kafka.common.message.UnregisterBrokerResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class OperatorElectionTest {
  private final SimulatedCluster cluster =
      SimulatedCluster.builder()
          .seed(7)
          .brokerCount(4)
          .setting("leader.failback.delay.ms", 600_000)
          .build();

  @Test
  void revivesUnreplicatedPartitionOnlyOnceItsWipedBrokerIsBack() {
    TopicPartition partition = cluster.createPartition("orders", List.of(2));
    crashBroker(2);
    assertThat(electLeader(partition, ElectionType.UNCLEAN))
        .isEqualTo(Errors.ELIGIBLE_LEADERS_NOT_AVAILABLE);
    cluster.getBroker(2).getMachine().getDisk().wipe();
    cluster.getBroker(2).start();
    cluster.getSimulator().runFor(Duration.ofSeconds(10));
    assertThat(cluster.getLeaderId(partition)).isEqualTo(PartitionState.NO_LEADER);

    new AdminRequests(cluster.createClient(Duration.ofSeconds(3)), 1)
        .confirmReplacedProcesses(cluster.getImage());
    cluster.getSimulator().runFor(Duration.ofSeconds(1));
    assertThat(electLeader(partition, ElectionType.UNCLEAN)).isEqualTo(Errors.NONE);

    cluster.waitUntilConverged();
    assertThat(cluster.produceRecord(2, partition, "order-1", Acks.ALL).isSuccess()).isTrue();
  }

  @Test
  void electsSoleCandidateOnceTheOtherIsUnregistered() {
    TopicPartition partition = cluster.createPartition("orders", List.of(2, 3));
    assertThat(cluster.produceRecord(2, partition, "order-1", Acks.ALL).isSuccess()).isTrue();
    assertThat(unregisterBroker(3)).isEqualTo(Errors.INVALID_REQUEST);
    cluster.getBroker(3).getMachine().losePower();
    cluster.getBroker(2).getMachine().losePower();
    cluster.getBroker(2).start();
    cluster.getSimulator().runFor(Duration.ofSeconds(10));
    assertThat(cluster.getLeaderId(partition)).isEqualTo(PartitionState.NO_LEADER);

    assertThat(unregisterBroker(3)).isEqualTo(Errors.NONE);
    new AdminRequests(cluster.createClient(Duration.ofSeconds(3)), 2).confirmStopped(3, _ -> {});

    cluster.waitUntil("broker 2 leads", () -> cluster.getLeaderId(partition) == 2);
    assertThat(unregisterBroker(3)).isEqualTo(Errors.BROKER_ID_NOT_REGISTERED);
    cluster.getBroker(3).getMachine().getDisk().wipe();
    cluster.getBroker(3).start();
    cluster.waitUntilConverged();
    assertThat(cluster.readCommittedValues(partition)).containsExactly("order-1");
  }

  @Test
  void electsPreferredReplicaOnlyWhileItIsInSync() {
    TopicPartition partition = cluster.createPartition("orders", List.of(2, 3, 4));
    assertThat(electLeader(partition, ElectionType.PREFERRED))
        .isEqualTo(Errors.ELECTION_NOT_NEEDED);
    crashBroker(2);
    assertThat(electLeader(partition, ElectionType.PREFERRED))
        .isEqualTo(Errors.PREFERRED_LEADER_NOT_AVAILABLE);
    cluster.getBroker(2).start();
    cluster.waitUntilConverged();

    assertThat(electLeader(partition, ElectionType.PREFERRED)).isEqualTo(Errors.NONE);

    assertThat(cluster.getLeaderId(partition)).isEqualTo(2);
  }

  private void crashBroker(int brokerId) {
    cluster.getBroker(brokerId).getMachine().crash();
    cluster.waitUntil("the broker is fenced", () -> cluster.isFenced(brokerId));
  }

  private Errors electLeader(TopicPartition partition, ElectionType type) {
    var request = new ElectLeadersRequestData().setElectionType(type.value);
    request
        .topicPartitions()
        .add(
            new ElectLeadersRequestData.TopicPartitions()
                .setTopic(partition.topic())
                .setPartitions(List.of(partition.partition())));
    return Errors.forCode(
        sendRequest(request, 2, ElectLeadersResponseData.class)
            .replicaElectionResults()
            .getFirst()
            .partitionResult()
            .getFirst()
            .errorCode());
  }

  private Errors unregisterBroker(int brokerId) {
    return Errors.forCode(
        sendRequest(
                new UnregisterBrokerRequestData().setBrokerId(brokerId),
                0,
                UnregisterBrokerResponseData.class)
            .errorCode());
  }

  private <R extends ApiMessage> R sendRequest(
      ApiMessage request, int version, Class<R> responseType) {
    List<Outcome<R>> outcomes = new ArrayList<>();
    cluster
        .createClient(Duration.ofSeconds(3))
        .sendRequest(1, request, version, responseType, outcomes::add);
    cluster.waitUntil("the request has ended", () -> !outcomes.isEmpty());
    return outcomes.getFirst().getResult();
  }
}
