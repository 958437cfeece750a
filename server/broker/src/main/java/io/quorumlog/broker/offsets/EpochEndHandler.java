package io.quorumlog.broker.offsets;

import io.quorumlog.broker.request.BrokerServices;
import io.quorumlog.broker.request.Deadlines;
import io.quorumlog.broker.request.LeaderLookup;
import io.quorumlog.common.Timing;
import io.quorumlog.protocol.ApiBinding;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.protocol.ResponseTables;
import io.quorumlog.protocol.ResponseWorker;
import io.quorumlog.replication.Replica;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.storage.ReadableLog.EpochEnd;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;
import org.apache.kafka.common.protocol.Errors;

/**
 * Handles OffsetForLeaderEpoch, with which a consumer checks its position after a leader change
 * (KIP-320).
 */
public final class EpochEndHandler {
  private final EventLoop loop;
  private final LeaderLookup leaders;
  private final Deadlines deadlines;
  private final ResponseWorker worker;

  public EpochEndHandler(BrokerServices services, ResponseWorker worker) {
    this.worker = worker;
    loop = services.loop();
    leaders = new LeaderLookup(services);
    deadlines = new Deadlines(loop);
  }

  public ApiBinding<OffsetForLeaderEpochRequestData> getApiBinding() {
    return ApiBinding.of(
        OffsetForLeaderEpochRequestData.class, 2, 4, this::handleOffsetForLeaderEpoch);
  }

  private void handleOffsetForLeaderEpoch(
      OffsetForLeaderEpochRequestData request, RequestContext context) {
    OffsetForLeaderEpochResponseData response = new OffsetForLeaderEpochResponseData();
    PartitionTasks tasks =
        new PartitionTasks(loop, leaders, worker, context, AclOperation.DESCRIBE, response);
    // A consumer reads no committed record before it has validated its position.
    tasks.includeUnconfirmedLeaders();
    tasks.start(
        request.topics().stream().mapToLong(topic -> 1 + topic.partitions().size()).sum(),
        () -> addTasks(request, response, tasks),
        deadlines,
        Timing.DEFAULT_REQUEST_TIMEOUT_MILLIS);
  }

  private void addTasks(
      OffsetForLeaderEpochRequestData request,
      OffsetForLeaderEpochResponseData response,
      PartitionTasks tasks) {
    List<OffsetForLeaderTopicResult> topicResults = new ArrayList<>();
    for (OffsetForLeaderTopic topic : request.topics()) {
      OffsetForLeaderTopicResult topicResult =
          new OffsetForLeaderTopicResult().setTopic(topic.topic());
      topicResults.add(topicResult);
      for (OffsetForLeaderPartition partition : topic.partitions()) {
        EpochEndOffset result = new EpochEndOffset().setPartition(partition.partition());
        topicResult.partitions().add(result);
        tasks.addTask(
            topic.topic(),
            partition.partition(),
            partition.currentLeaderEpoch(),
            result::setErrorCode,
            (leader, onComplete) ->
                findEpochEnd(tasks, leader, partition.leaderEpoch(), result, onComplete));
      }
    }
    ResponseTables.fillByName(
        response.topics(),
        topicResults,
        OffsetForLeaderTopicResult::topic,
        OffsetForLeaderTopicResult::setTopic);
  }

  private static void findEpochEnd(
      PartitionTasks tasks,
      Replica leader,
      int leaderEpoch,
      EpochEndOffset result,
      Consumer<Errors> onComplete) {
    Runnable answer =
        () -> {
          if (leaderEpoch >= 0 && leaderEpoch <= leader.getLeaderEpoch()) {
            EpochEnd end = LeaderLookup.findEpochEnd(leader, leaderEpoch);
            result.setLeaderEpoch(end.leaderEpoch()).setEndOffset(end.endOffset());
          }
          onComplete.accept(Errors.NONE);
        };
    if (leaderEpoch > leader.getLeaderEpoch()) {
      // An undefined answer makes the consumer reset its position, so a deposed leader must not
      // give it.
      tasks.runIfConfirmed(leader, onComplete, answer);
    } else if (leader.isUnconfirmedLeader() && maySuccessorExtendEpoch(leader, leaderEpoch)) {
      onComplete.accept(Errors.NOT_LEADER_OR_FOLLOWER);
    } else {
      answer.run();
    }
  }

  /** A successor can have more records of an earlier epoch, until one of a later epoch commits. */
  private static boolean maySuccessorExtendEpoch(Replica leader, int leaderEpoch) {
    return leaderEpoch < leader.getLeaderEpoch()
        && LeaderLookup.findEpochEnd(leader, leaderEpoch).endOffset()
            >= leader.getLog().getHighWatermark();
  }
}
