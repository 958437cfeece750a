package io.quorumlog.broker.offsets;

import io.quorumlog.broker.request.BrokerServices;
import io.quorumlog.broker.request.Deadlines;
import io.quorumlog.broker.request.LeaderLookup;
import io.quorumlog.common.Timing;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.ApiBinding;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.protocol.ResponseWorker;
import io.quorumlog.replication.Replica;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.storage.ReadableLog;
import io.quorumlog.storage.ReadableLog.TimestampSearch;
import io.quorumlog.tier.StorageTier;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.Errors;

/**
 * Handles ListOffsets. Every answer is confirmed with the followers first, so it covers all writes
 * and deletions acknowledged before the request, even if this leader has been replaced and does not
 * know it yet.
 */
public final class ListOffsetsHandler {
  private static final long LATEST_TIMESTAMP = -1;
  private static final long EARLIEST_TIMESTAMP = -2;
  private static final long MAX_TIMESTAMP = -3;
  private static final long EARLIEST_LOCAL_TIMESTAMP = -4;
  private static final long LATEST_TIERED_TIMESTAMP = -5;
  private static final long EARLIEST_PENDING_UPLOAD_TIMESTAMP = -6;
  private static final int FIRST_LEADER_EPOCH_VERSION = 4;
  private static final int FIRST_OFFSET_NOT_AVAILABLE_VERSION = 5;

  /** Searches may read the disk. Further ones get a retriable error. */
  private static final int MAX_RUNNING_SEARCH_COUNT = 4096;

  private final EventLoop loop;
  private final LeaderLookup leaders;
  private final Deadlines deadlines;
  private final ResponseWorker worker;
  private final StorageTier tier;
  private int runningSearchCount;

  public ListOffsetsHandler(BrokerServices services, ResponseWorker worker) {
    this.worker = worker;
    loop = services.loop();
    tier = services.tier();
    leaders = new LeaderLookup(services);
    deadlines = new Deadlines(loop);
  }

  public ApiBinding<ListOffsetsRequestData> getApiBinding() {
    // The later versions add only what concerns tiered storage.
    return ApiBinding.of(
        ListOffsetsRequestData.class, 1, tier.isConfigured() ? 11 : 8, this::handleListOffsets);
  }

  private void handleListOffsets(ListOffsetsRequestData request, RequestContext context) {
    ListOffsetsResponseData response = new ListOffsetsResponseData();
    PartitionTasks tasks =
        new PartitionTasks(loop, leaders, worker, context, AclOperation.DESCRIBE, response);
    tasks.start(
        request.topics().stream().mapToLong(topic -> 1 + topic.partitions().size()).sum(),
        () -> addTasks(request, response, tasks, context.getApiVersion()),
        deadlines,
        Timing.DEFAULT_REQUEST_TIMEOUT_MILLIS);
  }

  private void addTasks(
      ListOffsetsRequestData request,
      ListOffsetsResponseData response,
      PartitionTasks tasks,
      short version) {
    for (ListOffsetsTopic topic : request.topics()) {
      ListOffsetsTopicResponse topicResponse = new ListOffsetsTopicResponse().setName(topic.name());
      response.topics().add(topicResponse);
      for (ListOffsetsPartition partition : topic.partitions()) {
        ListOffsetsPartitionResponse result =
            new ListOffsetsPartitionResponse().setPartitionIndex(partition.partitionIndex());
        topicResponse.partitions().add(result);
        tasks.addTask(
            topic.name(),
            partition.partitionIndex(),
            partition.currentLeaderEpoch(),
            result::setErrorCode,
            (leader, onComplete) ->
                findOffset(
                    tasks,
                    leader,
                    partition.timestamp(),
                    request.isolationLevel() == IsolationLevel.READ_COMMITTED.id(),
                    new Answer(result, version, onComplete)));
      }
    }
  }

  private void findOffset(
      PartitionTasks tasks, Replica leader, long timestamp, boolean readsCommitted, Answer answer) {
    ReadableLog log = leader.getLog();
    if (timestamp == EARLIEST_TIMESTAMP || timestamp == EARLIEST_LOCAL_TIMESTAMP) {
      tasks.runIfLeading(
          leader,
          answer::reportError,
          () ->
              answer.reportPosition(
                  log,
                  timestamp == EARLIEST_TIMESTAMP
                      ? log.getEarliestOffset()
                      : log.getStartOffset()));
    } else if (tier.isConfigured()
        && (timestamp == LATEST_TIERED_TIMESTAMP
            || timestamp == EARLIEST_PENDING_UPLOAD_TIMESTAMP)) {
      tasks.runIfLeading(
          leader, answer::reportError, () -> findUploadBoundary(leader, timestamp, answer));
    } else if (timestamp < MAX_TIMESTAMP) {
      answer.reportError(Errors.UNSUPPORTED_VERSION);
    } else {
      tasks.runIfConfirmed(
          leader,
          // KIP-207: a new leader's high watermark may be below an offset that its predecessor
          // reported.
          error ->
              answer.reportError(
                  leader.isLeader() && !leader.isHighWatermarkCurrent()
                      ? Errors.OFFSET_NOT_AVAILABLE
                      : error),
          () -> {
            if (timestamp == LATEST_TIMESTAMP) {
              answer.reportOffset(
                  readsCommitted ? log.getStableOffset() : log.getHighWatermark(),
                  -1,
                  leader.getLeaderEpoch());
            } else {
              searchLog(leader, timestamp, readsCommitted, answer);
            }
          });
    }
  }

  /**
   * Reports the last uploaded offset or the one after it, and -1 for a topic that is not tiered.
   */
  private void findUploadBoundary(Replica leader, long timestamp, Answer answer) {
    TopicImage topic = leaders.getImage().getTopic(leader.getPartitionId().topicId());
    ReadableLog log = leader.getLog();
    if (topic == null || !topic.getConfig().remote().isEnabled()) {
      answer.reportPosition(log, -1);
      return;
    }
    tier.findUploadOffset(
        leader,
        result ->
            result.ifPresentOrElse(
                offset ->
                    answer.reportPosition(
                        log,
                        timestamp == EARLIEST_PENDING_UPLOAD_TIMESTAMP
                            ? offset
                            : offset > log.getEarliestOffset() ? offset - 1 : -1),
                () -> answer.reportError(Errors.OFFSET_NOT_AVAILABLE)));
  }

  private void searchLog(Replica leader, long timestamp, boolean readsCommitted, Answer answer) {
    ReadableLog log = leader.getLog();
    if (runningSearchCount >= MAX_RUNNING_SEARCH_COUNT) {
      answer.reportError(Errors.OFFSET_NOT_AVAILABLE);
      return;
    }
    runningSearchCount++;
    Consumer<TimestampSearch> callback =
        search -> {
          runningSearchCount--;
          switch (search) {
            case TimestampSearch.Found found
                when readsCommitted && found.offset() >= log.getStableOffset() ->
                answer.reportOffset(-1, -1, ReadableLog.NO_EPOCH);
            case TimestampSearch.Found(long offset, long timestampMillis, int leaderEpoch) ->
                answer.reportOffset(offset, timestampMillis, leaderEpoch);
            case TimestampSearch.NotFound() -> answer.reportOffset(-1, -1, ReadableLog.NO_EPOCH);
            case TimestampSearch.Failed() -> answer.reportError(Errors.NOT_LEADER_OR_FOLLOWER);
          }
        };
    if (timestamp == MAX_TIMESTAMP) {
      tier.findMaxTimestamp(leader, callback);
    } else {
      tier.findOffsetByTimestamp(leader, timestamp, callback);
    }
  }

  /** Completes one partition with the fields and error codes that the request's version has. */
  private record Answer(
      ListOffsetsPartitionResponse result, short version, Consumer<Errors> onComplete) {
    void reportOffset(long offset, long timestampMillis, int leaderEpoch) {
      result.setOffset(offset).setTimestamp(timestampMillis);
      if (version >= FIRST_LEADER_EPOCH_VERSION) {
        result.setLeaderEpoch(leaderEpoch);
      }
      onComplete.accept(Errors.NONE);
    }

    void reportPosition(ReadableLog log, long offset) {
      reportOffset(offset, -1, log.findEpochOfOffset(offset));
    }

    void reportError(Errors error) {
      onComplete.accept(
          error == Errors.OFFSET_NOT_AVAILABLE && version < FIRST_OFFSET_NOT_AVAILABLE_VERSION
              ? Errors.LEADER_NOT_AVAILABLE
              : error);
    }
  }
}
