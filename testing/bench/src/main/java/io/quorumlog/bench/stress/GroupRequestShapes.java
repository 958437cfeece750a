package io.quorumlog.bench.stress;

import static io.quorumlog.bench.stress.RequestEntries.createTable;

import io.quorumlog.bench.stress.LargestRequests.Shape;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData.AddPartitionsToTxnTopicCollection;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocolCollection;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopicCollection;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.protocol.ApiKeys;

/** The requests of the group coordinator. Those that delete come after those that read. */
final class GroupRequestShapes {
  static final List<Shape> ALL =
      List.of(
          new Shape(
              ApiKeys.FIND_COORDINATOR,
              4,
              false,
              entries ->
                  new FindCoordinatorRequestData()
                      .setCoordinatorKeys(entries.streamGroupIds().toList())),
          new Shape(
              ApiKeys.OFFSET_COMMIT,
              9,
              true,
              entries ->
                  new OffsetCommitRequestData()
                      .setGroupId(RequestEntries.GROUP_ID)
                      .setTopics(
                          entries.mapPartitions(
                              index -> new OffsetCommitRequestPartition().setPartitionIndex(index),
                              (name, partitions) ->
                                  new OffsetCommitRequestTopic()
                                      .setName(name)
                                      .setPartitions(partitions)))),
          new Shape(
              ApiKeys.OFFSET_FETCH,
              9,
              true,
              entries ->
                  new OffsetFetchRequestData()
                      .setGroups(
                          Stream.concat(
                                  Stream.of(RequestEntries.GROUP_ID), entries.streamGroupIds())
                              .map(
                                  groupId ->
                                      new OffsetFetchRequestGroup()
                                          .setGroupId(groupId)
                                          .setTopics(null))
                              .toList())),
          new Shape(
              ApiKeys.OFFSET_DELETE,
              0,
              true,
              entries ->
                  new OffsetDeleteRequestData()
                      .setGroupId(RequestEntries.GROUP_ID)
                      .setTopics(
                          createTable(
                              OffsetDeleteRequestTopicCollection::new,
                              entries.mapPartitions(
                                  index ->
                                      new OffsetDeleteRequestPartition().setPartitionIndex(index),
                                  (name, partitions) ->
                                      new OffsetDeleteRequestTopic()
                                          .setName(name)
                                          .setPartitions(partitions))))),
          new Shape(
              ApiKeys.JOIN_GROUP,
              3,
              true,
              entries ->
                  new JoinGroupRequestData()
                      .setGroupId(RequestEntries.GROUP_ID)
                      .setProtocolType("consumer")
                      .setSessionTimeoutMs(6000)
                      .setProtocols(
                          createTable(
                              JoinGroupRequestProtocolCollection::new,
                              entries
                                  .streamNewNames()
                                  .map(name -> new JoinGroupRequestProtocol().setName(name))
                                  .toList()))),
          new Shape(
              ApiKeys.SYNC_GROUP,
              4,
              true,
              entries ->
                  new SyncGroupRequestData()
                      .setGroupId(RequestEntries.GROUP_ID)
                      .setAssignments(
                          entries
                              .streamNewNames()
                              .map(name -> new SyncGroupRequestAssignment().setMemberId(name))
                              .toList())),
          new Shape(
              ApiKeys.LEAVE_GROUP,
              4,
              true,
              entries ->
                  new LeaveGroupRequestData()
                      .setGroupId(RequestEntries.GROUP_ID)
                      .setMembers(
                          entries
                              .streamNewNames()
                              .map(name -> new MemberIdentity().setMemberId(name))
                              .toList())),
          new Shape(
              ApiKeys.CONSUMER_GROUP_HEARTBEAT,
              1,
              true,
              entries ->
                  new ConsumerGroupHeartbeatRequestData()
                      .setGroupId(RequestEntries.GROUP_ID)
                      .setMemberId("member")
                      .setRebalanceTimeoutMs(6000)
                      .setSubscribedTopicNames(repeatMostTopicNames(entries))),
          new Shape(
              ApiKeys.CONSUMER_GROUP_DESCRIBE,
              1,
              false,
              entries ->
                  new ConsumerGroupDescribeRequestData()
                      .setGroupIds(entries.streamGroupIds().toList())),
          new Shape(
              ApiKeys.DESCRIBE_GROUPS,
              6,
              false,
              entries ->
                  new DescribeGroupsRequestData().setGroups(entries.streamGroupIds().toList())),
          new Shape(
              ApiKeys.LIST_GROUPS,
              5,
              false,
              entries ->
                  new ListGroupsRequestData()
                      .setStatesFilter(
                          Stream.concat(entries.streamNewNames(), Stream.of("Empty")).toList())),
          new Shape(
              ApiKeys.DELETE_GROUPS,
              2,
              false,
              entries ->
                  new DeleteGroupsRequestData().setGroupsNames(entries.streamGroupIds().toList())),
          new Shape(
              ApiKeys.ADD_PARTITIONS_TO_TXN,
              3,
              true,
              entries ->
                  new AddPartitionsToTxnRequestData()
                      .setV3AndBelowTransactionalId(RequestEntries.GROUP_ID)
                      .setV3AndBelowTopics(
                          createTable(
                              AddPartitionsToTxnTopicCollection::new,
                              entries.mapPartitions(
                                  Integer::valueOf,
                                  (name, indexes) ->
                                      new AddPartitionsToTxnTopic()
                                          .setName(name)
                                          .setPartitions(indexes))))),
          new Shape(
              ApiKeys.TXN_OFFSET_COMMIT,
              5,
              true,
              entries ->
                  new TxnOffsetCommitRequestData()
                      .setTransactionalId(RequestEntries.GROUP_ID)
                      .setGroupId(RequestEntries.GROUP_ID)
                      .setTopics(
                          entries.mapPartitions(
                              index ->
                                  new TxnOffsetCommitRequestPartition().setPartitionIndex(index),
                              (name, partitions) ->
                                  new TxnOffsetCommitRequestTopic()
                                      .setName(name)
                                      .setPartitions(partitions)))),
          new Shape(
              ApiKeys.DESCRIBE_TRANSACTIONS,
              0,
              false,
              entries ->
                  new DescribeTransactionsRequestData()
                      .setTransactionalIds(entries.streamGroupIds().toList())),
          new Shape(
              ApiKeys.LIST_TRANSACTIONS,
              0,
              false,
              entries ->
                  new ListTransactionsRequestData()
                      .setStateFilters(entries.streamNewNames().toList())));

  private GroupRequestShapes() {}

  /** The broker refuses more than 25,000 distinct names, so further entries repeat them. */
  private static List<String> repeatMostTopicNames(RequestEntries entries) {
    List<String> names = entries.streamTopicNames().limit(25_000).toList();
    return IntStream.range(0, entries.count())
        .mapToObj(index -> names.get(index % names.size()))
        .toList();
  }
}
