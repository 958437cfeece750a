package io.quorumlog.broker.admin;

import io.quorumlog.broker.admin.AdminForwarder.Translation;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.Access;
import io.quorumlog.protocol.KafkaUuids;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.protocol.ResponseTables;
import io.quorumlog.protocol.ResponseWorker;
import io.quorumlog.protocol.admin.AdminRequest.DeleteTopics;
import io.quorumlog.protocol.admin.TopicResult;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData.DeleteTopicState;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/** Answers DeleteTopics, by name or by id. */
final class DeleteTopicsHandler {
  /** The first version whose clients know TOPIC_DELETION_DISABLED. */
  private static final int DISABLED_ERROR_VERSION = 3;

  private final AdminForwarder controller;
  private final ResponseWorker worker;
  private final boolean isDeletionEnabled;

  DeleteTopicsHandler(AdminForwarder controller, ResponseWorker worker, boolean isDeletionEnabled) {
    this.isDeletionEnabled = isDeletionEnabled;
    this.controller = controller;
    this.worker = worker;
  }

  void handleRequest(DeleteTopicsRequestData request, RequestContext context) {
    worker.runSizedTask(
        context,
        request.topicNames().size() + request.topics().size(),
        () -> createEntries(request),
        topics -> deleteTopics(topics, request.timeoutMs(), context));
  }

  private static List<DeletableTopicResult> createEntries(DeleteTopicsRequestData request) {
    List<DeletableTopicResult> topics = new ArrayList<>();
    for (String name : request.topicNames()) {
      topics.add(new DeletableTopicResult().setName(name));
    }
    for (DeleteTopicState topic : request.topics()) {
      topics.add(new DeletableTopicResult().setName(topic.name()).setTopicId(topic.topicId()));
    }
    return topics;
  }

  private void deleteTopics(
      List<DeletableTopicResult> topics, int timeoutMillis, RequestContext context) {
    if (!isDeletionEnabled) {
      TopicResult refusal =
          TopicResult.createFailure(
              context.getApiVersion() < DISABLED_ERROR_VERSION
                  ? Errors.INVALID_REQUEST
                  : Errors.TOPIC_DELETION_DISABLED,
              "Topic deletion is disabled by delete.topic.enable=false.");
      worker.sendSizedResponse(
          context,
          topics.size(),
          () ->
              createResponse(
                  topics.stream().map(topic -> new ItemResult<>(topic, refusal)).toList()));
      return;
    }
    Translation<DeletableTopicResult, UUID> translation =
        new Translation<>(
            topics,
            topic -> resolveTopic(topic, context.getAccess()),
            controller::getPartitionCount,
            topicIds ->
                new DeleteTopics(topicIds, context.findMutationQuota(ApiKeys.DELETE_TOPICS)));
    controller.resolveAndForwardItems(
        context,
        translation,
        timeoutMillis,
        results ->
            worker.sendSizedResponse(context, results.size(), () -> createResponse(results)));
  }

  private static DeleteTopicsResponseData createResponse(
      List<ItemResult<DeletableTopicResult>> results) {
    var response = new DeleteTopicsResponseData();
    ResponseTables.fillByName(
        response.responses(),
        results.stream()
            .map(
                result ->
                    result
                        .item()
                        .setErrorCode(result.getErrorCode())
                        .setErrorMessage(result.getErrorMessage()))
            .toList(),
        DeletableTopicResult::name,
        DeletableTopicResult::setName);
    return response;
  }

  /** Completes {@code entry} with whichever of the name and the id the client left out. */
  private UUID resolveTopic(DeletableTopicResult entry, Access access) {
    boolean hasId = !entry.topicId().equals(Uuid.ZERO_UUID);
    if (hasId == (entry.name() != null)) {
      throw Errors.INVALID_REQUEST.exception(
          "Expected exactly one of a topic name and a topic id.");
    }
    if (!hasId) {
      access.checkTopic(AclOperation.DESCRIBE, entry.name());
    }
    TopicImage topic =
        hasId
            ? controller.getTopic(KafkaUuids.convertFromKafka(entry.topicId()))
            : controller.getTopic(entry.name());
    access.checkTopic(AclOperation.DESCRIBE, topic.getName());
    entry.setName(topic.getName()).setTopicId(KafkaUuids.convertToKafka(topic.getId()));
    access.checkTopic(AclOperation.DELETE, topic.getName());
    return topic.getId();
  }
}
