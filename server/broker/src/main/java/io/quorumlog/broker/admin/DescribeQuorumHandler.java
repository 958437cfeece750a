package io.quorumlog.broker.admin;

import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controllerclient.ControllerSession;
import io.quorumlog.controllerclient.QuorumStatus;
import io.quorumlog.controllerclient.QuorumStatus.ObserverProgress;
import io.quorumlog.protocol.KafkaUuids;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.protocol.admin.TopicNames;
import io.quorumlog.raft.QuorumDescription;
import io.quorumlog.raft.QuorumDescription.VoterProgress;
import java.util.List;
import java.util.UUID;
import org.apache.kafka.common.message.DescribeQuorumRequestData;
import org.apache.kafka.common.message.DescribeQuorumResponseData;
import org.apache.kafka.common.message.DescribeQuorumResponseData.PartitionData;
import org.apache.kafka.common.message.DescribeQuorumResponseData.ReplicaState;
import org.apache.kafka.common.message.DescribeQuorumResponseData.TopicData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Answers DescribeQuorum with the active controller's view of the metadata log. */
final class DescribeQuorumHandler {
  /** The first version with directory ids and voter endpoints. */
  private static final int DIRECTORY_ID_VERSION = 2;

  private final ControllerSession session;
  private final long timeoutNanos;

  DescribeQuorumHandler(Settings settings, ControllerSession session) {
    this.session = session;
    this.timeoutNanos = settings.get(AdminSettings.REQUEST_TIMEOUT).toNanos();
  }

  void handleRequest(DescribeQuorumRequestData request, RequestContext context) {
    if (!asksForMetadataLog(request)) {
      context.sendResponse(
          createFailure(
              Errors.UNKNOWN_TOPIC_OR_PARTITION,
              "Only partition 0 of %s has a quorum.".formatted(TopicNames.METADATA_LOG_NAME)));
      return;
    }
    session.describeQuorum(
        timeoutNanos,
        status ->
            context.runContained(
                () ->
                    context.sendResponse(
                        status == null
                            ? createFailure(
                                Errors.REQUEST_TIMED_OUT,
                                "No active controller answered within the timeout.")
                            : buildResponse(
                                status, context.getApiVersion() >= DIRECTORY_ID_VERSION))));
  }

  private static boolean asksForMetadataLog(DescribeQuorumRequestData request) {
    return request
        .topics()
        .equals(
            List.of(
                new DescribeQuorumRequestData.TopicData()
                    .setTopicName(TopicNames.METADATA_LOG_NAME)
                    .setPartitions(
                        List.of(
                            new DescribeQuorumRequestData.PartitionData().setPartitionIndex(0)))));
  }

  private static DescribeQuorumResponseData createFailure(Errors error, String message) {
    return new DescribeQuorumResponseData().setErrorCode(error.code()).setErrorMessage(message);
  }

  private static DescribeQuorumResponseData buildResponse(
      QuorumStatus status, boolean includesDirectoryIds) {
    QuorumDescription quorum = status.quorum();
    var partition =
        new PartitionData()
            .setErrorMessage(null)
            .setLeaderId(quorum.leaderId())
            .setLeaderEpoch(quorum.leaderEpoch())
            .setHighWatermark(quorum.commitOffset());
    var response =
        new DescribeQuorumResponseData()
            .setErrorMessage(null)
            .setTopics(
                List.of(
                    new TopicData()
                        .setTopicName(TopicNames.METADATA_LOG_NAME)
                        .setPartitions(List.of(partition))));
    for (VoterProgress voter : quorum.voters()) {
      partition.currentVoters().add(describeController(voter, includesDirectoryIds));
      if (includesDirectoryIds) {
        var node = new DescribeQuorumResponseData.Node().setNodeId(voter.nodeId());
        node.listeners()
            .add(
                new DescribeQuorumResponseData.Listener()
                    .setName(NodeSettings.CONTROLLER_LISTENER)
                    .setHost(voter.endpoint().host())
                    .setPort(voter.endpoint().port()));
        response.nodes().add(node);
      }
    }
    quorum
        .nonVoters()
        .forEach(
            controller ->
                partition.observers().add(describeController(controller, includesDirectoryIds)));
    for (ObserverProgress observer : status.observers()) {
      partition
          .observers()
          .add(
              describeReplica(
                      observer.brokerId(),
                      includesDirectoryIds ? observer.directoryId() : null,
                      observer.endOffset())
                  .setLastFetchTimestamp(observer.lastContactMillis())
                  .setLastCaughtUpTimestamp(observer.lastCaughtUpMillis()));
    }
    return response;
  }

  private static ReplicaState describeController(VoterProgress voter, boolean includesDirectoryId) {
    return describeReplica(
            voter.nodeId(), includesDirectoryId ? voter.directoryId() : null, voter.endOffset())
        .setLastFetchTimestamp(voter.lastContactMillis())
        .setLastCaughtUpTimestamp(voter.lastCaughtUpMillis());
  }

  private static ReplicaState describeReplica(
      int nodeId, @Nullable UUID directoryId, long endOffset) {
    var state = new ReplicaState().setReplicaId(nodeId).setLogEndOffset(endOffset);
    return directoryId == null
        ? state
        : state.setReplicaDirectoryId(KafkaUuids.convertToKafka(directoryId));
  }
}
