package io.quorumlog.broker.offsets;

import io.quorumlog.broker.request.BrokerServices;
import io.quorumlog.broker.request.Deadlines;
import io.quorumlog.broker.request.LeaderLookup;
import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.common.Timing;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.ApiBinding;
import io.quorumlog.protocol.AuditLine;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.protocol.ResponseTables;
import io.quorumlog.protocol.ResponseWorker;
import io.quorumlog.replication.Replica;
import io.quorumlog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsPartitionResult;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsTopicResult;
import org.apache.kafka.common.protocol.Errors;

/** Handles DeleteRecords (KIP-107), which raises a log's start offset on the whole ISR. */
public final class DeleteRecordsHandler {
  private static final long HIGH_WATERMARK_OFFSET = -1;

  private final EventLoop loop;
  private final LeaderLookup leaders;
  private final Deadlines deadlines;
  private final ResponseWorker worker;

  public DeleteRecordsHandler(BrokerServices services, ResponseWorker worker) {
    this.worker = worker;
    loop = services.loop();
    leaders = new LeaderLookup(services);
    deadlines = new Deadlines(loop);
  }

  public ApiBinding<DeleteRecordsRequestData> getApiBinding() {
    return ApiBinding.of(DeleteRecordsRequestData.class, 0, 2, this::handleDeleteRecords);
  }

  private void handleDeleteRecords(DeleteRecordsRequestData request, RequestContext context) {
    DeleteRecordsResponseData response = new DeleteRecordsResponseData();
    PartitionTasks tasks =
        new PartitionTasks(loop, leaders, worker, context, AclOperation.DELETE, response);
    // To Kafka, a timeout of 0 means not to wait for the followers. They take milliseconds, and a
    // deletion that they lack could be undone.
    tasks.start(
        request.topics().stream().mapToLong(topic -> 1 + topic.partitions().size()).sum(),
        () -> addTasks(request, response, tasks, context),
        deadlines,
        request.timeoutMs() > 0 ? request.timeoutMs() : Timing.DEFAULT_REQUEST_TIMEOUT_MILLIS);
  }

  private void addTasks(
      DeleteRecordsRequestData request,
      DeleteRecordsResponseData response,
      PartitionTasks tasks,
      RequestContext context) {
    List<DeleteRecordsTopicResult> topicResults = new ArrayList<>();
    for (DeleteRecordsTopic topic : request.topics()) {
      DeleteRecordsTopicResult topicResult = new DeleteRecordsTopicResult().setName(topic.name());
      topicResults.add(topicResult);
      List<DeleteRecordsPartitionResult> partitionResults = new ArrayList<>();
      for (DeleteRecordsPartition partition : topic.partitions()) {
        DeleteRecordsPartitionResult result =
            new DeleteRecordsPartitionResult()
                .setPartitionIndex(partition.partitionIndex())
                .setLowWatermark(-1);
        partitionResults.add(result);
        tasks.addTask(
            topic.name(),
            partition.partitionIndex(),
            LeaderLookup.NO_EPOCH,
            result::setErrorCode,
            (leader, onComplete) ->
                tasks.runIfConfirmed(
                    leader,
                    onComplete,
                    () -> deleteRecords(leader, partition.offset(), result, context, onComplete)));
      }
      ResponseTables.fillByIndex(
          topicResult.partitions(),
          partitionResults,
          DeleteRecordsPartitionResult::partitionIndex,
          DeleteRecordsPartitionResult::setPartitionIndex);
    }
    ResponseTables.fillByName(
        response.topics(),
        topicResults,
        DeleteRecordsTopicResult::name,
        DeleteRecordsTopicResult::setName);
  }

  private void deleteRecords(
      Replica leader,
      long offset,
      DeleteRecordsPartitionResult result,
      RequestContext context,
      Consumer<Errors> onComplete) {
    TopicImage topic = leaders.getImage().getTopic(leader.getPartitionId().topicId());
    long highWatermark = leader.getLog().getHighWatermark();
    if (topic == null) {
      onComplete.accept(Errors.UNKNOWN_TOPIC_OR_PARTITION);
    } else if (topic.getName().equals(TopicImage.OFFSETS_TOPIC_NAME)) {
      onComplete.accept(Errors.INVALID_TOPIC_EXCEPTION);
    } else if (!topic.getConfig().deletionEnabled()) {
      onComplete.accept(Errors.POLICY_VIOLATION);
    } else if (offset < HIGH_WATERMARK_OFFSET || offset > highWatermark) {
      onComplete.accept(Errors.OFFSET_OUT_OF_RANGE);
    } else {
      long startOffset =
          Math.max(
              offset == HIGH_WATERMARK_OFFSET ? highWatermark : offset,
              leader.getLog().getEarliestOffset());
      boolean raisesStartOffset = startOffset > leader.getLog().getEarliestOffset();
      try {
        leader.deleteRecordsBefore(
            startOffset,
            error -> {
              if (error == Errors.NONE) {
                result.setLowWatermark(startOffset);
              }
              if (raisesStartOffset) {
                new AuditLine("delete_records", context)
                    .addField("topic", topic.getName())
                    .addField("partition", result.partitionIndex())
                    .addField("before_offset", startOffset)
                    .logResult(error);
              }
              onComplete.accept(error);
            });
      } catch (RuntimeException | StackOverflowError e) {
        throw new InvariantViolationException(
            "a failed deletion may have left partition %s half changed: %s"
                .formatted(leader.getPartitionId(), e),
            e);
      }
    }
  }
}
