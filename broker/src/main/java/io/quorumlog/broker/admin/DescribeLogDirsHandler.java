package io.quorumlog.broker.admin;

import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.replication.Replica;
import io.quorumlog.replication.Replicas;
import io.quorumlog.runtime.Disk;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsPartition;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsResult;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsTopic;

/** Answers DescribeLogDirs for the broker's one data directory. */
final class DescribeLogDirsHandler {
  private final int brokerId;
  private final MetadataView view;
  private final Replicas replicas;
  private final Disk disk;
  private final ResponseWorker worker;

  DescribeLogDirsHandler(
      int brokerId, MetadataView view, Replicas replicas, Disk disk, ResponseWorker worker) {
    this.brokerId = brokerId;
    this.view = view;
    this.replicas = replicas;
    this.disk = disk;
    this.worker = worker;
  }

  void handleRequest(DescribeLogDirsRequestData request, RequestContext context) {
    worker.submitTask(
        context,
        disk::getUsableBytes,
        usableBytes -> {
          var result =
              new DescribeLogDirsResult()
                  .setLogDir(disk.getPath())
                  .setUsableBytes(usableBytes)
                  .setTopics(describeTopics(request));
          context.sendResponse(new DescribeLogDirsResponseData().setResults(List.of(result)));
        });
  }

  private List<DescribeLogDirsTopic> describeTopics(DescribeLogDirsRequestData request) {
    ClusterImage image = view.getImage();
    Map<String, DescribeLogDirsTopic> topicsByName = new TreeMap<>();
    for (PartitionId partitionId :
        request.topics() == null
            ? image.listPartitionsOfBroker(brokerId)
            : listRequestedPartitions(request, image)) {
      Replica replica = replicas.getReplica(partitionId);
      TopicImage topic = image.getTopic(partitionId.topicId());
      if (replica != null && topic != null) {
        topicsByName
            .computeIfAbsent(topic.getName(), name -> new DescribeLogDirsTopic().setName(name))
            .partitions()
            .add(
                new DescribeLogDirsPartition()
                    .setPartitionIndex(partitionId.partitionIndex())
                    .setPartitionSize(replica.getLog().getSizeBytes()));
      }
    }
    return List.copyOf(topicsByName.values());
  }

  private static Collection<PartitionId> listRequestedPartitions(
      DescribeLogDirsRequestData request, ClusterImage image) {
    Set<PartitionId> partitionIds = new TreeSet<>();
    for (var requested : request.topics()) {
      TopicImage topic = image.getTopic(requested.topic());
      if (topic != null) {
        requested
            .partitions()
            .forEach(
                partitionIndex -> partitionIds.add(new PartitionId(topic.getId(), partitionIndex)));
      }
    }
    return partitionIds;
  }
}
