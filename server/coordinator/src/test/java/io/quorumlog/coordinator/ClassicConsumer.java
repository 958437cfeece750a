package io.quorumlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * A consumer with the classic protocol that takes one step at a time, as the Java client does. As
 * the leader it assigns round-robin, and leaves out partitions that another member still owns.
 */
final class ClassicConsumer {
  final GroupClient client;
  Set<Integer> ownedIndexes = Set.of();

  private final boolean cooperative;
  private boolean joinNeeded = true;
  private @Nullable Call<JoinGroupResponseData> join;
  private @Nullable Call<SyncGroupResponseData> sync;

  ClassicConsumer(CoordinatorFixture fixture, boolean cooperative) {
    client = new GroupClient(fixture, "group");
    this.cooperative = cooperative;
  }

  /** Handles a response that has arrived, or else sends the next request. */
  void takeStep() {
    if (join != null) {
      if (join.isCompleted()) {
        handleJoinResponse(join.waitForResponse());
      }
    } else if (sync != null) {
      if (sync.isCompleted()) {
        handleSyncResponse(sync.waitForResponse());
      }
    } else if (joinNeeded) {
      startJoin();
    } else {
      Errors error = client.sendHeartbeat();
      assertThat(error).isIn(Errors.NONE, Errors.REBALANCE_IN_PROGRESS, Errors.ILLEGAL_GENERATION);
      joinNeeded = error != Errors.NONE;
    }
  }

  private void startJoin() {
    ownedIndexes = cooperative ? ownedIndexes : Set.of();
    JoinGroupRequestData request = client.createJoinRequest();
    var subscription = new Subscription(client.topics, null, listPartitions(ownedIndexes.stream()));
    request
        .protocols()
        .forEach(
            protocol ->
                protocol.setMetadata(
                    Utils.toArray(ConsumerProtocol.serializeSubscription(subscription))));
    join = client.sendRequest(request, new JoinGroupResponseData());
  }

  private void handleJoinResponse(JoinGroupResponseData response) {
    join = null;
    Errors error = Errors.forCode(response.errorCode());
    if (error == Errors.NONE || error == Errors.MEMBER_ID_REQUIRED) {
      client.memberId = response.memberId();
    } else if (error == Errors.UNKNOWN_MEMBER_ID) {
      client.memberId = "";
    }
    if (error == Errors.NONE) {
      client.generation = response.generationId();
      sync =
          client.sendRequest(
              new SyncGroupRequestData()
                  .setGroupId("group")
                  .setMemberId(client.memberId)
                  .setGroupInstanceId(client.instanceId)
                  .setGenerationId(client.generation)
                  .setAssignments(assignPartitions(response.members())),
              new SyncGroupResponseData());
    }
  }

  private void handleSyncResponse(SyncGroupResponseData response) {
    sync = null;
    if (response.errorCode() == Errors.NONE.code()) {
      Set<Integer> assigned =
          collectIndexes(
              ConsumerProtocol.deserializeAssignment(ByteBuffer.wrap(response.assignment()))
                  .partitions());
      joinNeeded = !assigned.containsAll(ownedIndexes);
      ownedIndexes = assigned;
    }
  }

  private static List<SyncGroupRequestData.SyncGroupRequestAssignment> assignPartitions(
      List<JoinGroupResponseData.JoinGroupResponseMember> members) {
    Map<Integer, String> ownerIds = new HashMap<>();
    for (var member : members) {
      collectIndexes(
              ConsumerProtocol.deserializeSubscription(ByteBuffer.wrap(member.metadata()))
                  .ownedPartitions())
          .forEach(index -> ownerIds.put(index, member.memberId()));
    }
    List<SyncGroupRequestData.SyncGroupRequestAssignment> assignments = new ArrayList<>();
    for (var member : members) {
      int memberIndex = assignments.size();
      Stream<Integer> indexes =
          IntStream.range(0, CoordinatorFixture.PARTITION_COUNT)
              .filter(index -> index % members.size() == memberIndex)
              .filter(
                  index ->
                      ownerIds.getOrDefault(index, member.memberId()).equals(member.memberId()))
              .boxed();
      assignments.add(
          new SyncGroupRequestData.SyncGroupRequestAssignment()
              .setMemberId(member.memberId())
              .setAssignment(
                  Utils.toArray(
                      ConsumerProtocol.serializeAssignment(
                          new Assignment(listPartitions(indexes))))));
    }
    return assignments;
  }

  private static List<TopicPartition> listPartitions(Stream<Integer> indexes) {
    return indexes
        .map(index -> new TopicPartition(CoordinatorFixture.TOPIC, index))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private static Set<Integer> collectIndexes(List<TopicPartition> partitions) {
    return partitions.stream().map(TopicPartition::partition).collect(Collectors.toSet());
  }
}
