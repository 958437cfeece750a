package io.quorumlog.bench.stress;

import static io.quorumlog.bench.stress.RequestEntries.createTable;

import io.quorumlog.bench.cluster.ProduceRequests;
import io.quorumlog.bench.stress.LargestRequests.Shape;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.AlterReplicaLogDirsRequestData;
import org.apache.kafka.common.message.AlterReplicaLogDirsRequestData.AlterReplicaLogDir;
import org.apache.kafka.common.message.AlterReplicaLogDirsRequestData.AlterReplicaLogDirCollection;
import org.apache.kafka.common.message.AlterReplicaLogDirsRequestData.AlterReplicaLogDirTopic;
import org.apache.kafka.common.message.AlterReplicaLogDirsRequestData.AlterReplicaLogDirTopicCollection;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.DescribeLogDirsRequestData.DescribableLogDirTopic;
import org.apache.kafka.common.message.DescribeLogDirsRequestData.DescribableLogDirTopicCollection;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopicCollection;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceDataCollection;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData.WritableTxnMarker;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData.WritableTxnMarkerTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** The requests that name topics and partitions to read, write or locate them. */
final class PartitionRequestShapes {
  static final List<Shape> ALL =
      List.of(
          new Shape(
              ApiKeys.PRODUCE,
              12,
              false,
              entries ->
                  ProduceRequests.createRequest()
                      .setTopicData(
                          createTable(
                              TopicProduceDataCollection::new,
                              entries.mapPartitions(
                                  index ->
                                      new PartitionProduceData()
                                          .setIndex(index)
                                          .setRecords(
                                              MemoryRecords.withRecords(
                                                  Compression.NONE,
                                                  new SimpleRecord(
                                                      System.currentTimeMillis(), new byte[10]))),
                                  (name, partitions) ->
                                      new TopicProduceData()
                                          .setName(name)
                                          .setPartitionData(partitions))))),
          new Shape(
              ApiKeys.FETCH,
              12,
              false,
              entries ->
                  new FetchRequestData()
                      .setSessionEpoch(0)
                      .setTopics(
                          entries.mapPartitions(
                              index ->
                                  new FetchPartition()
                                      .setPartition(index)
                                      .setPartitionMaxBytes(1 << 20),
                              (name, partitions) ->
                                  new FetchTopic().setTopic(name).setPartitions(partitions)))),
          new Shape(
              ApiKeys.LIST_OFFSETS,
              7,
              false,
              entries ->
                  new ListOffsetsRequestData()
                      .setReplicaId(-1)
                      .setTopics(
                          entries.mapPartitions(
                              index ->
                                  new ListOffsetsPartition()
                                      .setPartitionIndex(index)
                                      .setTimestamp(index % 2 == 0 ? -1 : 1),
                              (name, partitions) ->
                                  new ListOffsetsTopic().setName(name).setPartitions(partitions)))),
          new Shape(
              ApiKeys.OFFSET_FOR_LEADER_EPOCH,
              4,
              false,
              entries ->
                  new OffsetForLeaderEpochRequestData()
                      .setTopics(
                          createTable(
                              OffsetForLeaderTopicCollection::new,
                              entries.mapPartitions(
                                  index -> new OffsetForLeaderPartition().setPartition(index),
                                  (name, partitions) ->
                                      new OffsetForLeaderTopic()
                                          .setTopic(name)
                                          .setPartitions(partitions))))),
          new Shape(
              ApiKeys.DELETE_RECORDS,
              2,
              false,
              entries ->
                  new DeleteRecordsRequestData()
                      .setTimeoutMs(30_000)
                      .setTopics(
                          entries.mapPartitions(
                              index ->
                                  new DeleteRecordsPartition()
                                      .setPartitionIndex(index)
                                      .setOffset(1),
                              (name, partitions) ->
                                  new DeleteRecordsTopic()
                                      .setName(name)
                                      .setPartitions(partitions)))),
          new Shape(
              ApiKeys.DESCRIBE_PRODUCERS,
              0,
              false,
              entries ->
                  new DescribeProducersRequestData()
                      .setTopics(
                          createTable(
                              DescribeProducersRequestData.TopicRequestCollection::new,
                              entries.mapPartitions(
                                  Integer::valueOf,
                                  (name, indexes) ->
                                      new DescribeProducersRequestData.TopicRequest()
                                          .setName(name)
                                          .setPartitionIndexes(indexes))))),
          new Shape(
              ApiKeys.WRITE_TXN_MARKERS,
              1,
              false,
              entries ->
                  new WriteTxnMarkersRequestData()
                      .setMarkers(
                          List.of(
                              new WritableTxnMarker()
                                  .setTopics(
                                      entries.mapPartitions(
                                          Integer::valueOf,
                                          (name, indexes) ->
                                              new WritableTxnMarkerTopic()
                                                  .setName(name)
                                                  .setPartitionIndexes(indexes)))))),
          new Shape(
              ApiKeys.ALTER_REPLICA_LOG_DIRS,
              2,
              false,
              entries ->
                  new AlterReplicaLogDirsRequestData()
                      .setDirs(
                          createTable(
                              AlterReplicaLogDirCollection::new,
                              List.of(
                                  new AlterReplicaLogDir()
                                      .setPath("/absent")
                                      .setTopics(
                                          createTable(
                                              AlterReplicaLogDirTopicCollection::new,
                                              entries.mapPartitions(
                                                  Integer::valueOf,
                                                  (name, indexes) ->
                                                      new AlterReplicaLogDirTopic()
                                                          .setName(name)
                                                          .setPartitions(indexes)))))))),
          new Shape(
              ApiKeys.METADATA,
              9,
              false,
              entries ->
                  new MetadataRequestData()
                      .setAllowAutoTopicCreation(false)
                      .setTopics(
                          entries
                              .streamTopicNames()
                              .map(name -> new MetadataRequestTopic().setName(name))
                              .toList())),
          new Shape(
              ApiKeys.DESCRIBE_LOG_DIRS,
              4,
              false,
              entries ->
                  new DescribeLogDirsRequestData()
                      .setTopics(
                          createTable(
                              DescribableLogDirTopicCollection::new,
                              entries.mapPartitions(
                                  Integer::valueOf,
                                  (name, indexes) ->
                                      new DescribableLogDirTopic()
                                          .setTopic(name)
                                          .setPartitions(indexes))))));

  private PartitionRequestShapes() {}
}
