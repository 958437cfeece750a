package io.quorumlog.broker.admin;

import io.quorumlog.broker.admin.AdminForwarder.Translation;
import io.quorumlog.common.Uuids;
import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.protocol.Access;
import io.quorumlog.protocol.KafkaUuids;
import io.quorumlog.protocol.ListResponse;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.protocol.ResponseTables;
import io.quorumlog.protocol.ResponseWorker;
import io.quorumlog.protocol.admin.AdminRequest.ConfigChange;
import io.quorumlog.protocol.admin.AdminRequest.CreateTopics;
import io.quorumlog.protocol.admin.AdminRequest.TopicCreation;
import io.quorumlog.protocol.admin.TopicResult;
import io.quorumlog.protocol.admin.TopicResult.CreatedTopic;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableReplicaAssignment;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicConfigs;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;

/** Answers CreateTopics once this broker's image includes the new topics. */
final class CreateTopicsHandler {
  private final MetadataView view;
  private final AdminForwarder controller;
  private final ResponseWorker worker;
  private final RandomGenerator random;
  private final ObjectStoreCheck storeCheck;

  CreateTopicsHandler(
      MetadataView view,
      AdminForwarder controller,
      ResponseWorker worker,
      RandomGenerator random,
      ObjectStoreCheck storeCheck) {
    this.storeCheck = storeCheck;
    this.view = view;
    this.worker = worker;
    this.controller = controller;
    this.random = random;
  }

  void handleRequest(CreateTopicsRequestData request, RequestContext context) {
    Access access = context.getAccess();
    List<CreatableTopic> topics = List.copyOf(request.topics());
    Translation<CreatableTopic, TopicCreation> translation =
        new Translation<>(
            topics,
            topic -> convertTopic(topic, access),
            creation -> Math.max(creation.partitionCount(), creation.assignments().size()),
            creations ->
                new CreateTopics(
                    creations,
                    request.validateOnly(),
                    context.getSession().getPrincipal(),
                    request.validateOnly()
                        ? null
                        : context.findMutationQuota(ApiKeys.CREATE_TOPICS)));
    controller.resolveAndForwardItems(
        context,
        translation,
        request.timeoutMs(),
        results -> {
          BrokerConfigs configs = view.getImage().getBrokerConfigs();
          worker.sendConfigResponse(
              context, topics.size(), () -> buildResponse(results, access, configs));
        });
  }

  /** The topics exist by now, so a response that is too large omits only their configurations. */
  private static ListResponse<?> buildResponse(
      List<ItemResult<CreatableTopic>> results, Access access, BrokerConfigs configs) {
    return new ListResponse<>(
        convertResults(results, access, configs),
        CreateTopicsHandler::createEnvelope,
        error ->
            new ListResponse<>(
                convertResults(results, access, configs)
                    .map(topic -> omitConfigs(topic, error.error())),
                CreateTopicsHandler::createEnvelope));
  }

  private static Stream<CreatableTopicResult> convertResults(
      List<ItemResult<CreatableTopic>> results, Access access, BrokerConfigs configs) {
    return results.stream()
        .map(result -> convertResult(result.item().name(), result.outcome(), access, configs));
  }

  private static CreatableTopicResult omitConfigs(CreatableTopicResult topic, Errors error) {
    return topic.configs().isEmpty()
        ? topic
        : topic.setConfigs(List.of()).setTopicConfigErrorCode(error.code());
  }

  private static CreateTopicsResponseData createEnvelope(List<CreatableTopicResult> converted) {
    var response = new CreateTopicsResponseData();
    ResponseTables.fillByName(
        response.topics(), converted, CreatableTopicResult::name, CreatableTopicResult::setName);

    return response;
  }

  private TopicCreation convertTopic(CreatableTopic topic, Access access) {
    access.checkTopicCreation(topic.name());
    List<int[]> assignments = new ArrayList<>();
    for (int partitionIndex = 0; partitionIndex < topic.assignments().size(); partitionIndex++) {
      CreatableReplicaAssignment assignment = topic.assignments().find(partitionIndex);
      if (assignment == null) {
        throw Errors.INVALID_REPLICA_ASSIGNMENT.exception(
            "Partitions must be a consecutive sequence from 0, but %d is missing."
                .formatted(partitionIndex));
      }
      assignments.add(assignment.brokerIds().stream().mapToInt(Integer::intValue).toArray());
    }
    List<ConfigChange> configs =
        topic.configs().stream()
            .map(config -> new ConfigChange(config.name(), OpType.SET.id(), config.value()))
            .toList();
    storeCheck.checkChanges(configs);
    return new TopicCreation(
        Uuids.createRandomUuid(random).getMostSignificantBits(),
        topic.name(),
        topic.numPartitions(),
        topic.replicationFactor(),
        assignments,
        configs);
  }

  private static CreatableTopicResult convertResult(
      String name, TopicResult result, Access access, BrokerConfigs configs) {
    var converted =
        new CreatableTopicResult()
            .setName(name)
            .setErrorCode(result.errorCode())
            .setErrorMessage(result.errorMessage());
    CreatedTopic topic = result.createdTopic();
    if (topic != null
        && !access.isAllowed(AclOperation.DESCRIBE_CONFIGS, ResourceType.TOPIC, name)) {
      converted
          .setTopicId(KafkaUuids.convertToKafka(topic.topicId()))
          .setTopicConfigErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code());
    } else if (topic != null) {
      converted
          .setTopicId(KafkaUuids.convertToKafka(topic.topicId()))
          .setNumPartitions(topic.partitionCount())
          .setReplicationFactor((short) topic.replicationFactor());
      converted.setConfigs(
          ConfigEntry.listTopicEntries(name, topic.configOverrides(), configs).stream()
              .map(
                  entry ->
                      new CreatableTopicConfigs()
                          .setName(entry.getName())
                          .setValue(entry.getValue())
                          .setConfigSource(entry.getSource().id()))
              .toList());
    }
    return converted;
  }
}
