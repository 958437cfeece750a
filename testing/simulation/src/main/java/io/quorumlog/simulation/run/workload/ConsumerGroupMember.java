package io.quorumlog.simulation.run.workload;

import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.client.Outcome;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;

/** A member of a group with the protocol of KIP-848. Each heartbeat carries its whole state. */
final class ConsumerGroupMember extends GroupMember {
  private static final int LEAVE_EPOCH = -1;
  private static final int STATIC_LEAVE_EPOCH = -2;

  private Uuid topicId = Uuid.ZERO_UUID;

  ConsumerGroupMember(SimulatedCluster cluster, int memberIndex, String topicName) {
    super(cluster, "consumer", memberIndex, topicName);
    memberId = name;
  }

  @Override
  void maintainMembership(int brokerId) {
    var request =
        createRequest(generation)
            .setRebalanceTimeoutMs(REBALANCE_TIMEOUT_MILLIS)
            .setSubscribedTopicNames(List.of(topicName))
            .setTopicPartitions(
                getPartitionIndexes().isEmpty()
                    ? List.of()
                    : List.of(
                        new ConsumerGroupHeartbeatRequestData.TopicPartitions()
                            .setTopicId(topicId)
                            .setPartitions(List.copyOf(getPartitionIndexes()))));
    sendHeartbeat(
        brokerId,
        request,
        outcome -> {
          if (outcome.isSuccess()) {
            applyResponse(outcome.getResult());
          } else if (outcome.error() == Errors.UNKNOWN_MEMBER_ID
              || outcome.error() == Errors.FENCED_MEMBER_EPOCH) {
            generation = 0;
            releasePartitions();
          }
          finishOperation(outcome);
        });
  }

  @Override
  void leaveGroup(int brokerId) {
    sendHeartbeat(
        brokerId,
        createRequest(instanceId == null ? LEAVE_EPOCH : STATIC_LEAVE_EPOCH),
        this::finishOperation);
    generation = 0;
    memberId = name + "@" + simulator.getNanos();
  }

  private void applyResponse(ConsumerGroupHeartbeatResponseData response) {
    generation = response.memberEpoch();
    Set<Integer> partitionIndexes = new TreeSet<>();
    if (response.assignment() == null) {
      partitionIndexes.addAll(getPartitionIndexes());
    } else {
      for (var topic : response.assignment().topicPartitions()) {
        topicId = topic.topicId();
        partitionIndexes.addAll(topic.partitions());
      }
    }
    acceptAssignment("", partitionIndexes);
  }

  private ConsumerGroupHeartbeatRequestData createRequest(int memberEpoch) {
    return new ConsumerGroupHeartbeatRequestData()
        .setGroupId(groupId)
        .setInstanceId(instanceId)
        .setMemberId(memberId)
        .setMemberEpoch(memberEpoch);
  }

  private void sendHeartbeat(
      int brokerId,
      ConsumerGroupHeartbeatRequestData request,
      Consumer<Outcome<ConsumerGroupHeartbeatResponseData>> callback) {
    client.sendCheckedRequest(
        brokerId,
        request,
        1,
        ConsumerGroupHeartbeatResponseData.class,
        ConsumerGroupHeartbeatResponseData::errorCode,
        callback);
  }
}
