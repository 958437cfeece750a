package io.quorumlog.systemtests.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.quorumlog.common.FeatureLevels;
import java.io.IOException;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddRaftVoterRequestData;
import org.apache.kafka.common.message.AlterReplicaLogDirsRequestData;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.RemoveRaftVoterRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.UnregisterBrokerRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * One request of each API that is valid in all its versions.
 *
 * @param name of a topic with one partition on broker 1, and of a group that has an offset for it
 */
record SampleRequests(String name, Uuid topicId) {
  private static final int TIMEOUT_MILLIS = 30_000;
  private static final byte TOPIC_TYPE = ConfigResource.Type.TOPIC.id();

  ApiMessage createRequest(ApiKeys apiKey, int version) {
    return switch (apiKey) {
      case PRODUCE ->
          createProduce(
              MemoryRecords.withRecords(
                  Compression.NONE, new SimpleRecord(System.currentTimeMillis(), new byte[1])));
      case FETCH ->
          new FetchRequestData()
              .setMaxBytes(1000)
              .setTopics(
                  List.of(
                      new FetchRequestData.FetchTopic()
                          .setTopic(name)
                          .setTopicId(topicId)
                          .setPartitions(
                              List.of(
                                  new FetchRequestData.FetchPartition()
                                      .setPartitionMaxBytes(1000)))));
      case OFFSET_FETCH ->
          version < 8
              ? parseRequest(
                  apiKey,
                  1,
                  "{'groupId': NAME, 'topics': [{'name': NAME, 'partitionIndexes': [0]}]}")
              : new OffsetFetchRequestData()
                  .setGroups(
                      List.of(
                          new OffsetFetchRequestData.OffsetFetchRequestGroup()
                              .setGroupId(name)
                              .setTopics(
                                  List.of(
                                      new OffsetFetchRequestData.OffsetFetchRequestTopics()
                                          .setName(name)
                                          .setTopicId(topicId)
                                          .setPartitionIndexes(List.of(0))))));
      case OFFSET_COMMIT ->
          new OffsetCommitRequestData()
              .setGroupId(name)
              .setTopics(
                  List.of(
                      new OffsetCommitRequestData.OffsetCommitRequestTopic()
                          .setName(name)
                          .setTopicId(topicId)
                          .setPartitions(
                              List.of(
                                  new OffsetCommitRequestData.OffsetCommitRequestPartition()))));
      case FIND_COORDINATOR ->
          version < 4
              ? new FindCoordinatorRequestData().setKey(name)
              : new FindCoordinatorRequestData().setCoordinatorKeys(List.of(name));
      case JOIN_GROUP -> createJoin("");
      case SYNC_GROUP -> new SyncGroupRequestData().setGroupId(name).setMemberId("absent");
      case HEARTBEAT -> new HeartbeatRequestData().setGroupId(name).setMemberId("absent");
      case LEAVE_GROUP -> createLeave("absent", version);
      case CONSUMER_GROUP_HEARTBEAT ->
          new ConsumerGroupHeartbeatRequestData()
              .setGroupId(name)
              .setMemberId(topicId.toString())
              .setRebalanceTimeoutMs(TIMEOUT_MILLIS)
              .setSubscribedTopicNames(List.of(name))
              .setTopicPartitions(List.of());
      case CONSUMER_GROUP_DESCRIBE ->
          new ConsumerGroupDescribeRequestData().setGroupIds(List.of(name));
      case DESCRIBE_GROUPS -> new DescribeGroupsRequestData().setGroups(List.of(name));
      case DELETE_GROUPS -> new DeleteGroupsRequestData().setGroupsNames(List.of(name));
      case INIT_PRODUCER_ID -> new InitProducerIdRequestData().setTransactionalId(null);
      case ADD_PARTITIONS_TO_TXN ->
          parseRequest(
              apiKey,
              0,
              "{'v3AndBelowTransactionalId': NAME, 'v3AndBelowProducerId': 1, 'v3AndBelowProducerEpoch': 0, 'v3AndBelowTopics': [{'name': NAME, 'partitions': [0]}]}");
      case ADD_OFFSETS_TO_TXN ->
          new AddOffsetsToTxnRequestData().setTransactionalId(name).setGroupId(name);
      case END_TXN -> new EndTxnRequestData().setTransactionalId(name);
      case TXN_OFFSET_COMMIT ->
          parseRequest(
              apiKey,
              0,
              "{'transactionalId': NAME, 'groupId': NAME, 'producerId': 1, 'producerEpoch': 0, 'topics': [{'name': NAME, 'partitions': [{'partitionIndex': 0, 'committedOffset': 0, 'committedMetadata': ''}]}]}");
      case DESCRIBE_TRANSACTIONS ->
          new DescribeTransactionsRequestData().setTransactionalIds(List.of(name));
      case DELETE_TOPICS ->
          version < 6
              ? new DeleteTopicsRequestData()
                  .setTimeoutMs(TIMEOUT_MILLIS)
                  .setTopicNames(List.of(name))
              : new DeleteTopicsRequestData()
                  .setTimeoutMs(TIMEOUT_MILLIS)
                  .setTopics(
                      List.of(new DeleteTopicsRequestData.DeleteTopicState().setTopicId(topicId)));
      case DESCRIBE_CONFIGS ->
          new DescribeConfigsRequestData()
              .setIncludeSynonyms(true)
              .setResources(
                  List.of(
                      new DescribeConfigsRequestData.DescribeConfigsResource()
                          .setResourceType(TOPIC_TYPE)
                          .setResourceName(name)));
      case ALTER_REPLICA_LOG_DIRS -> createDirectoryChange();
      case DESCRIBE_LOG_DIRS -> new DescribeLogDirsRequestData().setTopics(null);
      case UNREGISTER_BROKER -> new UnregisterBrokerRequestData().setBrokerId(99);
      case ALTER_USER_SCRAM_CREDENTIALS ->
          new AlterUserScramCredentialsRequestData()
              .setUpsertions(
                  List.of(
                      new AlterUserScramCredentialsRequestData.ScramCredentialUpsertion()
                          .setName(name)
                          .setMechanism((byte) 1)
                          .setIterations(4096)
                          .setSalt(new byte[8])
                          .setSaltedPassword(new byte[32])));
      case METADATA -> parseRequest(apiKey, 0, "{'topics': [{'name': NAME}]}");
      case LIST_OFFSETS ->
          parseRequest(
              apiKey,
              1,
              "{'replicaId': -1, 'topics': [{'name': NAME, 'partitions': [{'partitionIndex': 0, 'timestamp': %d}]}]}"
                  .formatted(version < 8 ? -1 : -4));
      case OFFSET_FOR_LEADER_EPOCH ->
          parseRequest(
              apiKey,
              2,
              "{'topics': [{'topic': NAME, 'partitions': [{'partition': 0, 'currentLeaderEpoch': -1, 'leaderEpoch': 0}]}]}");
      case DELETE_RECORDS ->
          parseRequest(
              apiKey,
              0,
              "{'timeoutMs': 30000, 'topics': [{'name': NAME, 'partitions': [{'partitionIndex': 0, 'offset': 0}]}]}");
      case DESCRIBE_PRODUCERS ->
          parseRequest(apiKey, 0, "{'topics': [{'name': NAME, 'partitionIndexes': [0]}]}");
      case WRITE_TXN_MARKERS ->
          parseRequest(
              apiKey,
              1,
              "{'markers': [{'producerId': 1, 'producerEpoch': 0, 'transactionResult': false, 'coordinatorEpoch': 0, 'topics': [{'name': NAME, 'partitionIndexes': [0]}]}]}");
      case OFFSET_DELETE ->
          parseRequest(
              apiKey,
              0,
              "{'groupId': NAME, 'topics': [{'name': NAME, 'partitions': [{'partitionIndex': 0}]}]}");
      case CREATE_TOPICS ->
          parseRequest(
              apiKey,
              2,
              "{'timeoutMs': 30000, 'validateOnly': false, 'topics': [{'name': '%s-new', 'numPartitions': 1, 'replicationFactor': 1, 'assignments': [], 'configs': []}]}"
                  .formatted(name));
      case CREATE_PARTITIONS ->
          parseRequest(
              apiKey,
              0,
              "{'timeoutMs': 30000, 'validateOnly': false, 'topics': [{'name': NAME, 'count': 2, 'assignments': null}]}");
      case ALTER_CONFIGS, INCREMENTAL_ALTER_CONFIGS ->
          parseRequest(
              apiKey,
              0,
              "{'validateOnly': false, 'resources': [{'resourceType': 2, 'resourceName': NAME, 'configs': [{'name': 'retention.ms', 'configOperation': 0, 'value': '9000000'}]}]}");
      case ELECT_LEADERS ->
          parseRequest(
              apiKey,
              0,
              "{'timeoutMs': 30000, 'topicPartitions': [{'topic': NAME, 'partitions': [0]}]}");
      case ALTER_PARTITION_REASSIGNMENTS ->
          parseRequest(
              apiKey,
              0,
              "{'timeoutMs': 30000, 'topics': [{'name': NAME, 'partitions': [{'partitionIndex': 0, 'replicas': [1]}]}]}");
      case DESCRIBE_QUORUM ->
          parseRequest(
              apiKey,
              0,
              "{'topics': [{'topicName': '__cluster_metadata', 'partitions': [{'partitionIndex': 0}]}]}");
      case ALTER_CLIENT_QUOTAS ->
          parseRequest(
              apiKey,
              0,
              "{'validateOnly': false, 'entries': [{'entity': [{'entityType': 'user', 'entityName': NAME}], 'ops': [{'key': 'producer_byte_rate', 'value': 1000.0, 'remove': false}]}]}");
      case CREATE_ACLS ->
          parseRequest(
              apiKey,
              1,
              "{'creations': [{'resourceType': 2, 'resourceName': NAME, 'resourcePatternType': 3, 'principal': 'User:other', 'host': '*', 'operation': 3, 'permissionType': 3}]}");
      case DESCRIBE_ACLS -> parseRequest(apiKey, 1, formatAclFilter("User:ANONYMOUS"));
      case DELETE_ACLS ->
          parseRequest(apiKey, 1, "{'filters': [%s]}".formatted(formatAclFilter("User:other")));
      case UPDATE_FEATURES ->
          parseRequest(
              apiKey,
              0,
              "{'timeoutMs': 30000, 'featureUpdates': [{'feature': '%s', 'maxVersionLevel': 999, 'allowDowngrade': false}]}"
                  .formatted(FeatureLevels.FEATURE_NAME));
      case ADD_RAFT_VOTER ->
          new AddRaftVoterRequestData()
              .setClusterId(null)
              .setTimeoutMs(TIMEOUT_MILLIS)
              .setVoterId(99);
      case REMOVE_RAFT_VOTER -> new RemoveRaftVoterRequestData().setClusterId(null).setVoterId(99);
      case API_VERSIONS,
          SASL_HANDSHAKE,
          SASL_AUTHENTICATE,
          DESCRIBE_CLUSTER,
          LIST_GROUPS,
          LIST_TRANSACTIONS,
          LIST_CONFIG_RESOURCES,
          LIST_PARTITION_REASSIGNMENTS,
          DESCRIBE_CLIENT_QUOTAS,
          DESCRIBE_USER_SCRAM_CREDENTIALS ->
          apiKey.messageType.newRequest();
      default -> throw new AssertionError("add a sample request for " + apiKey);
    };
  }

  /** Returns the outcome of the sample request for a client that has the rights. */
  static Errors getExpectedError(ApiKeys apiKey) {
    return switch (apiKey) {
      case ALTER_REPLICA_LOG_DIRS -> Errors.LOG_DIR_NOT_FOUND;
      case SYNC_GROUP, HEARTBEAT, LEAVE_GROUP -> Errors.UNKNOWN_MEMBER_ID;
      case SASL_HANDSHAKE, SASL_AUTHENTICATE -> Errors.ILLEGAL_SASL_STATE;
      case ADD_PARTITIONS_TO_TXN, ADD_OFFSETS_TO_TXN, END_TXN, TXN_OFFSET_COMMIT ->
          Errors.INVALID_PRODUCER_ID_MAPPING;
      case DESCRIBE_TRANSACTIONS -> Errors.TRANSACTIONAL_ID_NOT_FOUND;
      case ELECT_LEADERS -> Errors.ELECTION_NOT_NEEDED;
      case UNREGISTER_BROKER -> Errors.BROKER_ID_NOT_REGISTERED;
      case UPDATE_FEATURES -> Errors.INVALID_UPDATE_VERSION;
      case ADD_RAFT_VOTER -> Errors.INVALID_REQUEST;
      case REMOVE_RAFT_VOTER -> Errors.VOTER_NOT_FOUND;
      default -> Errors.NONE;
    };
  }

  ProduceRequestData createProduce(MemoryRecords records) {
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(TIMEOUT_MILLIS);
    request
        .topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setTopicId(topicId)
                .setName(name)
                .setTopicId(topicId)
                .setPartitionData(
                    List.of(new ProduceRequestData.PartitionProduceData().setRecords(records))));
    return request;
  }

  ApiMessage createJoin(String memberId) {
    return parseRequest(
        ApiKeys.JOIN_GROUP,
        1,
        "{'groupId': NAME, 'sessionTimeoutMs': 30000, 'rebalanceTimeoutMs': 30000, 'memberId': '%s', 'protocolType': 'test', 'protocols': [{'name': 'range', 'metadata': 'AQ=='}]}"
            .formatted(memberId));
  }

  ApiMessage createLeave(String memberId, int version) {
    var request = new LeaveGroupRequestData().setGroupId(name);
    return version < 3
        ? request.setMemberId(memberId)
        : request.setMembers(
            List.of(new LeaveGroupRequestData.MemberIdentity().setMemberId(memberId)));
  }

  private static String formatAclFilter(String principal) {
    return "{'resourceTypeFilter': 1, 'resourceNameFilter': null, 'patternTypeFilter': 1, 'principalFilter': '%s', 'hostFilter': null, 'operation': 1, 'permissionType': 1}"
        .formatted(principal);
  }

  /** Reads the fields that {@code jsonVersion} has with Kafka's generated JSON converter. */
  private ApiMessage parseRequest(ApiKeys apiKey, int jsonVersion, String json) {
    try {
      JsonNode fields =
          new ObjectMapper().readTree(json.replace("NAME", "'" + name + "'").replace('\'', '"'));
      return (ApiMessage)
          Class.forName(apiKey.messageType.newRequest().getClass().getName() + "JsonConverter")
              .getMethod("read", JsonNode.class, short.class)
              .invoke(null, fields, (short) jsonVersion);
    } catch (IOException | ReflectiveOperationException e) {
      throw new IllegalArgumentException("invalid sample of %s: %s".formatted(apiKey, json), e);
    }
  }

  private AlterReplicaLogDirsRequestData createDirectoryChange() {
    var directory = new AlterReplicaLogDirsRequestData.AlterReplicaLogDir().setPath("/absent");
    directory
        .topics()
        .add(
            new AlterReplicaLogDirsRequestData.AlterReplicaLogDirTopic()
                .setName(name)
                .setPartitions(List.of(0)));
    var request = new AlterReplicaLogDirsRequestData();
    request.dirs().add(directory);
    return request;
  }
}
