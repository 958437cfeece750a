package io.quorumlog.broker.admin;

import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.ListResponse;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.protocol.ResponseWorker;
import io.quorumlog.protocol.admin.AdminRequest;
import io.quorumlog.protocol.admin.AdminRequest.PartitionReassignment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData.ReassignablePartitionResponse;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData.ReassignableTopicResponse;
import org.apache.kafka.common.message.ListPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData.OngoingPartitionReassignment;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData.OngoingTopicReassignment;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Answers AlterPartitionReassignments and ListPartitionReassignments (KIP-455). */
final class ReassignmentHandler {
  private final MetadataView view;
  private final AdminForwarder controller;
  private final ResponseWorker worker;

  /** {@code replicas} is null for a cancellation. */
  private record Item(String topicName, int partitionIndex, @Nullable List<Integer> replicas) {}

  ReassignmentHandler(MetadataView view, AdminForwarder controller, ResponseWorker worker) {
    this.view = view;
    this.controller = controller;
    this.worker = worker;
  }

  void handleAlteration(AlterPartitionReassignmentsRequestData request, RequestContext context) {
    List<Item> items = new ArrayList<>();
    for (var topic : request.topics()) {
      for (var partition : topic.partitions()) {
        items.add(new Item(topic.name(), partition.partitionIndex(), partition.replicas()));
      }
    }
    boolean allowsFactorChange = request.allowReplicationFactorChange();
    controller.resolveAndForwardItems(
        context,
        new AdminForwarder.Translation<Item, PartitionReassignment>(
            items,
            item -> convertItem(item, allowsFactorChange),
            _ -> 1,
            partitions ->
                new AdminRequest.ReassignPartitions(
                    partitions,
                    !context
                        .getClientId()
                        .equals(AdminRequest.ReassignPartitions.PLANNER_CLIENT_ID))),
        request.timeoutMs(),
        results ->
            worker.sendSizedResponse(
                context,
                results.size(),
                () -> createResponse(results).setAllowReplicationFactorChange(allowsFactorChange)));
  }

  /**
   * Answers from the local image even if no controller confirms it in time, because the topics tool
   * lists reassignments whenever it describes a topic.
   */
  void handleListing(ListPartitionReassignmentsRequestData request, RequestContext context) {
    controller.waitForCurrentMetadata(
        context,
        _ -> {
          ClusterImage image = view.getImage();
          worker.sendList(context, () -> listReassignments(request, image));
        });
  }

  private PartitionReassignment convertItem(Item item, boolean allowsFactorChange) {
    var partitionId =
        new PartitionId(controller.getTopic(item.topicName).getId(), item.partitionIndex);
    PartitionState state = view.getImage().getPartition(partitionId);
    if (state == null) {
      throw Errors.UNKNOWN_TOPIC_OR_PARTITION.exception(
          "Partition %s-%d does not exist.".formatted(item.topicName, item.partitionIndex));
    }
    if (item.replicas == null) {
      if (state.reassignment() == null) {
        throw Errors.NO_REASSIGNMENT_IN_PROGRESS.exception();
      }
      return new PartitionReassignment(
          partitionId, state.getOriginalReplicas(), /* isCancellation= */ true);
    }
    if (!allowsFactorChange && item.replicas.size() != state.getTargetReplicas().length) {
      throw Errors.INVALID_REPLICATION_FACTOR.exception(
          "The replication factor would change from %d to %d, which the request does not allow."
              .formatted(state.getTargetReplicas().length, item.replicas.size()));
    }
    return new PartitionReassignment(
        partitionId,
        item.replicas.stream().mapToInt(Integer::intValue).toArray(),
        /* isCancellation= */ false);
  }

  private static AlterPartitionReassignmentsResponseData createResponse(
      List<ItemResult<Item>> results) {
    Map<String, ReassignableTopicResponse> topics = new LinkedHashMap<>();
    for (ItemResult<Item> result : results) {
      topics
          .computeIfAbsent(
              result.item().topicName, name -> new ReassignableTopicResponse().setName(name))
          .partitions()
          .add(
              new ReassignablePartitionResponse()
                  .setPartitionIndex(result.item().partitionIndex)
                  .setErrorCode(result.getErrorCode())
                  .setErrorMessage(result.getErrorMessage()));
    }
    return new AlterPartitionReassignmentsResponseData()
        .setErrorMessage(null)
        .setResponses(List.copyOf(topics.values()));
  }

  private static ListResponse<?> listReassignments(
      ListPartitionReassignmentsRequestData request, ClusterImage image) {
    return new ListResponse<>(
        describeTopics(request, image).filter(topic -> !topic.partitions().isEmpty()),
        topics ->
            new ListPartitionReassignmentsResponseData().setErrorMessage(null).setTopics(topics),
        error ->
            ListResponse.of(
                new ListPartitionReassignmentsResponseData()
                    .setErrorCode(error.error().code())
                    .setErrorMessage(error.message())));
  }

  private static Stream<OngoingTopicReassignment> describeTopics(
      ListPartitionReassignmentsRequestData request, ClusterImage image) {
    if (request.topics() == null) {
      return image.getTopics().stream().map(topic -> describeTopic(topic, _ -> true));
    }
    Map<String, Set<Integer>> indexesByName = new TreeMap<>();
    for (var topic : request.topics()) {
      indexesByName
          .computeIfAbsent(topic.name(), _ -> new HashSet<>())
          .addAll(topic.partitionIndexes());
    }
    return indexesByName.entrySet().stream()
        .flatMap(
            entry ->
                Stream.ofNullable(image.getTopic(entry.getKey()))
                    .map(topic -> describeTopic(topic, entry.getValue()::contains)));
  }

  private static OngoingTopicReassignment describeTopic(
      TopicImage topic, Predicate<Integer> isRequested) {
    List<OngoingPartitionReassignment> partitions =
        topic.listReassigningPartitions().stream()
            .filter(isRequested)
            .map(index -> describePartition(topic.getPartition(index)).setPartitionIndex(index))
            .toList();
    return new OngoingTopicReassignment().setName(topic.getName()).setPartitions(partitions);
  }

  /** As in Kafka, the replicas without the removed ones are the target, in its order. */
  private static OngoingPartitionReassignment describePartition(PartitionState state) {
    int allMask = (1 << state.replicas().length) - 1;
    int[] removedIds =
        state.selectReplicas(allMask & ~state.computeMask(state.getTargetReplicas()));
    return new OngoingPartitionReassignment()
        .setReplicas(
            IntStream.concat(Arrays.stream(state.getTargetReplicas()), Arrays.stream(removedIds))
                .boxed()
                .toList())
        .setAddingReplicas(
            Arrays.stream(state.selectReplicas(state.getAddedMask())).boxed().toList())
        .setRemovingReplicas(Arrays.stream(removedIds).boxed().toList());
  }
}
