package io.quorumlog.broker.admin;

import io.quorumlog.broker.admin.AdminForwarder.Translation;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.Access;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.protocol.ResponseWorker;
import io.quorumlog.protocol.admin.AdminRequest.GrowTopics;
import io.quorumlog.protocol.admin.AdminRequest.TopicGrowth;
import java.util.List;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreatePartitionsResponseData.CreatePartitionsTopicResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/**
 * Answers CreatePartitions. The count is checked here, because the controller must treat a count
 * that is already reached as a repeat.
 */
final class CreatePartitionsHandler {
  private final AdminForwarder controller;
  private final ResponseWorker worker;

  CreatePartitionsHandler(AdminForwarder controller, ResponseWorker worker) {
    this.controller = controller;
    this.worker = worker;
  }

  void handleRequest(CreatePartitionsRequestData request, RequestContext context) {
    List<CreatePartitionsTopic> topics = List.copyOf(request.topics());
    Translation<CreatePartitionsTopic, TopicGrowth> translation =
        new Translation<>(
            topics,
            topic -> convertTopic(topic, context.getAccess()),
            TopicGrowth::partitionCount,
            growths ->
                new GrowTopics(
                    growths,
                    request.validateOnly(),
                    request.validateOnly()
                        ? null
                        : context.findMutationQuota(ApiKeys.CREATE_PARTITIONS)));
    controller.resolveAndForwardItems(
        context,
        translation,
        request.timeoutMs(),
        results ->
            worker.sendSizedResponse(
                context,
                results.size(),
                () ->
                    new CreatePartitionsResponseData()
                        .setResults(
                            results.stream()
                                .map(CreatePartitionsHandler::convertResult)
                                .toList())));
  }

  private TopicGrowth convertTopic(CreatePartitionsTopic requested, Access access) {
    access.checkTopic(AclOperation.ALTER, requested.name());
    TopicImage topic = controller.getTopic(requested.name());
    if (requested.count() <= topic.getPartitionCount()) {
      throw Errors.INVALID_PARTITIONS.exception(
          "Topic '%s' already has %d partition(s), so %d would not be an increase."
              .formatted(topic.getName(), topic.getPartitionCount(), requested.count()));
    }
    // The forwarded request cannot tell an empty list from none.
    if (requested.assignments() != null && requested.assignments().isEmpty()) {
      throw Errors.INVALID_REPLICA_ASSIGNMENT.exception("The list of assignments is empty.");
    }
    List<int[]> assignments =
        requested.assignments() == null
            ? List.of()
            : requested.assignments().stream()
                .map(
                    assignment ->
                        assignment.brokerIds().stream().mapToInt(Integer::intValue).toArray())
                .toList();
    return new TopicGrowth(topic.getId(), requested.count(), assignments);
  }

  private static CreatePartitionsTopicResult convertResult(
      ItemResult<CreatePartitionsTopic> result) {
    return new CreatePartitionsTopicResult()
        .setName(result.item().name())
        .setErrorCode(result.getErrorCode())
        .setErrorMessage(result.getErrorMessage());
  }
}
