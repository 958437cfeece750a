package io.quorumlog.broker.offsets;

import io.quorumlog.broker.request.BrokerServices;
import io.quorumlog.broker.request.Deadlines;
import io.quorumlog.broker.request.LeaderLookup;
import io.quorumlog.common.Timing;
import io.quorumlog.coordinator.transaction.ForcedAborts;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.ApiBinding;
import io.quorumlog.protocol.AuditLine;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.protocol.ResponseWorker;
import io.quorumlog.runtime.EventLoop;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData.WritableTxnMarker;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData.WritableTxnMarkerTopic;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData.WritableTxnMarkerPartitionResult;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData.WritableTxnMarkerResult;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData.WritableTxnMarkerTopicResult;
import org.apache.kafka.common.protocol.Errors;

/**
 * Handles WriteTxnMarkers, with which an operator aborts a transaction that no coordinator knows
 * (KIP-664). Coordinators send their markers over the internal port, so a commit is refused.
 */
public final class ForcedAbortHandler {
  private final EventLoop loop;
  private final LeaderLookup leaders;
  private final Deadlines deadlines;
  private final ResponseWorker worker;
  private final ForcedAborts forcedAborts;

  public ForcedAbortHandler(
      BrokerServices services, ResponseWorker worker, ForcedAborts forcedAborts) {
    this.worker = worker;
    this.forcedAborts = forcedAborts;
    loop = services.loop();
    leaders = new LeaderLookup(services);
    deadlines = new Deadlines(loop);
  }

  public ApiBinding<WriteTxnMarkersRequestData> getApiBinding() {
    return ApiBinding.of(WriteTxnMarkersRequestData.class, 1, 1, this::handleWriteMarkers);
  }

  private void handleWriteMarkers(WriteTxnMarkersRequestData request, RequestContext context) {
    var response = new WriteTxnMarkersResponseData();
    var tasks = new PartitionTasks(loop, leaders, worker, context, /* operation= */ null, response);
    tasks.start(
        request.markers().size()
            + request.markers().stream()
                .flatMap(marker -> marker.topics().stream())
                .mapToLong(topic -> 1 + topic.partitionIndexes().size())
                .sum(),
        () ->
            request
                .markers()
                .forEach(marker -> response.markers().add(addTasks(marker, tasks, context))),
        deadlines,
        Timing.DEFAULT_REQUEST_TIMEOUT_MILLIS);
  }

  private WritableTxnMarkerResult addTasks(
      WritableTxnMarker marker, PartitionTasks tasks, RequestContext context) {
    var markerResult = new WritableTxnMarkerResult().setProducerId(marker.producerId());
    for (WritableTxnMarkerTopic topic : marker.topics()) {
      var topicResult = new WritableTxnMarkerTopicResult().setName(topic.name());
      markerResult.topics().add(topicResult);
      for (int partitionIndex : topic.partitionIndexes()) {
        var result = new WritableTxnMarkerPartitionResult().setPartitionIndex(partitionIndex);
        topicResult.partitions().add(result);
        if (marker.transactionResult()) {
          result.setErrorCode(Errors.INVALID_REQUEST.code());
        } else if (topic.name().equals(TopicImage.OFFSETS_TOPIC_NAME)) {
          result.setErrorCode(Errors.INVALID_TOPIC_EXCEPTION.code());
        } else {
          tasks.addTask(
              topic.name(),
              partitionIndex,
              LeaderLookup.NO_EPOCH,
              result::setErrorCode,
              (leader, onComplete) ->
                  forcedAborts.abortIfOrphaned(
                      leader,
                      marker.producerId(),
                      marker.producerEpoch(),
                      error -> {
                        if (AuditLine.mayHaveTakenEffect(error)) {
                          new AuditLine("abort_transaction", context)
                              .addField("topic", topic.name())
                              .addField("partition", partitionIndex)
                              .addField("producer_id", marker.producerId())
                              .logResult(error);
                        }
                        onComplete.accept(error);
                      }));
        }
      }
    }
    return markerResult;
  }
}
