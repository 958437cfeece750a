package io.quorumlog.broker.admin;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.quorumlog.broker.request.ResponseWriter;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.Access;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.UUID;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Writes the parts of a Metadata response, versions 0 to 13, straight from the image. Kafka's
 * generated classes would allocate about 55 MB for 200,000 partitions, and could not reuse an
 * encoded topic.
 */
final class MetadataWriter {

  /** Later versions encode a topic as this one does. */
  static final int LAST_TOPIC_LAYOUT_VERSION = 10;

  private final ByteBuf output = Unpooled.buffer();
  private final short version;
  private final ResponseWriter fields;

  private int leaderlessCount;

  /** A topic in encoded form, and how many of its partitions have {@code LEADER_NOT_AVAILABLE}. */
  record TopicBytes(byte[] bytes, int leaderlessCount) {}

  private MetadataWriter(short version) {
    this.version = version;
    fields = new ResponseWriter(output, version >= 9);
  }

  /** Returns everything before the topic count. */
  static byte[] encodePrefix(short version, ClusterDescription cluster) {
    var writer = new MetadataWriter(version);
    writer.writePrefix(cluster);
    return ByteBufUtil.getBytes(writer.output);
  }

  static byte[] encodeTopicCount(short version, int topicCount) {
    var writer = new MetadataWriter(version);
    writer.fields.writeLength(topicCount);
    return ByteBufUtil.getBytes(writer.output);
  }

  /**
   * Reports no leader for {@code withheldIndexes}, and adds the brokers that hold the topic's
   * replicas to {@code replicaIds}.
   */
  static TopicBytes encodeTopic(
      short version,
      TopicImage topic,
      IntSet liveBrokerIds,
      IntSet withheldIndexes,
      IntSet replicaIds) {
    var writer = new MetadataWriter(version);
    writer.writeTopicStart(Errors.NONE, topic.getName(), topic.getId(), topic.getPartitionCount());
    for (int index = 0; index < topic.getPartitionCount(); index++) {
      PartitionState partition = topic.getPartition(index);
      for (int replicaId : partition.replicas()) {
        replicaIds.add(replicaId);
      }
      writer.writePartition(index, partition, liveBrokerIds, withheldIndexes.contains(index));
    }
    writer.writeTopicEnd();
    return new TopicBytes(ByteBufUtil.getBytes(writer.output), writer.leaderlessCount);
  }

  /**
   * Returns the partitions from {@code startIndex} to {@code endIndex}, exclusive, with the start
   * or the end of the topic if they reach it.
   */
  static TopicBytes encodeTopicSlice(
      short version,
      TopicImage topic,
      int startIndex,
      int endIndex,
      IntSet liveBrokerIds,
      IntSet withheldIndexes) {
    var writer = new MetadataWriter(version);
    if (startIndex == 0) {
      writer.writeTopicStart(
          Errors.NONE, topic.getName(), topic.getId(), topic.getPartitionCount());
    }
    for (int index = startIndex; index < endIndex; index++) {
      writer.writePartition(
          index, topic.getPartition(index), liveBrokerIds, withheldIndexes.contains(index));
    }
    if (endIndex == topic.getPartitionCount()) {
      writer.writeTopicEnd();
    }
    return new TopicBytes(ByteBufUtil.getBytes(writer.output), writer.leaderlessCount);
  }

  static byte[] encodeTopicError(short version, Errors error, @Nullable String name, UUID topicId) {
    var writer = new MetadataWriter(version);
    writer.writeTopicStart(error, name == null && version < 12 ? "" : name, topicId, 0);
    writer.writeTopicEnd();
    return ByteBufUtil.getBytes(writer.output);
  }

  /**
   * Returns a copy of an encoded topic, of version 8 or later, with the client's allowed
   * operations.
   */
  static byte[] addAuthorizedOperations(short version, byte[] encodedTopic, int operations) {
    byte[] copy = encodedTopic.clone();
    Unpooled.wrappedBuffer(copy)
        .setInt(copy.length - Integer.BYTES - (version >= 9 ? 1 : 0), operations);
    return copy;
  }

  /** Returns everything after the last topic. */
  static byte[] encodeSuffix(short version, int clusterOperations) {
    var writer = new MetadataWriter(version);
    if (version >= 8 && version <= 10) {
      writer.output.writeInt(clusterOperations);
    }
    if (version >= 13) {
      writer.output.writeShort(Errors.NONE.code());
    }
    writer.fields.writeNoTaggedFields();
    return ByteBufUtil.getBytes(writer.output);
  }

  private void writePrefix(ClusterDescription cluster) {
    if (version >= 3) {
      int throttleTimeMillis = 0;
      output.writeInt(throttleTimeMillis);
    }
    fields.writeLength(cluster.liveBrokers().size());
    for (BrokerRegistration broker : cluster.liveBrokers()) {
      output.writeInt(broker.brokerId());
      fields.writeString(broker.getClientEndpoint(cluster.listenerName()).host());
      output.writeInt(broker.getClientEndpoint(cluster.listenerName()).port());
      if (version >= 1) {
        fields.writeString(broker.rack().isEmpty() ? null : broker.rack());
      }
      fields.writeNoTaggedFields();
    }
    if (version >= 2) {
      fields.writeString(cluster.clusterId());
    }
    if (version >= 1) {
      output.writeInt(cluster.controllerId());
    }
  }

  private void writeTopicStart(
      Errors error, @Nullable String name, UUID topicId, int partitionCount) {
    output.writeShort(error.code());
    fields.writeString(name);
    if (version >= 10) {
      output
          .writeLong(topicId.getMostSignificantBits())
          .writeLong(topicId.getLeastSignificantBits());
    }
    if (version >= 1) {
      output.writeBoolean(TopicImage.OFFSETS_TOPIC_NAME.equals(name));
    }
    fields.writeLength(partitionCount);
  }

  private void writeTopicEnd() {
    if (version >= 8) {
      output.writeInt(Access.OPERATIONS_OMITTED);
    }
    fields.writeNoTaggedFields();
  }

  private void writePartition(
      int partitionIndex, PartitionState partition, IntSet liveBrokerIds, boolean withholdsLeader) {
    int[] replicas = partition.replicas();
    boolean hasLeader = !withholdsLeader && liveBrokerIds.contains(partition.leaderId());
    leaderlessCount += hasLeader ? 0 : 1;
    output.writeShort((hasLeader ? Errors.NONE : Errors.LEADER_NOT_AVAILABLE).code());
    output.writeInt(partitionIndex);
    output.writeInt(hasLeader ? partition.leaderId() : PartitionState.NO_LEADER);
    if (version >= 7) {
      output.writeInt(partition.leaderEpoch());
    }
    writeReplicas(replicas, (1 << replicas.length) - 1);
    writeReplicas(replicas, partition.isrMask());
    if (version >= 5) {
      int offlineMask = 0;
      for (int index = 0; index < replicas.length; index++) {
        offlineMask |= liveBrokerIds.contains(replicas[index]) ? 0 : 1 << index;
      }
      writeReplicas(replicas, offlineMask);
    }
    fields.writeNoTaggedFields();
  }

  private void writeReplicas(int[] replicas, int mask) {
    fields.writeLength(Integer.bitCount(mask));
    for (int remainingMask = mask; remainingMask != 0; remainingMask &= remainingMask - 1) {
      output.writeInt(replicas[Integer.numberOfTrailingZeros(remainingMask)]);
    }
  }
}
