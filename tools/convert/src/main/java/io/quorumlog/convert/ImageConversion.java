package io.quorumlog.convert;

import static io.quorumlog.common.wire.StoredLevels.IMPLICIT_LEVEL;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.wire.Varints;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.common.wire.WireTag;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.CompletedRequests;
import io.quorumlog.metadata.FeatureImage;
import io.quorumlog.metadata.MetadataRecord.SetBrokerConfig;
import io.quorumlog.metadata.RecoveryHistory;
import io.quorumlog.metadata.RecoveryState;
import io.quorumlog.metadata.TopicDeletions;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * Versions 1 to 4 of the metadata image in a snapshot: a header, the topics and the security data.
 */
final class ImageConversion {

  /** The tag is the version of the whole image. The topic count follows. */
  private sealed interface Header {}

  /** Its partitions have no reassignment. */
  @WireTag(1)
  private record HeaderV1(long lastBrokerEpoch, List<BrokerRegistration> brokers)
      implements Header {}

  /** Its topics are not pinned. */
  @WireTag(2)
  private record HeaderV2(FeatureImage features, HeaderV1 base, List<SetBrokerConfig> brokerConfigs)
      implements Header {}

  @WireTag(3)
  private record HeaderV3(
      HeaderV2 base, List<RecoveryState> recoveryStates, List<Integer> slowBrokerIds)
      implements Header {}

  @WireTag(4)
  private record HeaderV4(
      FeatureImage features,
      long lastBrokerEpoch,
      int minLeaderEpoch,
      CompletedRequests completedRequests,
      List<Endpoint> controllerEndpoints,
      List<RecoveryHistory> recoveryHistories,
      List<BrokerRegistration> brokers,
      List<SetBrokerConfig> brokerConfigs,
      List<RecoveryState> recoveryStates,
      List<Integer> slowBrokerIds,
      List<Integer> fullBrokerIds)
      implements Header {}

  @WireTag(5)
  private record HeaderV5(HeaderV4 base, TopicDeletions topicDeletions) implements Header {}

  private record TopicHeader(UUID topicId, String name, Map<String, String> configOverrides) {}

  @SuppressWarnings("ArrayRecordComponent") // Never compared; the array is the stored form.
  private record Partition(
      int[] replicas,
      int leaderId,
      int leaderEpoch,
      int partitionEpoch,
      int isrMask,
      int elrMask,
      int unverifiedMask) {}

  private static final WireCodec<Header> HEADER_CODEC = WireCodec.forType(Header.class);
  private static final WireCodec<TopicHeader> TOPIC_CODEC = WireCodec.forType(TopicHeader.class);
  private static final WireCodec<Partition> PARTITION_CODEC = WireCodec.forType(Partition.class);
  private static final WireCodec<int[]> REPLICAS_CODEC = WireCodec.forType(int[].class);

  private ImageConversion() {}

  static byte[] convertImage(byte[] image) {
    ByteBuf input = Unpooled.wrappedBuffer(image);
    ByteBuf output = Unpooled.buffer(image.length);
    Header header = HEADER_CODEC.decode(input, IMPLICIT_LEVEL);
    HEADER_CODEC.encode(convertHeader(header), IMPLICIT_LEVEL, output);
    if (header instanceof HeaderV1 || header instanceof HeaderV2) {
      for (int remainingCount = copyInt(input, output); remainingCount > 0; remainingCount--) {
        convertTopic(input, /* hasReassignments= */ header instanceof HeaderV2, output);
      }
    }
    return ByteBufUtil.getBytes(output.writeBytes(input));
  }

  private static HeaderV5 convertHeader(Header header) {
    return switch (header) {
      case HeaderV1 old ->
          convertHeader(
              new HeaderV2(new FeatureImage(FeatureLevels.UNSET, Map.of()), old, List.of()));
      case HeaderV2 old ->
          convertHeader(
              new HeaderV3(old, /* recoveryStates= */ List.of(), /* slowBrokerIds= */ List.of()));
      case HeaderV3 old ->
          convertHeader(
              new HeaderV4(
                  old.base().features(),
                  old.base().base().lastBrokerEpoch(),
                  /* minLeaderEpoch= */ 0,
                  new CompletedRequests(Map.of()),
                  /* controllerEndpoints= */ List.of(),
                  /* recoveryHistories= */ List.of(),
                  old.base().base().brokers(),
                  old.base().brokerConfigs(),
                  old.recoveryStates(),
                  old.slowBrokerIds(),
                  /* fullBrokerIds= */ List.of()));
      case HeaderV4 old -> new HeaderV5(old, new TopicDeletions(List.of(), 0));
      case HeaderV5 current -> current;
    };
  }

  /**
   * Inserts zeros, which mean that the topic is not pinned and that a partition has no
   * reassignment.
   */
  private static void convertTopic(ByteBuf input, boolean hasReassignments, ByteBuf output) {
    copyValue(TOPIC_CODEC, input, output);
    Varints.writeLong(output, 0);
    for (int remainingCount = copyInt(input, output); remainingCount > 0; remainingCount--) {
      copyValue(PARTITION_CODEC, input, output);
      if (!hasReassignments) {
        Varints.writeLong(output, 0);
      } else if (copyInt(input, output) != 0) {
        copyValue(REPLICAS_CODEC, input, output);
      }
    }
  }

  private static int copyInt(ByteBuf input, ByteBuf output) {
    int value = Varints.readInt(input);
    Varints.writeLong(output, value);
    return value;
  }

  private static <T> void copyValue(WireCodec<T> codec, ByteBuf input, ByteBuf output) {
    codec.encode(codec.decode(input, IMPLICIT_LEVEL), IMPLICIT_LEVEL, output);
  }
}
