package io.quorumlog.bench.stress;

import static io.quorumlog.bench.stress.RequestEntries.createTable;

import io.quorumlog.bench.stress.LargestRequests.Shape;
import java.util.Collections;
import java.util.List;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AddRaftVoterRequestData;
import org.apache.kafka.common.message.AddRaftVoterRequestData.Listener;
import org.apache.kafka.common.message.AddRaftVoterRequestData.ListenerCollection;
import org.apache.kafka.common.message.AlterClientQuotasRequestData;
import org.apache.kafka.common.message.AlterClientQuotasRequestData.EntityData;
import org.apache.kafka.common.message.AlterClientQuotasRequestData.EntryData;
import org.apache.kafka.common.message.AlterClientQuotasRequestData.OpData;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterConfigsRequestData.AlterConfigsResource;
import org.apache.kafka.common.message.AlterConfigsRequestData.AlterConfigsResourceCollection;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData.ReassignablePartition;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData.ReassignableTopic;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData.ScramCredentialUpsertion;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.message.CreateAclsRequestData.AclCreation;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopicCollection;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicCollection;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DeleteAclsRequestData.DeleteAclsFilter;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DescribeClientQuotasRequestData;
import org.apache.kafka.common.message.DescribeClientQuotasRequestData.ComponentData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeQuorumRequestData;
import org.apache.kafka.common.message.DescribeQuorumRequestData.TopicData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsRequestData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsRequestData.UserName;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.ElectLeadersRequestData.TopicPartitions;
import org.apache.kafka.common.message.ElectLeadersRequestData.TopicPartitionsCollection;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterableConfig;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterableConfigCollection;
import org.apache.kafka.common.message.ListConfigResourcesRequestData;
import org.apache.kafka.common.message.ListPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.ListPartitionReassignmentsRequestData.ListPartitionReassignmentsTopics;
import org.apache.kafka.common.message.UpdateFeaturesRequestData;
import org.apache.kafka.common.message.UpdateFeaturesRequestData.FeatureUpdateKey;
import org.apache.kafka.common.message.UpdateFeaturesRequestData.FeatureUpdateKeyCollection;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.resource.ResourceType;

/**
 * The requests that read or change the cluster's metadata. The created topics are deleted again.
 */
final class AdminRequestShapes {
  static final List<Shape> ALL =
      List.of(
          new Shape(
              ApiKeys.DESCRIBE_CONFIGS,
              4,
              false,
              entries ->
                  new DescribeConfigsRequestData()
                      .setIncludeDocumentation(true)
                      .setResources(
                          entries
                              .streamTopicNames()
                              .map(
                                  name ->
                                      new DescribeConfigsResource()
                                          .setResourceType(ConfigResource.Type.TOPIC.id())
                                          .setResourceName(name))
                              .toList())),
          new Shape(
              ApiKeys.ALTER_CONFIGS,
              2,
              false,
              entries ->
                  new AlterConfigsRequestData()
                      .setResources(
                          createTable(
                              AlterConfigsResourceCollection::new,
                              entries
                                  .streamTopicNames()
                                  .map(
                                      name ->
                                          new AlterConfigsResource()
                                              .setResourceType(ConfigResource.Type.TOPIC.id())
                                              .setResourceName(name))
                                  .toList()))),
          new Shape(
              ApiKeys.INCREMENTAL_ALTER_CONFIGS,
              1,
              false,
              entries ->
                  new IncrementalAlterConfigsRequestData()
                      .setResources(
                          createTable(
                              IncrementalAlterConfigsRequestData.AlterConfigsResourceCollection
                                  ::new,
                              entries
                                  .streamTopicNames()
                                  .map(
                                      name ->
                                          new IncrementalAlterConfigsRequestData
                                                  .AlterConfigsResource()
                                              .setResourceType(ConfigResource.Type.TOPIC.id())
                                              .setResourceName(name)
                                              .setConfigs(
                                                  createTable(
                                                      AlterableConfigCollection::new,
                                                      List.of(
                                                          new AlterableConfig()
                                                              .setName("retention.ms")
                                                              .setValue("86400000")))))
                                  .toList()))),
          new Shape(
              ApiKeys.LIST_CONFIG_RESOURCES,
              1,
              false,
              entries ->
                  new ListConfigResourcesRequestData()
                      .setResourceTypes(
                          Collections.nCopies(entries.count(), ConfigResource.Type.TOPIC.id()))),
          new Shape(
              ApiKeys.ELECT_LEADERS,
              2,
              false,
              entries ->
                  new ElectLeadersRequestData()
                      .setTopicPartitions(
                          createTable(
                              TopicPartitionsCollection::new,
                              entries.mapPartitions(
                                  Integer::valueOf,
                                  (name, indexes) ->
                                      new TopicPartitions()
                                          .setTopic(name)
                                          .setPartitions(indexes))))),
          new Shape(
              ApiKeys.ALTER_PARTITION_REASSIGNMENTS,
              0,
              false,
              entries ->
                  new AlterPartitionReassignmentsRequestData()
                      .setTopics(
                          entries.mapPartitions(
                              index ->
                                  new ReassignablePartition()
                                      .setPartitionIndex(index)
                                      .setReplicas(null),
                              (name, partitions) ->
                                  new ReassignableTopic()
                                      .setName(name)
                                      .setPartitions(partitions)))),
          new Shape(
              ApiKeys.LIST_PARTITION_REASSIGNMENTS,
              0,
              false,
              entries ->
                  new ListPartitionReassignmentsRequestData()
                      .setTopics(
                          entries.mapPartitions(
                              Integer::valueOf,
                              (name, indexes) ->
                                  new ListPartitionReassignmentsTopics()
                                      .setName(name)
                                      .setPartitionIndexes(indexes)))),
          new Shape(
              ApiKeys.CREATE_TOPICS,
              7,
              false,
              entries ->
                  new CreateTopicsRequestData()
                      .setTopics(
                          createTable(
                              CreatableTopicCollection::new,
                              entries
                                  .streamNewNames()
                                  .map(
                                      name ->
                                          new CreatableTopic()
                                              .setName(name)
                                              .setNumPartitions(1)
                                              .setReplicationFactor((short) 1))
                                  .toList()))),
          new Shape(
              ApiKeys.CREATE_PARTITIONS,
              3,
              false,
              entries ->
                  new CreatePartitionsRequestData()
                      .setValidateOnly(true)
                      .setTopics(
                          createTable(
                              CreatePartitionsTopicCollection::new,
                              entries
                                  .streamNewNames()
                                  .map(
                                      name ->
                                          new CreatePartitionsTopic()
                                              .setName(name)
                                              .setCount(2)
                                              .setAssignments(null))
                                  .toList()))),
          new Shape(
              ApiKeys.DELETE_TOPICS,
              5,
              false,
              entries ->
                  new DeleteTopicsRequestData().setTopicNames(entries.streamNewNames().toList())),
          new Shape(
              ApiKeys.CREATE_ACLS,
              3,
              false,
              entries ->
                  new CreateAclsRequestData()
                      .setCreations(
                          entries
                              .streamNewNames()
                              .map(
                                  name ->
                                      new AclCreation()
                                          .setResourceType(ResourceType.TOPIC.code())
                                          .setResourceName(name)
                                          .setPrincipal("User:" + name)
                                          .setHost("*")
                                          .setOperation(AclOperation.READ.code())
                                          .setPermissionType(AclPermissionType.ALLOW.code()))
                              .toList())),
          new Shape(
              ApiKeys.DELETE_ACLS,
              3,
              false,
              entries ->
                  new DeleteAclsRequestData()
                      .setFilters(
                          entries
                              .streamNewNames()
                              .map(
                                  name ->
                                      new DeleteAclsFilter()
                                          .setResourceTypeFilter(ResourceType.TOPIC.code())
                                          .setResourceNameFilter(name)
                                          .setPrincipalFilter(null)
                                          .setHostFilter(null)
                                          .setOperation(AclOperation.ANY.code())
                                          .setPermissionType(AclPermissionType.ANY.code()))
                              .toList())),
          new Shape(
              ApiKeys.ALTER_CLIENT_QUOTAS,
              1,
              false,
              entries ->
                  new AlterClientQuotasRequestData()
                      .setEntries(
                          entries
                              .streamNewNames()
                              .map(
                                  name ->
                                      new EntryData()
                                          .setEntity(
                                              List.of(
                                                  new EntityData()
                                                      .setEntityType("client-id")
                                                      .setEntityName(name)))
                                          .setOps(
                                              List.of(
                                                  new OpData()
                                                      .setKey("producer_byte_rate")
                                                      .setValue(1e6))))
                              .toList())),
          new Shape(
              ApiKeys.DESCRIBE_CLIENT_QUOTAS,
              1,
              false,
              entries ->
                  new DescribeClientQuotasRequestData()
                      .setComponents(
                          entries
                              .streamNewNames()
                              .map(
                                  name ->
                                      new ComponentData().setEntityType("client-id").setMatch(name))
                              .toList())),
          new Shape(
              ApiKeys.ALTER_USER_SCRAM_CREDENTIALS,
              0,
              false,
              entries ->
                  new AlterUserScramCredentialsRequestData()
                      .setUpsertions(
                          entries
                              .streamNewNames()
                              .map(
                                  name ->
                                      new ScramCredentialUpsertion()
                                          .setName(name)
                                          .setMechanism((byte) 1)
                                          .setIterations(4096)
                                          .setSalt(new byte[16])
                                          .setSaltedPassword(new byte[32]))
                              .toList())),
          new Shape(
              ApiKeys.DESCRIBE_USER_SCRAM_CREDENTIALS,
              0,
              false,
              entries ->
                  new DescribeUserScramCredentialsRequestData()
                      .setUsers(
                          entries
                              .streamNewNames()
                              .map(name -> new UserName().setName(name))
                              .toList())),
          new Shape(
              ApiKeys.UPDATE_FEATURES,
              1,
              false,
              entries ->
                  new UpdateFeaturesRequestData()
                      .setValidateOnly(true)
                      .setFeatureUpdates(
                          createTable(
                              FeatureUpdateKeyCollection::new,
                              entries
                                  .streamNewNames()
                                  .map(name -> new FeatureUpdateKey().setFeature(name))
                                  .toList()))),
          new Shape(
              ApiKeys.DESCRIBE_QUORUM,
              2,
              false,
              entries ->
                  new DescribeQuorumRequestData()
                      .setTopics(
                          entries
                              .streamNewNames()
                              .map(name -> new TopicData().setTopicName(name))
                              .toList())),
          new Shape(
              ApiKeys.ADD_RAFT_VOTER,
              0,
              false,
              entries ->
                  new AddRaftVoterRequestData()
                      .setClusterId("another-cluster")
                      .setVoterId(-1)
                      .setListeners(
                          createTable(
                              ListenerCollection::new,
                              entries
                                  .streamNewNames()
                                  .map(name -> new Listener().setName(name))
                                  .toList()))));

  private AdminRequestShapes() {}
}
