package io.quorumlog.coordinator.classic;

import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.coordinator.state.ClassicMembership;
import io.quorumlog.coordinator.state.ClassicMembership.Phase;
import io.quorumlog.protocol.ClientAddresses;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroupMember;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData.JoinGroupResponseMember;
import org.apache.kafka.common.message.SyncGroupResponseData;

/** The outcome of a join phase, and the messages and records that report it. */
record ClassicGeneration(int generationId, String protocolName, String leaderId) {
  boolean isLeader(ClassicMember member) {
    return member.memberId.equals(leaderId);
  }

  ClassicGeneration withLeader(String newLeaderId) {
    return new ClassicGeneration(generationId, protocolName, newLeaderId);
  }

  /** Only the leader's response lists the members. */
  JoinGroupResponseData createJoinResponse(
      String protocolType, ClassicMember recipient, ClassicRoster roster) {
    var response =
        new JoinGroupResponseData()
            .setGenerationId(generationId)
            .setProtocolType(protocolType)
            .setProtocolName(protocolName)
            .setLeader(leaderId)
            .setMemberId(recipient.memberId);
    if (isLeader(recipient)) {
      for (ClassicMember member : roster.getMembers()) {
        response
            .members()
            .add(
                new JoinGroupResponseMember()
                    .setMemberId(member.memberId)
                    .setGroupInstanceId(member.profile.instanceId())
                    .setMetadata(getMetadata(member)));
      }
    }
    return response;
  }

  SyncGroupResponseData createSyncResponse(String protocolType, ClassicMember recipient) {
    return new SyncGroupResponseData()
        .setProtocolType(protocolType)
        .setProtocolName(protocolName)
        .setAssignment(recipient.assignment);
  }

  /** As in Kafka, metadata is reported only for a stable group. */
  DescribedGroupMember describeMember(ClassicMember member, Phase phase) {
    var description =
        new DescribedGroupMember()
            .setMemberId(member.memberId)
            .setGroupInstanceId(member.profile.instanceId())
            .setClientId(member.profile.clientId())
            .setClientHost(ClientAddresses.formatMemberHost(member.profile.clientHost()))
            .setMemberAssignment(member.assignment);
    return phase == Phase.STABLE ? description.setMemberMetadata(getMetadata(member)) : description;
  }

  ClassicMembership createMembership(Phase phase, String protocolType, ClassicRoster roster) {
    return new ClassicMembership(
        generationId,
        phase,
        protocolType,
        protocolName,
        leaderId,
        roster.getMembers().stream()
            .map(
                member ->
                    new ClassicMembership.Member(
                        member.memberId,
                        member.profile,
                        member.assignment,
                        member.metadataOffset,
                        member.topicIdsHash))
            .toList());
  }

  private byte[] getMetadata(ClassicMember member) {
    byte[] metadata = member.findMetadata(protocolName);
    if (metadata == null) {
      throw new InvariantViolationException(
          "memberId=%s lacks protocolName=%s of generationId=%d"
              .formatted(member.memberId, protocolName, generationId));
    }
    return metadata;
  }
}
