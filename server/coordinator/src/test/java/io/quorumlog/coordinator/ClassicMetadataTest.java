package io.quorumlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.quorumlog.coordinator.classic.ConsumerSubscriptions;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClassicMetadataTest {
  private final CoordinatorFixture fixture = new CoordinatorFixture();

  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void admitsSubscriptionWithAnEntryForEachOwnedPartition() {
    assertThat(joinConsumerGroup(encodeSubscription(100_000, 1))).isEqualTo(Errors.NONE);
  }

  /** The metadata is truncated, so the error shows whether it was parsed. */
  @Test
  void refusesOversizedSubscriptionWithoutParsingIt() {
    assertThat(joinConsumerGroup(Arrays.copyOf(encodeSubscription(1, 1_000_000), 3_500_000)))
        .isEqualTo(Errors.GROUP_MAX_SIZE_REACHED);
  }

  @Test
  void refusesEveryTruncatedSubscription() {
    byte[] metadata = encodeSubscription(2, 2);
    for (int sizeBytes = 0; sizeBytes < metadata.length; sizeBytes++) {
      assertThat(joinConsumerGroup(Arrays.copyOf(metadata, sizeBytes)))
          .isEqualTo(Errors.INCONSISTENT_GROUP_PROTOCOL);
    }
  }

  @ParameterizedTest
  @ValueSource(shorts = {0, 1, 2, 3})
  void readsWhatTheJavaClientWrites(short version) {
    List<TopicPartition> partitions = new ArrayList<>(List.of(new TopicPartition("a", 4)));
    ByteBuffer userData = ByteBuffer.wrap(new byte[3]);
    var subscription =
        new Subscription(List.of("a", "b"), userData, partitions, 9, Optional.of("rack"));

    var metadata =
        ConsumerSubscriptions.parseMetadata(
            Utils.toArray(ConsumerProtocol.serializeSubscription(subscription, version)));
    assertThat(metadata.topicNames()).containsExactly("a", "b");
    assertThat(metadata.ownedPartitions()).hasSize(Math.min(1, version));
    assertThat(metadata.rackId()).isEqualTo(version == 3 ? "rack" : null);

    var assignment =
        ConsumerSubscriptions.parseAssignment(
            Utils.toArray(
                ConsumerProtocol.serializeAssignment(
                    new Assignment(partitions, userData), version)));
    assertThat(assignment.partitions().getFirst().partitionIndexes()).containsExactly(4);
    assertThat(assignment.hasUserData()).isTrue();
  }

  private Errors joinConsumerGroup(byte[] metadata) {
    new ConsumerClient(fixture, "member").sendHeartbeat();
    GroupClient client = new GroupClient(fixture, "group");
    client.maxVersion = 3;
    JoinGroupRequestData request = client.createJoinRequest();
    request.protocols().forEach(protocol -> protocol.setMetadata(metadata));
    return Errors.forCode(
        client.sendRequest(request, new JoinGroupResponseData()).waitForResponse().errorCode());
  }

  /** Returns version 1, with {@code entryCount} entries of owned partitions for the same topic. */
  private static byte[] encodeSubscription(int entryCount, int partitionsPerEntry) {
    byte[] name = CoordinatorFixture.TOPIC.getBytes(StandardCharsets.UTF_8);
    ByteBuf output =
        Unpooled.buffer().writeShort(1).writeInt(1).writeShort(name.length).writeBytes(name);
    output.writeInt(-1).writeInt(entryCount);
    for (int index = 0; index < entryCount; index++) {
      output
          .writeShort(name.length)
          .writeBytes(name)
          .writeInt(partitionsPerEntry)
          .writeZero(Integer.BYTES * partitionsPerEntry);
    }
    return ByteBufUtil.getBytes(output);
  }
}
