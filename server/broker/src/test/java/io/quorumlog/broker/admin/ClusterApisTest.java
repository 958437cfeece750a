package io.quorumlog.broker.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.protocol.admin.TopicNames;
import io.quorumlog.raft.VoterChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.AddRaftVoterRequestData;
import org.apache.kafka.common.message.AddRaftVoterResponseData;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData;
import org.apache.kafka.common.message.DescribeQuorumResponseData;
import org.apache.kafka.common.message.ListPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeQuorumRequest;
import org.junit.jupiter.api.Test;

/** The APIs for brokers, the quorum and reassignments, at every advertised version. */
class ClusterApisTest {

  private final AdminApisFixture broker = new AdminApisFixture(Map.of());

  @Test
  void describesCluster() {
    broker.applyRecords(
        new MetadataRecord.ChangeBroker(2, BrokerRegistration.State.FENCED, 0, false));

    for (int version : broker.listVersions(ApiKeys.DESCRIBE_CLUSTER)) {
      var response =
          broker.sendRequest(
              new DescribeClusterRequestData().setIncludeFencedBrokers(version >= 2),
              version,
              DescribeClusterResponseData.class);
      assertThat(response.controllerId()).isEqualTo(1);
      assertThat(response.brokers())
          .extracting(entry -> entry.isFenced())
          .isEqualTo(version >= 2 ? List.of(false, true, false) : List.of(false, false));
    }
  }

  @Test
  void repeatsVoterAdditionUntilItCompletes() {
    List<VoterChange> attempts = new ArrayList<>();
    broker.decideVoterChange =
        change -> {
          attempts.add(change);
          return attempts.size() < 3
              ? new VoterChange.Result(VoterChange.Outcome.RETRIABLE, "not yet")
              : VoterChange.Result.COMPLETED;
        };
    var request =
        new AddRaftVoterRequestData().setClusterId(null).setVoterId(104).setTimeoutMs(5000);
    assertThat(broker.sendRequest(request, 0, AddRaftVoterResponseData.class).errorMessage())
        .contains("needs a listener named CONTROLLER");
    request
        .listeners()
        .add(
            new AddRaftVoterRequestData.Listener()
                .setName("CONTROLLER")
                .setHost("host")
                .setPort(9093));
    assertThat(broker.sendRequest(request, 0, AddRaftVoterResponseData.class).errorCode()).isZero();
    assertThat(attempts).hasSize(3).containsOnly(attempts.getFirst());
    assertThat(
            broker
                .sendRequest(request.setClusterId("other"), 0, AddRaftVoterResponseData.class)
                .errorCode())
        .isEqualTo(Errors.INCONSISTENT_CLUSTER_ID.code());
  }

  @Test
  void describesQuorum() {
    var request =
        DescribeQuorumRequest.singletonRequest(new TopicPartition(TopicNames.METADATA_LOG_NAME, 0));

    for (int version : broker.listVersions(ApiKeys.DESCRIBE_QUORUM)) {
      broker.quorumReachable = true;
      var response = broker.sendRequest(request, version, DescribeQuorumResponseData.class);
      var partition = response.topics().getFirst().partitions().getFirst();
      assertThat(partition.leaderId()).isEqualTo(100);
      assertThat(partition.observers().getFirst().logEndOffset()).isEqualTo(39);
      assertThat(response.nodes()).hasSize(version >= 2 ? 1 : 0);

      broker.quorumReachable = false;
      assertThat(broker.sendRequest(request, version, DescribeQuorumResponseData.class).errorCode())
          .isEqualTo(Errors.REQUEST_TIMED_OUT.code());
    }
  }

  @Test
  void describesLogDirectories() {
    for (int version : broker.listVersions(ApiKeys.DESCRIBE_LOG_DIRS)) {
      var response =
          broker.sendRequest(
              new DescribeLogDirsRequestData().setTopics(null),
              version,
              DescribeLogDirsResponseData.class);
      assertThat(response.results().getFirst().topics().getFirst().partitions())
          .hasSize(2)
          .allMatch(
              partition -> partition.partitionSize() == AdminApisFixture.PARTITION_SIZE_BYTES);
      assertThat(response.results())
          .allMatch(result -> result.totalBytes() >= result.usableBytes());
    }
  }

  @Test
  void listsNoReassignments() {
    var response =
        broker.sendRequest(
            new ListPartitionReassignmentsRequestData(),
            0,
            ListPartitionReassignmentsResponseData.class);

    assertThat(response.errorCode()).isZero();
    assertThat(response.topics()).isEmpty();
  }
}
