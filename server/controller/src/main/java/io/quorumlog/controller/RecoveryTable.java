package io.quorumlog.controller;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.wire.Varints;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.controllerclient.LocalReplicas.ReplicaPosition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds the answers for each leaderless partition. They are encoded, because every partition of the
 * cluster can wait for an absent broker, and as objects they take five times the memory.
 */
final class RecoveryTable {
  /** {@code pollNanos} is when a broker that has reported damage is asked again, or 0. */
  record Answer(int brokerId, long brokerEpoch, ReplicaPosition position, long pollNanos) {}

  /**
   * The recovery of one partition in one leader epoch.
   *
   * @param deadlineNanos when the wait for inactive brokers ends, or 0 if it has no timeout
   */
  record Recovery(int leaderEpoch, long deadlineNanos, List<Answer> answers) {
    @Nullable Answer findAnswer(int brokerId) {
      for (Answer answer : answers) {
        if (answer.brokerId() == brokerId) {
          return answer;
        }
      }
      return null;
    }

    Recovery withAnswer(Answer answer) {
      Stream<Answer> others = answers.stream().filter(old -> old.brokerId() != answer.brokerId());
      return new Recovery(
          leaderEpoch, deadlineNanos, Stream.concat(others, Stream.of(answer)).toList());
    }

    Recovery withDeadline(long newDeadlineNanos) {
      return new Recovery(leaderEpoch, newDeadlineNanos, answers);
    }
  }

  private static final WireCodec<ReplicaPosition> POSITION_CODEC =
      WireCodec.forType(ReplicaPosition.class);

  /** The encoded recoveries of one topic, by partition index. */
  private static final class TopicRows {
    byte[][] rows = new byte[0][];
    int rowCount;
  }

  private final Map<UUID, TopicRows> topics = new HashMap<>();

  /** Returns the partition's recovery, which has no answers if it is new in {@code leaderEpoch}. */
  Recovery getRecovery(PartitionId partitionId, int leaderEpoch) {
    byte[] row = findRow(topics.get(partitionId.topicId()), partitionId.partitionIndex());
    Recovery recovery = row == null ? null : decodeRow(row);
    return recovery != null && recovery.leaderEpoch() == leaderEpoch
        ? recovery
        : new Recovery(leaderEpoch, 0, List.of());
  }

  void putRecovery(PartitionId partitionId, Recovery recovery) {
    TopicRows topic = topics.computeIfAbsent(partitionId.topicId(), _ -> new TopicRows());
    int index = partitionId.partitionIndex();
    if (index >= topic.rows.length) {
      topic.rows = Arrays.copyOf(topic.rows, index + 1 + index / 4);
    }
    topic.rowCount += topic.rows[index] == null ? 1 : 0;
    topic.rows[index] = encodeRow(recovery);
  }

  void removeRecovery(PartitionId partitionId) {
    TopicRows topic = topics.get(partitionId.topicId());
    if (topic != null && findRow(topic, partitionId.partitionIndex()) != null) {
      topic.rows[partitionId.partitionIndex()] = null;
      if (--topic.rowCount == 0) {
        removeTopic(partitionId.topicId());
      }
    }
  }

  void removeTopic(UUID topicId) {
    topics.remove(topicId);
  }

  void clear() {
    topics.clear();
  }

  private static byte[] encodeRow(Recovery recovery) {
    ByteBuf output = Unpooled.buffer();
    Varints.writeLong(output, recovery.leaderEpoch());
    Varints.writeLong(output, recovery.deadlineNanos());
    for (Answer answer : recovery.answers()) {
      Varints.writeLong(output, answer.brokerId());
      Varints.writeLong(output, answer.brokerEpoch());
      POSITION_CODEC.encode(answer.position(), FeatureLevels.LATEST, output);
      Varints.writeLong(output, answer.pollNanos());
    }
    return ByteBufUtil.getBytes(output);
  }

  private static Recovery decodeRow(byte[] row) {
    ByteBuf input = Unpooled.wrappedBuffer(row);
    int leaderEpoch = Varints.readInt(input);
    long deadlineNanos = Varints.readLong(input);
    List<Answer> answers = new ArrayList<>();
    while (input.isReadable()) {
      answers.add(
          new Answer(
              Varints.readInt(input),
              Varints.readLong(input),
              POSITION_CODEC.decode(input, FeatureLevels.LATEST),
              Varints.readLong(input)));
    }
    return new Recovery(leaderEpoch, deadlineNanos, answers);
  }

  private static byte @Nullable [] findRow(@Nullable TopicRows topic, int index) {
    return topic == null || index >= topic.rows.length ? null : topic.rows[index];
  }
}
