package io.quorumlog.broker.admin;

import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.protocol.ResponseWorker;
import io.quorumlog.replication.Replica;
import io.quorumlog.replication.Replicas;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.SliceScheduler;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
  /** The heap of a {@link LogSize} with its id and their list elements. */
  private static final long LOG_SIZE_HEAP_BYTES = 48;

  private record LogSize(PartitionId partitionId, long sizeBytes) {}

  private final SliceScheduler slices;
  private final int brokerId;
  private final MetadataView view;
  private final Replicas replicas;
  private final Disk disk;
  private final ResponseWorker worker;

  DescribeLogDirsHandler(
      EventLoop loop,
      int brokerId,
      MetadataView view,
      Replicas replicas,
      Disk disk,
      ResponseWorker worker) {
    slices = new SliceScheduler(loop);
    this.brokerId = brokerId;
    this.view = view;
    this.replicas = replicas;
    this.disk = disk;
    this.worker = worker;
  }

  /** Only the logs' sizes are read on the event loop. A broker can hold 50,000 replicas. */
  void handleRequest(DescribeLogDirsRequestData request, RequestContext context) {
    ClusterImage image = view.getImage();
    List<LogSize> sizes = new ArrayList<>();
    worker.submitTask(
        context,
        () ->
            request.topics() == null
                ? image.listPartitionsOfBroker(brokerId)
                : listRequestedPartitions(request, image),
        partitionIds -> {
          if (context.chargeMemory(LOG_SIZE_HEAP_BYTES * partitionIds.size())) {
            slices.<PartitionId>processItemsUntilFailure(
                slice -> context.isConnected() && context.runContained(slice),
                partitionIds,
                partitionId -> readSize(partitionId, sizes),
                () -> worker.sendResponse(context, () -> createResponse(image, sizes)));
          }
        });
  }

  /** Returns the units of work. */
  private int readSize(PartitionId partitionId, List<LogSize> sizes) {
    Replica replica = replicas.getReplica(partitionId);
    if (replica != null) {
      sizes.add(new LogSize(partitionId, replica.getLog().getSizeBytes()));
    }
    return 1;
  }

  private DescribeLogDirsResponseData createResponse(ClusterImage image, List<LogSize> sizes)
      throws IOException {
    Map<String, DescribeLogDirsTopic> topicsByName = new TreeMap<>();
    for (LogSize size : sizes) {
      TopicImage topic = Objects.requireNonNull(image.getTopic(size.partitionId().topicId()));
      topicsByName
          .computeIfAbsent(topic.getName(), name -> new DescribeLogDirsTopic().setName(name))
          .partitions()
          .add(
              new DescribeLogDirsPartition()
                  .setPartitionIndex(size.partitionId().partitionIndex())
                  .setPartitionSize(size.sizeBytes()));
    }
    var result =
        new DescribeLogDirsResult()
            .setLogDir(disk.getPath())
            .setTotalBytes(disk.getTotalBytes())
            .setUsableBytes(disk.getUsableBytes())
            .setTopics(List.copyOf(topicsByName.values()));
    return new DescribeLogDirsResponseData().setResults(List.of(result));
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
