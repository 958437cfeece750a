package io.quorumlog.simulation.run.workload;

import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.check.Observation;
import io.quorumlog.simulation.client.OffsetRequests;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.SimulatedClient.Leader;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * What the members of both group protocols share. A member commits offsets for the partitions that
 * it holds. Until it is told to settle, it sometimes leaves, or stays silent beyond its session
 * timeout and then continues as if it had not. A static member (KIP-345) restarts instead of
 * leaving, and checks that its previous member id can no longer commit.
 */
public abstract class GroupMember extends Workload {
  public static final int SESSION_TIMEOUT_MILLIS = 1500;
  static final int REBALANCE_TIMEOUT_MILLIS = 1000;

  final String groupId;
  final String topicName;
  final @Nullable String instanceId;
  String memberId = "";

  /** The generation of a classic group, or the member epoch of KIP-848. */
  int generation;

  private final Map<Integer, Long> assignmentNanosByPartition = new TreeMap<>();
  private boolean settling;
  private @Nullable String replacedMemberId;

  GroupMember(SimulatedCluster cluster, String groupId, int memberIndex, String topicName) {
    super(groupId + "-member-" + memberIndex, cluster, SESSION_TIMEOUT_MILLIS);
    this.groupId = groupId;
    this.topicName = topicName;
    this.instanceId = random.nextInt(3) == 0 ? name : null;
  }

  /** Sends the next request that joins the group or keeps the membership. */
  abstract void maintainMembership(int brokerId);

  abstract void leaveGroup(int brokerId);

  /** Stops leaving and falling silent. */
  final void settle() {
    settling = true;
  }

  final Set<Integer> getPartitionIndexes() {
    return assignmentNanosByPartition.keySet();
  }

  final void acceptAssignment(String assignmentId, Set<Integer> partitionIndexes) {
    // A static member keeps its partitions and its generation under a new member id.
    history.recordObservation(
        new Observation.PartitionsAssigned(
            groupId,
            generation,
            instanceId == null ? memberId : instanceId,
            assignmentId,
            partitionIndexes));
    assignmentNanosByPartition.keySet().retainAll(partitionIndexes);
    partitionIndexes.forEach(
        index -> assignmentNanosByPartition.putIfAbsent(index, simulator.getNanos()));
  }

  final void releasePartitions() {
    assignmentNanosByPartition.clear();
  }

  @Override
  final void findTarget(int brokerId, Consumer<Outcome<Leader>> callback) {
    new OffsetRequests(client, brokerId).findCoordinator(groupId, callback);
  }

  @Override
  final void startOperation(Leader target) {
    if (settling || generation <= 0 || random.nextInt(25) != 0) {
      continueSession(target.brokerId());
    } else if (random.nextBoolean()) {
      releasePartitions();
      replacedMemberId = instanceId == null ? null : memberId;
      leaveGroup(target.brokerId());
    } else {
      simulator.schedule(
          Duration.ofMillis(random.nextInt(2 * SESSION_TIMEOUT_MILLIS)),
          () -> continueSession(target.brokerId()));
    }
  }

  private void continueSession(int brokerId) {
    if (!assignmentNanosByPartition.isEmpty() && random.nextInt(3) == 0) {
      commitOffsets(brokerId);
    } else {
      maintainMembership(brokerId);
    }
  }

  private void commitOffsets(int brokerId) {
    var topic = new OffsetCommitRequestData.OffsetCommitRequestTopic().setName(topicName);
    getPartitionIndexes()
        .forEach(
            index ->
                topic
                    .partitions()
                    .add(
                        new OffsetCommitRequestData.OffsetCommitRequestPartition()
                            .setPartitionIndex(index)
                            .setCommittedOffset(generation)));
    boolean usesReplacedId = replacedMemberId != null && !replacedMemberId.equals(memberId);
    String senderId = usesReplacedId ? Objects.requireNonNull(replacedMemberId) : memberId;
    replacedMemberId = null;
    long sendNanos = simulator.getNanos();
    client.sendCheckedRequest(
        brokerId,
        new OffsetCommitRequestData()
            .setGroupId(groupId)
            .setMemberId(senderId)
            .setGroupInstanceId(instanceId)
            .setGenerationIdOrMemberEpoch(generation)
            .setTopics(List.of(topic)),
        9,
        OffsetCommitResponseData.class,
        response ->
            response.topics().getFirst().partitions().stream()
                .map(result -> result.errorCode())
                .filter(errorCode -> errorCode != 0)
                .findFirst()
                .orElse(Errors.NONE.code()),
        outcome -> {
          if (usesReplacedId) {
            if (outcome.isSuccess()) {
              throw simulator.createFailure(
                  "a commit of memberId=%s was accepted after memberId=%s had taken over instanceId=%s"
                      .formatted(senderId, memberId, instanceId),
                  null);
            }
            simulator.countEvent("workload.replaced_member_refused");
          } else if (outcome.isSuccess()) {
            assignmentNanosByPartition.forEach(
                (index, startNanos) ->
                    history.recordObservation(
                        new Observation.OwnershipConfirmed(
                            groupId, index, memberId, startNanos, sendNanos)));
          }
          finishOperation(outcome);
        });
  }
}
