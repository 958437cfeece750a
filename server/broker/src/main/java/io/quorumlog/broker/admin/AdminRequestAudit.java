package io.quorumlog.broker.admin;

import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.Acl;
import io.quorumlog.metadata.ClientQuota;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.ScramMechanism;
import io.quorumlog.metadata.SecurityChange;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.AuditLine;
import io.quorumlog.protocol.KafkaUuids;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.protocol.admin.AdminRequest;
import io.quorumlog.protocol.admin.AdminRequest.ConfigChange;
import io.quorumlog.protocol.admin.TopicResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.protocol.Errors;

/**
 * Writes the audit lines of one forwarded request.
 *
 * @param image from before the request, so that it has the names of deleted topics
 */
record AdminRequestAudit(RequestContext context, ClusterImage image) {
  /** Bounds the line of a request that repeats keys. A topic has about 30. */
  static final int MAX_CONFIG_FIELD_COUNT = 64;

  void logResults(AdminRequest request, List<TopicResult> results) {
    for (int index = 0; index < results.size(); index++) {
      Errors error = Errors.forCode(results.get(index).errorCode());
      if (AuditLine.mayHaveTakenEffect(error)) {
        describeItem(request, index, results.get(index)).forEach(line -> line.logResult(error));
      }
    }
  }

  /** Omits the values of changes that are not validated, since an unknown key may be a password. */
  static AuditLine addConfigs(AuditLine line, List<ConfigChange> changes, boolean isValidated) {
    for (ConfigChange change :
        changes.subList(0, Math.min(changes.size(), MAX_CONFIG_FIELD_COUNT))) {
      OpType operation = OpType.forId((byte) change.operationId());
      line.addField(
          operation == null ? "config" : operation.name().toLowerCase(Locale.ROOT),
          isValidated && operation != OpType.DELETE
              ? change.key() + "=" + change.value()
              : change.key());
    }
    return line;
  }

  private List<AuditLine> describeItem(AdminRequest request, int index, TopicResult result) {
    boolean isValidated = result.errorCode() == Errors.NONE.code();
    return switch (request) {
      case AdminRequest.Synchronize _,
          AdminRequest.SetStoreLocation _,
          AdminRequest.CompleteRemoteDeletion _ ->
          List.of();
      case AdminRequest.CreateTopics creation ->
          creation.validateOnly()
              ? List.of()
              : List.of(describeCreation(creation.topics().get(index), result));
      case AdminRequest.GrowTopics growth ->
          growth.validateOnly()
              ? List.of()
              : List.of(
                  startTopicLine("create_partitions", growth.topics().get(index).topicId())
                      .addField("partitions", growth.topics().get(index).partitionCount()));
      case AdminRequest.ConfigureResources change ->
          change.validateOnly()
              ? List.of()
              : List.of(describeConfiguration(change.resources().get(index), isValidated));
      case AdminRequest.DeleteTopics deletion ->
          List.of(startTopicLine("delete_topic", deletion.topicIds().get(index)));
      case AdminRequest.ElectLeaders election ->
          List.of(
              startPartitionLine("elect_leader", election.partitionIds().get(index))
                  .addField("type", election.isPreferred() ? "preferred" : "unclean"));
      case AdminRequest.UnregisterBrokers(List<Integer> brokerIds) ->
          List.of(describeUnregistration(brokerIds.get(index)));
      case AdminRequest.UnregisterEmptyBrokers(List<Integer> brokerIds) ->
          List.of(describeUnregistration(brokerIds.get(index)));
      case AdminRequest.ReassignPartitions reassignment ->
          List.of(describeReassignment(reassignment.partitions().get(index)));
      case AdminRequest.ChangeSecurity(List<List<byte[]>> items) -> {
        List<AuditLine> lines = new ArrayList<>();
        for (byte[] bytes : items.get(index)) {
          lines.add(describeSecurityChange(SecurityChange.CODEC.decodeFromBytes(bytes)));
        }
        yield lines;
      }
    };
  }

  private AuditLine describeCreation(AdminRequest.TopicCreation creation, TopicResult result) {
    var line = new AuditLine("create_topic", context).addField("topic", creation.name());
    TopicResult.CreatedTopic topic = result.createdTopic();
    if (topic != null) {
      line.addField("partitions", topic.partitionCount())
          .addField("replication_factor", topic.replicationFactor());
    }
    return addConfigs(line, creation.configs(), topic != null);
  }

  private AuditLine describeConfiguration(
      AdminRequest.ResourceConfiguration resource, boolean isValidated) {
    String action = resource.replacesAll() ? "replace_configs" : "alter_configs";
    AuditLine line =
        switch (resource) {
          case AdminRequest.TopicConfiguration topic -> startTopicLine(action, topic.topicId());
          case AdminRequest.BrokerConfiguration broker ->
              new AuditLine(action, context)
                  .addField("broker", broker.brokerId() < 0 ? "default" : broker.brokerId());
        };
    return addConfigs(line, resource.changes(), isValidated);
  }

  private AuditLine describeUnregistration(int brokerId) {
    return new AuditLine("unregister_broker", context).addField("broker", brokerId);
  }

  private AuditLine describeReassignment(AdminRequest.PartitionReassignment partition) {
    return startPartitionLine(
            partition.isCancellation() ? "cancel_reassignment" : "reassign_partition",
            partition.partitionId())
        .addField(
            "replicas",
            Arrays.stream(partition.replicas())
                .mapToObj(Integer::toString)
                .collect(Collectors.joining(",")));
  }

  private AuditLine describeSecurityChange(SecurityChange change) {
    return switch (change) {
      case SecurityChange.SetCredential(var credential) ->
          describeCredential("set_credential", credential.userName(), credential.mechanism());
      case SecurityChange.RemoveCredential(String userName, ScramMechanism mechanism) ->
          describeCredential("delete_credential", userName, mechanism);
      case SecurityChange.AddAcl(Acl acl) -> describeAcl("create_acl", acl);
      case SecurityChange.RemoveAcl(Acl acl) -> describeAcl("delete_acl", acl);
      case SecurityChange.SetQuota(ClientQuota quota) ->
          describeQuota("set_quota", quota.key())
              .addField("value", quota.getConfigValue().toPlainString());
      case SecurityChange.RemoveQuota(ClientQuota.Key key) -> describeQuota("delete_quota", key);
    };
  }

  private AuditLine describeCredential(String action, String userName, ScramMechanism mechanism) {
    return new AuditLine(action, context)
        .addField("user", userName)
        .addField("mechanism", mechanism.getSaslName());
  }

  private AuditLine describeAcl(String action, Acl acl) {
    AclBinding binding = AclHandler.convertToBinding(acl);
    return new AuditLine(action, context)
        .addField("acl_principal", acl.principal())
        .addField("acl_host", acl.host())
        .addField("permission", binding.entry().permissionType())
        .addField("operation", binding.entry().operation())
        .addField("resource_type", binding.pattern().resourceType())
        .addField("pattern_type", binding.pattern().patternType())
        .addField("resource", acl.resourceName());
  }

  private AuditLine describeQuota(String action, ClientQuota.Key key) {
    var line = new AuditLine(action, context);
    for (var part : ClientQuotaHandler.listEntityParts(key)) {
      line.addField(
          "quota_" + part.entityType().replace('-', '_'),
          part.entityName() == null ? "<default>" : part.entityName());
    }
    return line.addField("quota", key.kind().getConfigName());
  }

  private AuditLine startPartitionLine(String action, PartitionId partitionId) {
    return startTopicLine(action, partitionId.topicId())
        .addField("partition", partitionId.partitionIndex());
  }

  private AuditLine startTopicLine(String action, UUID topicId) {
    TopicImage topic = image.getTopic(topicId);
    var line = new AuditLine(action, context);
    return topic == null
        ? line.addField("topic_id", KafkaUuids.convertToKafka(topicId))
        : line.addField("topic", topic.getName());
  }
}
