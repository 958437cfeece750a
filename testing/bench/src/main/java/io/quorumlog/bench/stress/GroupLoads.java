package io.quorumlog.bench.stress;

import static io.quorumlog.bench.stress.StressTarget.runClients;

import io.quorumlog.launcher.BrokerConnection;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;

/** Large, many and changing consumer groups. */
final class GroupLoads {
  static final List<StressLoad> ALL =
      List.of(
          new StressLoad("group-joins", GroupLoads::joinLargeGroup),
          new StressLoad("pattern-groups", GroupLoads::subscribeByPattern),
          new StressLoad("classic-rebalance", GroupLoads::rebalanceClassicGroup),
          new StressLoad("live-groups", GroupLoads::runAllGroups),
          new StressLoad("group-on-all-topics", GroupLoads::subscribeToAllTopics));

  private static final int CONNECTIONS_PER_BROKER = 8;

  private GroupLoads() {}

  /** The members join within 2 s, wait until the partitions are spread evenly, and leave. */
  private static String joinLargeGroup(StressTarget target) throws Exception {
    int memberCount = target.scaleCount(400);
    List<String> topicNames = IntStream.range(0, 20).mapToObj(index -> "wide-" + index).toList();
    target.createTopics(topicNames, 2 * memberCount);
    int coordinatorId = target.findCoordinator("large");
    List<ConsumerMember> members =
        Stream.generate(() -> new ConsumerMember("large", topicNames, ""))
            .limit(memberCount)
            .toList();
    AtomicLong convergenceNanos = new AtomicLong();
    long startNanos = System.nanoTime();
    BooleanSupplier isConverging =
        () -> {
          if (members.stream()
              .allMatch(member -> member.countPartitions() == 2 * topicNames.size())) {
            convergenceNanos.compareAndSet(0, System.nanoTime() - startNanos);
          }
          return convergenceNanos.get() == 0;
        };
    runClients(
        memberCount,
        index -> {
          Thread.sleep(2000L * index / memberCount);
          try (BrokerConnection connection = target.connect(coordinatorId)) {
            members.get(index).runWhile(connection, isConverging);
          }
        });
    target.deleteTopics(topicNames);
    return "%d members converged in %d ms"
        .formatted(memberCount, TimeUnit.NANOSECONDS.toMillis(convergenceNanos.get()));
  }

  /** Each group has a pattern of its own, and waits for the last of the topics being created. */
  private static String subscribeByPattern(StressTarget target) throws Exception {
    int groupCount = target.scaleCount(600);
    int creationCount = target.scaleCount(50);
    List<String> topicNames = target.getTopics().getNames();
    List<String> groupIds = createGroupIds(target, "pattern-", groupCount);
    runClients(
        groupCount + 1,
        index -> {
          if (index == groupCount) {
            for (int count = 1; count <= creationCount; count++) {
              Thread.sleep(200);
              target.createTopics(List.of("created-" + count), 1);
            }
            return;
          }
          String topicName = topicNames.get(index % topicNames.size());
          int expectedCount = target.getTopics().getPartitionCount(topicName) + 1;
          var member =
              new ConsumerMember(
                  groupIds.get(index), List.of(), topicName + "(\\..*)?|created-" + creationCount);
          try (BrokerConnection connection = target.connect(target.getMainBrokerId())) {
            member.runWhile(connection, () -> member.countPartitions() < expectedCount);
          }
        });
    return "%d groups on one broker, %d topics created".formatted(groupCount, creationCount);
  }

  /** Returns ids that the main broker coordinates. */
  private static List<String> createGroupIds(StressTarget target, String prefix, int groupCount)
      throws IOException {
    List<String> candidates =
        IntStream.range(0, (2 * groupCount + 100) * target.getBrokerIds().size())
            .mapToObj(index -> prefix + index)
            .toList();
    List<Integer> coordinatorIds = target.findCoordinators(candidates);
    return IntStream.range(0, candidates.size())
        .filter(index -> coordinatorIds.get(index) == target.getMainBrokerId())
        .limit(groupCount)
        .mapToObj(candidates::get)
        .toList();
  }

  private static String rebalanceClassicGroup(StressTarget target) throws Exception {
    int memberCount = target.scaleCount(1500);
    int coordinatorId = target.findCoordinator("classic");
    runClients(
        memberCount,
        _ -> {
          try (BrokerConnection connection = target.connect(coordinatorId)) {
            String memberId = joinClassicGroup(connection);
            connection.sendRequest(
                new LeaveGroupRequestData().setGroupId("classic").setMemberId(memberId),
                2,
                LeaveGroupResponseData.class);
          }
        });
    return "%d members with 1 kB of metadata each".formatted(memberCount);
  }

  /** Returns the member's id once it has an assignment. */
  private static String joinClassicGroup(BrokerConnection connection) throws Exception {
    var join =
        new JoinGroupRequestData()
            .setGroupId("classic")
            .setProtocolType("consumer")
            .setSessionTimeoutMs(45_000)
            .setRebalanceTimeoutMs(60_000);
    join.protocols()
        .add(
            new JoinGroupRequestData.JoinGroupRequestProtocol()
                .setName("range")
                .setMetadata(new byte[1000]));
    StressTarget.retryUntilSuccess(
        () -> {
          Errors error;
          do {
            var joined = connection.sendRequest(join, 9, JoinGroupResponseData.class);
            join.setMemberId(joined.memberId());
            error =
                Errors.forCode(
                    joined.errorCode() == Errors.NONE.code()
                        ? syncClassicGroup(connection, joined)
                        : joined.errorCode());
          } while (error == Errors.MEMBER_ID_REQUIRED
              || error == Errors.REBALANCE_IN_PROGRESS
              || error == Errors.ILLEGAL_GENERATION);
          return error.code();
        });
    return join.memberId();
  }

  private static short syncClassicGroup(BrokerConnection connection, JoinGroupResponseData joined)
      throws IOException {
    var sync =
        new SyncGroupRequestData()
            .setGroupId("classic")
            .setMemberId(joined.memberId())
            .setGenerationId(joined.generationId())
            .setAssignments(
                joined.members().stream()
                    .map(
                        member ->
                            new SyncGroupRequestData.SyncGroupRequestAssignment()
                                .setMemberId(member.memberId())
                                .setAssignment(new byte[1000]))
                    .toList());
    return connection.sendRequest(sync, 4, SyncGroupResponseData.class).errorCode();
  }

  /** Every group of the workload gets a member at once, which commits three times and leaves. */
  private static String runAllGroups(StressTarget target) throws Exception {
    List<String> groupIds = target.listGroupIds();
    List<Integer> coordinatorIds = target.findCoordinators(groupIds);
    List<Integer> brokerIds = target.getBrokerIds();
    List<String> topicNames = target.getTopics().getNames();
    runClients(
        brokerIds.size() * CONNECTIONS_PER_BROKER,
        clientIndex -> {
          int brokerId = brokerIds.get(clientIndex / CONNECTIONS_PER_BROKER);
          List<ConsumerMember> members =
              IntStream.range(0, groupIds.size())
                  .filter(
                      index ->
                          coordinatorIds.get(index) == brokerId
                              && index % CONNECTIONS_PER_BROKER
                                  == clientIndex % CONNECTIONS_PER_BROKER)
                  .mapToObj(
                      index ->
                          new ConsumerMember(
                              groupIds.get(index),
                              List.of(topicNames.get(index % topicNames.size())),
                              ""))
                  .toList();
          try (BrokerConnection connection = target.connect(brokerId)) {
            for (int round = 0; round < 3; round++) {
              for (ConsumerMember member : members) {
                member.sendHeartbeat(connection);
                member.commitOffsets(connection);
              }
            }
            for (ConsumerMember member : members) {
              member.leaveGroup(connection);
            }
          }
        });
    return "%d groups".formatted(groupIds.size());
  }

  /** One member, as of a mirror, gets and commits all partitions, and a second one takes half. */
  private static String subscribeToAllTopics(StressTarget target) throws Exception {
    int partitionCount = target.getTopics().getPartitionCount();
    var first = new ConsumerMember("mirror", List.of(), "bench-.*");
    var second = new ConsumerMember("mirror", List.of(), "bench-.*");
    long deadlineNanos = System.nanoTime() + StressTarget.TIMEOUT.toNanos();
    try (BrokerConnection connection = target.connect(target.findCoordinator("mirror"))) {
      for (List<ConsumerMember> members : List.of(List.of(first), List.of(first, second))) {
        while (members.getLast().countPartitions() < partitionCount / members.size()) {
          if (System.nanoTime() > deadlineNanos) {
            throw new TimeoutException("the group got no assignment");
          }
          for (ConsumerMember member : members) {
            member.sendHeartbeat(connection);
          }
          Thread.sleep(200);
        }
        members.getLast().commitOffsets(connection);
      }
      first.leaveGroup(connection);
      second.leaveGroup(connection);
    }
    int offsetCount =
        target
            .getAdmin()
            .listConsumerGroupOffsets("mirror")
            .partitionsToOffsetAndMetadata()
            .get()
            .size();
    target.getAdmin().deleteConsumerGroups(List.of("mirror")).all().get();
    if (offsetCount != partitionCount) {
      throw new IllegalStateException(
          "the group has %d offsets, expected %d".formatted(offsetCount, partitionCount));
    }
    return "%d partitions".formatted(partitionCount);
  }
}
