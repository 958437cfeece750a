package io.quorumlog.broker.admin;

import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.protocol.ResponseWorker;
import it.unimi.dsi.fastutil.ints.IntList;
import org.apache.kafka.common.message.AlterReplicaLogDirsRequestData;
import org.apache.kafka.common.message.AlterReplicaLogDirsResponseData;
import org.apache.kafka.common.message.AlterReplicaLogDirsResponseData.AlterReplicaLogDirPartitionResult;
import org.apache.kafka.common.message.AlterReplicaLogDirsResponseData.AlterReplicaLogDirTopicResult;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Answers AlterReplicaLogDirs, which {@code kafka-reassign-partitions} sends for a file that names
 * directories. A broker has only {@code directoryPath}, so nothing moves.
 */
record AlterReplicaLogDirsHandler(
    int brokerId, String directoryPath, MetadataView view, ResponseWorker worker) {
  void handleRequest(AlterReplicaLogDirsRequestData request, RequestContext context) {
    ClusterImage image = view.getImage();
    worker.sendResponse(context, () -> createResponse(request, image));
  }

  private AlterReplicaLogDirsResponseData createResponse(
      AlterReplicaLogDirsRequestData request, ClusterImage image) {
    var response = new AlterReplicaLogDirsResponseData();
    for (var directory : request.dirs()) {
      for (var requested : directory.topics()) {
        TopicImage topic = image.getTopic(requested.name());
        var result = new AlterReplicaLogDirTopicResult().setTopicName(requested.name());
        for (int partitionIndex : requested.partitions()) {
          result
              .partitions()
              .add(
                  new AlterReplicaLogDirPartitionResult()
                      .setPartitionIndex(partitionIndex)
                      .setErrorCode(checkReplica(directory.path(), topic, partitionIndex).code()));
        }
        response.results().add(result);
      }
    }
    return response;
  }

  /** Kafka's tool retries REPLICA_NOT_AVAILABLE until its reassignment has reached this broker. */
  private Errors checkReplica(String path, @Nullable TopicImage topic, int partitionIndex) {
    if (!path.equals(directoryPath)) {
      return Errors.LOG_DIR_NOT_FOUND;
    }
    return topic != null
            && partitionIndex >= 0
            && partitionIndex < topic.getPartitionCount()
            && IntList.of(topic.getPartition(partitionIndex).replicas()).contains(brokerId)
        ? Errors.NONE
        : Errors.REPLICA_NOT_AVAILABLE;
  }
}
