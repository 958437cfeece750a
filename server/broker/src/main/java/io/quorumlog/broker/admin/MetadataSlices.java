package io.quorumlog.broker.admin;

import io.quorumlog.broker.admin.MetadataEncoder.TopicError;
import io.quorumlog.broker.admin.MetadataWriter.TopicBytes;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.Access;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Iterator;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.UUID;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** Encodes a Metadata response one small part at a time. Every pass yields the same bytes. */
final class MetadataSlices implements Iterator<byte[]> {
  private static final int PARTITIONS_PER_SLICE = 512;

  /** {@code reportedTopicAccess} is null unless the client asks for its allowed operations. */
  record Contents(
      short version,
      ClusterDescription cluster,
      TopicSelection selection,
      Map<UUID, IntSet> withheldLeaders,
      @Nullable Access reportedTopicAccess,
      int clusterOperations) {}

  private enum Stage {
    BROKERS,
    TOPIC_COUNT,
    TOPICS,
    FINISHED
  }

  private final Contents contents;
  private final short version;
  private final Iterator<TopicImage> topics;
  private final Iterator<TopicError> errors;
  private Stage stage = Stage.BROKERS;
  private @Nullable TopicImage unfinishedTopic;
  private int partitionIndex;
  private int leaderlessCount;

  MetadataSlices(Contents contents) {
    this.contents = contents;
    version = contents.version();
    topics = contents.selection().topics().iterator();
    errors = contents.selection().errors().iterator();
  }

  /** Returns how many of the partitions so far have {@code LEADER_NOT_AVAILABLE}. */
  int getLeaderlessCount() {
    return leaderlessCount;
  }

  @Override
  public boolean hasNext() {
    return stage != Stage.FINISHED;
  }

  @Override
  public byte[] next() {
    return switch (stage) {
      case BROKERS -> {
        stage = Stage.TOPIC_COUNT;
        yield MetadataWriter.encodePrefix(version, contents.cluster());
      }
      case TOPIC_COUNT -> {
        stage = Stage.TOPICS;
        TopicSelection selection = contents.selection();
        yield MetadataWriter.encodeTopicCount(
            version, selection.topics().size() + selection.errors().size());
      }
      case TOPICS -> encodeTopicsOrSuffix();
      case FINISHED -> throw new NoSuchElementException();
    };
  }

  private byte[] encodeTopicsOrSuffix() {
    if (unfinishedTopic != null) {
      return encodeSlice(unfinishedTopic);
    }
    if (topics.hasNext()) {
      partitionIndex = 0;
      return encodeSlice(topics.next());
    }
    if (errors.hasNext()) {
      TopicError error = errors.next();
      return MetadataWriter.encodeTopicError(version, error.error(), error.name(), error.topicId());
    }
    stage = Stage.FINISHED;
    return MetadataWriter.encodeSuffix(version, contents.clusterOperations());
  }

  private byte[] encodeSlice(TopicImage topic) {
    int endIndex = Math.min(partitionIndex + PARTITIONS_PER_SLICE, topic.getPartitionCount());
    TopicBytes slice =
        MetadataWriter.encodeTopicSlice(
            version,
            topic,
            partitionIndex,
            endIndex,
            contents.cluster().liveBrokerIds(),
            contents.withheldLeaders().getOrDefault(topic.getId(), IntSet.of()));
    leaderlessCount += slice.leaderlessCount();
    partitionIndex = endIndex;
    unfinishedTopic = endIndex < topic.getPartitionCount() ? topic : null;
    Access access = contents.reportedTopicAccess();
    return unfinishedTopic != null || access == null
        ? slice.bytes()
        : MetadataWriter.addAuthorizedOperations(
            version,
            slice.bytes(),
            access.computeAuthorizedOperations(ResourceType.TOPIC, topic.getName()));
  }
}
