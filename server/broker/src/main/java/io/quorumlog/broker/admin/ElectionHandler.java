package io.quorumlog.broker.admin;

import io.quorumlog.broker.admin.AdminForwarder.Translation;
import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.protocol.ResponseWorker;
import io.quorumlog.protocol.admin.AdminRequest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.ElectLeadersResponseData;
import org.apache.kafka.common.message.ElectLeadersResponseData.PartitionResult;
import org.apache.kafka.common.message.ElectLeadersResponseData.ReplicaElectionResult;
import org.apache.kafka.common.message.UnregisterBrokerRequestData;
import org.apache.kafka.common.message.UnregisterBrokerResponseData;
import org.apache.kafka.common.protocol.Errors;

/** Answers ElectLeaders and UnregisterBroker. */
final class ElectionHandler {
  /** The heap of one partition's name, id and result while its election is forwarded. */
  private static final long ELECTION_HEAP_BYTES = 100;

  private final MetadataView view;
  private final AdminForwarder controller;
  private final ResponseWorker worker;

  ElectionHandler(MetadataView view, AdminForwarder controller, ResponseWorker worker) {
    this.view = view;
    this.controller = controller;
    this.worker = worker;
  }

  void handleElection(ElectLeadersRequestData request, RequestContext context) {
    boolean isPreferred = request.electionType() == ElectionType.PREFERRED.value;
    if (!isPreferred && request.electionType() != ElectionType.UNCLEAN.value) {
      context.sendResponse(
          new ElectLeadersResponseData().setErrorCode(Errors.INVALID_REQUEST.code()));
      return;
    }
    long deadlineNanos = controller.computeDeadline(request.timeoutMs());
    controller.runWithCurrentMetadata(
        context,
        deadlineNanos,
        () -> sendTimeout(request, context),
        () -> {
          ClusterImage image = view.getImage();
          worker.submitTask(
              context,
              () ->
                  request.topicPartitions() == null
                      ? listPartitions(isPreferred, image)
                      : listNamedPartitions(request),
              partitions -> {
                // Named partitions are charged with the request's fields.
                int unnamedCount = request.topicPartitions() == null ? partitions.size() : 0;
                if (context.chargeMemory(ELECTION_HEAP_BYTES * unnamedCount)) {
                  electLeaders(partitions, isPreferred, deadlineNanos, context);
                }
              });
        });
  }

  private void sendTimeout(ElectLeadersRequestData request, RequestContext context) {
    if (request.topicPartitions() == null) {
      context.sendResponse(
          new ElectLeadersResponseData().setErrorCode(Errors.REQUEST_TIMED_OUT.code()));
      return;
    }
    worker.submitTask(
        context,
        () -> AdminForwarder.createTimeouts(listNamedPartitions(request)),
        results ->
            worker.sendSizedResponse(context, results.size(), () -> createResponse(results)));
  }

  private void electLeaders(
      List<TopicPartition> partitions,
      boolean isPreferred,
      long deadlineNanos,
      RequestContext context) {
    Translation<TopicPartition, PartitionId> translation =
        new Translation<>(
            partitions,
            partition ->
                new PartitionId(
                    controller.getTopic(partition.topic()).getId(), partition.partition()),
            _ -> 1,
            partitionIds -> new AdminRequest.ElectLeaders(partitionIds, isPreferred));
    controller.sendItems(
        context,
        translation,
        deadlineNanos,
        results ->
            worker.sendSizedResponse(context, results.size(), () -> createResponse(results)));
  }

  /** {@code decommission} and {@code remove-node} may have seen an outdated list of replicas. */
  void handleUnregistration(UnregisterBrokerRequestData request, RequestContext context) {
    List<Integer> brokerIds = List.of(request.brokerId());
    Translation<Integer, Integer> translation =
        context.getClientId().equals(AdminRequest.ReassignPartitions.PLANNER_CLIENT_ID)
            ? new Translation<>(
                brokerIds, brokerId -> brokerId, _ -> 0, AdminRequest.UnregisterEmptyBrokers::new)
            : new Translation<>(
                brokerIds, this::checkRegistered, _ -> 0, AdminRequest.UnregisterBrokers::new);
    controller.resolveAndForwardItems(
        context,
        translation,
        AdminForwarder.DEFAULT_TIMEOUT,
        results ->
            context.sendResponse(
                new UnregisterBrokerResponseData()
                    .setErrorCode(results.getFirst().getErrorCode())
                    .setErrorMessage(results.getFirst().getErrorMessage())));
  }

  private int checkRegistered(int brokerId) {
    if (view.getImage().getBroker(brokerId) == null) {
      throw Errors.BROKER_ID_NOT_REGISTERED.exception(
          "Broker %d is not registered.".formatted(brokerId));
    }
    return brokerId;
  }

  private static List<TopicPartition> listNamedPartitions(ElectLeadersRequestData request) {
    return request.topicPartitions().stream()
        .flatMap(
            topic ->
                topic.partitions().stream().map(index -> new TopicPartition(topic.topic(), index)))
        .distinct()
        .toList();
  }

  /** Returns all partitions that need the election. */
  private static List<TopicPartition> listPartitions(boolean isPreferred, ClusterImage image) {
    List<TopicPartition> partitions = new ArrayList<>();
    for (TopicImage topic : image.getTopics()) {
      for (int index = 0; index < topic.getPartitionCount(); index++) {
        int leaderId = topic.getLeaderId(index);
        if (isPreferred
            ? leaderId != topic.getPartition(index).replicas()[0]
            : leaderId == PartitionState.NO_LEADER) {
          partitions.add(new TopicPartition(topic.getName(), index));
        }
      }
    }
    return partitions;
  }

  private static ElectLeadersResponseData createResponse(List<ItemResult<TopicPartition>> results) {
    Map<String, ReplicaElectionResult> topics = new LinkedHashMap<>();
    for (ItemResult<TopicPartition> result : results) {
      TopicPartition partition = result.item();
      topics
          .computeIfAbsent(partition.topic(), name -> new ReplicaElectionResult().setTopic(name))
          .partitionResult()
          .add(
              new PartitionResult()
                  .setPartitionId(partition.partition())
                  .setErrorCode(result.getErrorCode())
                  .setErrorMessage(result.getErrorMessage()));
    }
    return new ElectLeadersResponseData().setReplicaElectionResults(List.copyOf(topics.values()));
  }
}
