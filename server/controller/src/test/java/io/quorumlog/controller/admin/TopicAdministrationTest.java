package io.quorumlog.controller.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.MetadataRecord.ChangePartitions;
import io.quorumlog.metadata.MetadataRecord.PartitionChange;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.admin.AdminRequest;
import io.quorumlog.protocol.admin.AdminRequest.ConfigChange;
import io.quorumlog.protocol.admin.AdminRequest.ConfigureResources;
import io.quorumlog.protocol.admin.AdminRequest.CreateTopics;
import io.quorumlog.protocol.admin.AdminRequest.DeleteTopics;
import io.quorumlog.protocol.admin.AdminRequest.GrowTopics;
import io.quorumlog.protocol.admin.AdminRequest.TopicConfiguration;
import io.quorumlog.protocol.admin.AdminRequest.TopicCreation;
import io.quorumlog.protocol.admin.AdminRequest.TopicGrowth;
import io.quorumlog.protocol.admin.TopicResult;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopicAdministrationTest {
  private final AdminFixture cluster =
      new AdminFixture(
              Map.of(
                  "num.partitions",
                  "4",
                  "max.partitions.per.request",
                  "100",
                  "max.partitions.per.cluster",
                  "150",
                  "cluster.initial.broker.count",
                  "4"))
          .addBrokers("a", "b", "c");

  @Test
  void refusesPartitionsBeyondTheReplicaLimitOfABroker() {
    AdminFixture limited =
        new AdminFixture(
                Map.of("max.replicas.per.broker", "10", "cluster.initial.broker.count", "4"))
            .addBrokers("a", "b", "c");
    limited.createTopic("first", 8, 3);

    assertThatThrownBy(() -> limited.createTopic("excessive", 3, 3))
        .hasMessageContaining("POLICY_VIOLATION");
    assertThat(limited.createTopic("last", 2, 3).getPartitionCount()).isEqualTo(2);
  }

  @Test
  void createsTopicWithDefaults() {
    TopicImage topic = cluster.createTopic("orders", -1, -1);

    assertThat(topic.getConfig().minInSyncReplicas()).isEqualTo(2);
    assertThat(AdminFixture.listPartitions(topic))
        .hasSize(4)
        .allSatisfy(
            partition -> {
              assertThat(partition.replicas())
                  .containsExactlyInAnyOrder(0, 1, 2)
                  .startsWith(partition.leaderId());
              assertThat(partition.isrMask()).isEqualTo(0b111);
            });
  }

  @ParameterizedTest
  @CsvSource({
    "orders.v1, 1, 1, TOPIC_ALREADY_EXISTS",
    "orders_v1, 1, 1, INVALID_TOPIC_EXCEPTION",
    "a_b_c_d_e_f_g.h, 1, 1, INVALID_TOPIC_EXCEPTION",
    "'', 1, 1, INVALID_TOPIC_EXCEPTION",
    ".., 1, 1, INVALID_TOPIC_EXCEPTION",
    "a/b, 1, 1, INVALID_TOPIC_EXCEPTION",
    "__consumer_offsets, 1, 1, INVALID_REQUEST",
    "__cluster_metadata, 1, 1, INVALID_REQUEST",
    "new, 0, 1, INVALID_PARTITIONS",
    "new, 1, 0, INVALID_REPLICATION_FACTOR",
    "new, 1, 4, INVALID_REPLICATION_FACTOR",
    "new, 2147483647, 1, POLICY_VIOLATION"
  })
  void refusesOneTopicAndCreatesTheOther(
      String name, int partitionCount, int replicationFactor, Errors expected) {
    cluster.createTopic("orders.v1", 1, 1);
    cluster.createTopic("a.b.c.d.e.f.g.h", 1, 1);

    assertThat(
            createTopics(
                cluster.describeTopic(name, partitionCount, replicationFactor),
                cluster.describeTopic("valid", 1, 1)))
        .containsExactly(expected, Errors.NONE);
    assertThat(cluster.image.getTopics()).hasSize(3);
  }

  @Test
  void refusesNamesThatConflictWithinOneRequest() {
    assertThat(
            createTopics(
                cluster.describeTopic("twice", 1, 1),
                cluster.describeTopic("twice", 2, 1),
                cluster.describeTopic("a.b", 1, 1),
                cluster.describeTopic("a_b", 1, 1)))
        .containsExactly(
            Errors.INVALID_REQUEST,
            Errors.INVALID_REQUEST,
            Errors.NONE,
            Errors.INVALID_TOPIC_EXCEPTION);
  }

  @Test
  void enforcesPartitionLimits() {
    assertThat(createTopics(cluster.describeTopic("a", 100, 1), cluster.describeTopic("b", 1, 1)))
        .containsExactly(Errors.NONE, Errors.POLICY_VIOLATION);
    assertThat(createTopics(cluster.describeTopic("c", 51, 1), cluster.describeTopic("d", 50, 1)))
        .containsExactly(Errors.POLICY_VIOLATION, Errors.NONE);
  }

  @Test
  void followsExplicitAssignmentAndLeavesFencedBrokersOutOfTheIsr() {
    cluster.fenceBroker(2);

    assertThat(createTopics(cluster.describeTopic("orders", -1, -1, new int[] {2, 0, 1})))
        .containsExactly(Errors.NONE);
    assertThat(cluster.image.getTopic("orders").getPartition(0))
        .isEqualTo(new PartitionState(new int[] {2, 0, 1}, 0, 0, 0, 0b110, 0, 0));
  }

  @Test
  void partitionThatStartsBelowMinIsrKeepsItsFencedReplicasEligible() {
    cluster.fenceBroker(1);
    cluster.fenceBroker(2);

    UUID topicId = cluster.createTopic("orders", 1, 3).getId();
    cluster.sendRequest(new GrowTopics(List.of(new TopicGrowth(topicId, 2, List.of())), false));

    assertThat(AdminFixture.listPartitions(cluster.image.getTopic(topicId)))
        .hasSize(2)
        .allMatch(partition -> partition.isrMask() == 0b001 && partition.elrMask() == 0b110);
  }

  @Test
  void refusesInvalidAssignments() {
    cluster.fenceBroker(2);

    assertThat(
            createTopics(
                cluster.describeTopic("empty", -1, -1, new int[0]),
                cluster.describeTopic("repeated", -1, -1, new int[] {0, 0}),
                cluster.describeTopic("unregistered", -1, -1, new int[] {0, 9}),
                cluster.describeTopic("fenced", -1, -1, new int[] {2}),
                cluster.describeTopic("uneven", -1, -1, new int[] {0}, new int[] {0, 1})))
        .containsOnly(Errors.INVALID_REPLICA_ASSIGNMENT);
    assertThat(createTopics(cluster.describeTopic("counted", 1, -1, new int[] {0})))
        .containsExactly(Errors.INVALID_REQUEST);
  }

  @Test
  void validationChangesNothing() {
    UUID topicId = cluster.createTopic("orders", 1, 3).getId();
    ClusterImage before = cluster.image;

    for (AdminRequest request :
        List.of(
            new CreateTopics(List.of(cluster.describeTopic("new", 2, 3)), true, ""),
            new GrowTopics(List.of(new TopicGrowth(topicId, 2, List.of())), true),
            new ConfigureResources(
                List.of(describeChange(topicId, "retention.ms", OpType.SET, "1")), true))) {
      assertThat(cluster.sendForErrors(request)).containsExactly(Errors.NONE);
    }
    assertThat(cluster.image).isSameAs(before);
  }

  @Test
  void requestRepeatedAfterFailoverGetsTheSameAnswerAndChangesNothing() {
    UUID topicId = cluster.createTopic("orders", 1, 2).getId();

    for (AdminRequest request :
        List.of(
            new CreateTopics(List.of(cluster.describeTopic("new", 2, 3)), false, ""),
            new GrowTopics(List.of(new TopicGrowth(topicId, 3, List.of())), false),
            new GrowTopics(List.of(new TopicGrowth(topicId, 4, List.of(new int[] {2, 1}))), false),
            new ConfigureResources(
                List.of(describeChange(topicId, "cleanup.policy", OpType.APPEND, "compact")),
                false),
            new DeleteTopics(List.of(topicId)))) {
      ClusterImage before = cluster.image;
      List<TopicResult> firstResults = cluster.sendRequest(request);
      ClusterImage after = cluster.image;
      cluster.failOverController();

      assertThat(after).isNotSameAs(before);
      assertThat(cluster.sendRequest(request)).isEqualTo(firstResults);
      assertThat(cluster.image).isSameAs(after);
    }
  }

  /**
   * Clients and brokers tell a recreated topic, whose epochs restart, from the old one by its id.
   */
  @Test
  void repeatsNeitherReuseADeletedIdNorDeleteASuccessor() {
    TopicCreation creation = cluster.describeTopic("orders", 1, 3);
    createTopics(creation);
    UUID deletedId = cluster.image.getTopic("orders").getId();
    var deletion = new DeleteTopics(List.of(deletedId));
    cluster.sendRequest(deletion);

    createTopics(creation);
    cluster.sendRequest(deletion);

    assertThat(cluster.image.getTopic("orders").getId()).isNotEqualTo(deletedId);
  }

  @Test
  void refusesGrowthWhoseAssignmentsDoNotMatch() {
    UUID topicId = cluster.createTopic("orders", 1, 2).getId();

    for (TopicGrowth growth :
        List.of(
            new TopicGrowth(topicId, 3, List.of(new int[] {0, 1})),
            new TopicGrowth(topicId, 2, List.of(new int[] {0})))) {
      assertThat(cluster.sendForErrors(new GrowTopics(List.of(growth), false)))
          .containsExactly(Errors.INVALID_REPLICA_ASSIGNMENT);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "segment.bytes, SET, 52428800, NONE",
    "retention.ms, SET, -1, NONE",
    "message.timestamp.type, SET, CreateTime, NONE",
    "cleanup.policy, SET, 'compact,delete', NONE",
    "leader.replication.throttled.replicas, SET, '0:1,1:2', NONE",
    "follower.replication.throttled.replicas, DELETE, , NONE",
    "unclean.leader.election.enable, SET, false, NONE",
    "unclean.leader.election.enable, SET, true, INVALID_CONFIG",
    "min.insync.replicas, SET, 0, INVALID_CONFIG",
    "cleanup.policy, APPEND, archive, INVALID_CONFIG",
    "retention.ms, APPEND, 1, INVALID_CONFIG",
    "retention.ms, SET, , INVALID_CONFIG",
    "no.such.key, SET, 1, INVALID_CONFIG"
  })
  void validatesConfiguration(String key, OpType operation, String value, Errors expected) {
    UUID topicId = cluster.createTopic("orders", 1, 3).getId();

    assertThat(configureTopic(topicId, key, operation, value)).isEqualTo(expected);
    assertThat(cluster.image.getTopic(topicId).getConfig().overrides().get(key))
        .isEqualTo(expected == Errors.NONE ? value : null);
  }

  @ParameterizedTest
  @CsvSource({"compact, APPEND, compact", "'compact,delete', SUBTRACT, delete"})
  void changesListFromClusterDefault(String defaultPolicy, OpType operation, String element) {
    cluster.applyRecords(
        List.of(
            new MetadataRecord.SetBrokerConfig(
                BrokerConfigs.CLUSTER_DEFAULT, Map.of("log.cleanup.policy", defaultPolicy))));
    UUID topicId = cluster.createTopic("orders", 1, 3).getId();

    assertThat(configureTopic(topicId, "cleanup.policy", operation, element))
        .isEqualTo(Errors.NONE);

    assertThat(cluster.image.getTopic(topicId).getConfig().overrides())
        .containsEntry("cleanup.policy", "compact");
  }

  @Test
  void lowerMinIsrLeavesTheReleaseOfTheElrToTheLeader() {
    UUID topicId = cluster.createTopic("orders", 2, 3).getId();
    int leaderId = cluster.image.getTopic(topicId).getLeaderId(0);
    cluster.applyRecords(
        List.of(
            new ChangePartitions(
                topicId,
                List.of(
                    new PartitionChange(0, leaderId, false, 0b001, 0b010, 0),
                    new PartitionChange(1, PartitionState.NO_LEADER, true, 0, 0b011, 0)))));
    long previousEndOffset = cluster.image.getEndOffset();

    configureTopic(topicId, "min.insync.replicas", OpType.SET, "1");

    assertThat(cluster.image.getEndOffset()).isEqualTo(previousEndOffset + 1);
    assertThat(AdminFixture.listPartitions(cluster.image.getTopic(topicId)))
        .extracting(PartitionState::elrMask)
        .containsExactly(0b010, 0b011);
  }

  @Test
  void createsOffsetsTopicOnceEnoughBrokersAreActiveAndProtectsIt() {
    cluster.createInternalTopics();
    assertThat(cluster.image.getTopics()).isEmpty();

    cluster.addBrokers("d").createInternalTopics();
    cluster.createInternalTopics();

    TopicImage topic = cluster.image.getTopic(TopicImage.OFFSETS_TOPIC_NAME);
    assertThat(topic.getPartitionCount()).isEqualTo(120);
    assertThat(topic.getConfig().retentionMillis()).isEqualTo(-1);
    assertThat(cluster.sendForErrors(new DeleteTopics(List.of(topic.getId()))))
        .containsExactly(Errors.INVALID_REQUEST);
    assertThat(
            cluster.sendForErrors(
                new GrowTopics(List.of(new TopicGrowth(topic.getId(), 121, List.of())), false)))
        .containsExactly(Errors.INVALID_REQUEST);
    assertThat(configureTopic(topic.getId(), "retention.ms", OpType.SET, "1"))
        .isEqualTo(Errors.INVALID_REQUEST);
  }

  private List<Errors> createTopics(TopicCreation... topics) {
    return cluster.sendForErrors(new CreateTopics(List.of(topics), false, ""));
  }

  private Errors configureTopic(UUID topicId, String key, OpType operation, String value) {
    return cluster
        .sendForErrors(
            new ConfigureResources(List.of(describeChange(topicId, key, operation, value)), false))
        .getFirst();
  }

  private static TopicConfiguration describeChange(
      UUID topicId, String key, OpType operation, String value) {
    return new TopicConfiguration(
        topicId, false, List.of(new ConfigChange(key, operation.id(), value)));
  }
}
