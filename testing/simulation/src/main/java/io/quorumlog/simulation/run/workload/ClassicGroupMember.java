package io.quorumlog.simulation.run.workload;

import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.check.Observation;
import io.quorumlog.simulation.client.Outcome;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;

/**
 * A member of a classic group with eager rebalancing. As the leader it assigns at random, so no two
 * assignments are alike.
 */
final class ClassicGroupMember extends GroupMember {
  private static final String PROTOCOL_TYPE = "simulation";
  private static final int UUID_LENGTH = 36;
  private static final String PROTOCOL_NAME = "random";

  private final int partitionCount;
  private boolean synced;

  ClassicGroupMember(
      SimulatedCluster cluster, int memberIndex, String topicName, int partitionCount) {
    super(cluster, "classic", memberIndex, topicName);
    this.partitionCount = partitionCount;
  }

  @Override
  void maintainMembership(int brokerId) {
    if (synced) {
      client.sendCheckedRequest(
          brokerId,
          new HeartbeatRequestData()
              .setGroupInstanceId(instanceId)
              .setGroupId(groupId)
              .setMemberId(memberId)
              .setGenerationId(generation),
          4,
          HeartbeatResponseData.class,
          HeartbeatResponseData::errorCode,
          this::handleOutcome);
    } else {
      joinGroup(brokerId);
    }
  }

  @Override
  void leaveGroup(int brokerId) {
    var request = new LeaveGroupRequestData().setGroupId(groupId).setMemberId(memberId);
    forgetMembership();
    if (instanceId != null) {
      joinGroup(brokerId);
      return;
    }
    client.sendCheckedRequest(
        brokerId,
        request,
        2,
        LeaveGroupResponseData.class,
        LeaveGroupResponseData::errorCode,
        this::finishOperation);
  }

  private void joinGroup(int brokerId) {
    var request =
        new JoinGroupRequestData()
            .setGroupInstanceId(instanceId)
            .setGroupId(groupId)
            .setMemberId(memberId)
            .setProtocolType(PROTOCOL_TYPE)
            .setSessionTimeoutMs(SESSION_TIMEOUT_MILLIS)
            .setRebalanceTimeoutMs(REBALANCE_TIMEOUT_MILLIS);
    request
        .protocols()
        .add(new JoinGroupRequestData.JoinGroupRequestProtocol().setName(PROTOCOL_NAME));
    client.sendCheckedRequest(
        brokerId,
        request,
        7,
        JoinGroupResponseData.class,
        response -> {
          if (response.errorCode() == Errors.MEMBER_ID_REQUIRED.code()) {
            memberId = response.memberId();
          }
          return response.errorCode();
        },
        outcome -> {
          if (outcome.isSuccess()) {
            syncGroup(brokerId, outcome.getResult());
          } else {
            handleOutcome(outcome);
          }
        });
  }

  private void syncGroup(int brokerId, JoinGroupResponseData join) {
    memberId = join.memberId();
    generation = join.generationId();
    // A static leader that restarts gets another UUID after its instance id, in the same
    // generation.
    String leaderId =
        join.leader().startsWith(groupId)
            ? join.leader().substring(0, join.leader().length() - UUID_LENGTH)
            : join.leader();
    history.recordObservation(new Observation.GroupJoined(groupId, generation, leaderId));
    var request =
        new SyncGroupRequestData()
            .setGroupInstanceId(instanceId)
            .setGroupId(groupId)
            .setMemberId(memberId)
            .setGenerationId(generation)
            .setProtocolType(PROTOCOL_TYPE)
            .setProtocolName(PROTOCOL_NAME);
    if (join.leader().equals(memberId)) {
      request.setAssignments(assignPartitions(join.members()));
    }
    client.sendCheckedRequest(
        brokerId,
        request,
        5,
        SyncGroupResponseData.class,
        SyncGroupResponseData::errorCode,
        outcome -> {
          if (outcome.isSuccess()) {
            String[] fields =
                new String(outcome.getResult().assignment(), StandardCharsets.UTF_8).split(" ", -1);
            acceptAssignment(
                fields[0],
                Arrays.stream(fields).skip(1).map(Integer::valueOf).collect(Collectors.toSet()));
            synced = true;
          }
          handleOutcome(outcome);
        });
  }

  /**
   * Encodes each member's assignment as a unique id followed by partition indexes, separated by
   * spaces.
   */
  private List<SyncGroupRequestData.SyncGroupRequestAssignment> assignPartitions(
      List<JoinGroupResponseData.JoinGroupResponseMember> members) {
    String[] assignments = new String[members.size()];
    Arrays.fill(assignments, name + "@" + simulator.getNanos());
    for (int partitionIndex = 0; partitionIndex < partitionCount; partitionIndex++) {
      assignments[random.nextInt(assignments.length)] += " " + partitionIndex;
    }
    return IntStream.range(0, assignments.length)
        .mapToObj(
            index ->
                new SyncGroupRequestData.SyncGroupRequestAssignment()
                    .setMemberId(members.get(index).memberId())
                    .setAssignment(assignments[index].getBytes(StandardCharsets.UTF_8)))
        .toList();
  }

  private void handleOutcome(Outcome<?> outcome) {
    if (outcome.error() == Errors.UNKNOWN_MEMBER_ID
        || outcome.error() == Errors.FENCED_INSTANCE_ID) {
      forgetMembership();
    } else if (outcome.error() == Errors.REBALANCE_IN_PROGRESS
        || outcome.error() == Errors.ILLEGAL_GENERATION) {
      synced = false;
      releasePartitions();
    }
    finishOperation(outcome);
  }

  private void forgetMembership() {
    memberId = "";
    generation = 0;
    synced = false;
    releasePartitions();
  }
}
