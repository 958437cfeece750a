package io.quorumlog.coordinator.classic;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.coordinator.state.ConsumerMembership;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the member metadata and the assignments of the "consumer" protocol type, in linear time.
 * Kafka's decoder needs cubic time for repeated topics. Later versions only append fields.
 */
public final class ConsumerSubscriptions {
  private static final int FIRST_VERSION_WITH_OWNED_PARTITIONS = 1;
  private static final int FIRST_VERSION_WITH_GENERATION = 2;
  private static final int FIRST_VERSION_WITH_RACK = 3;

  /** Some partitions of a topic, which may have further entries. */
  public record TopicEntry(String topicName, int[] partitionIndexes) {}

  /** A member's metadata. */
  public record MemberMetadata(
      Set<String> topicNames, List<TopicEntry> ownedPartitions, @Nullable String rackId) {}

  /** A member's assignment. */
  public record MemberAssignment(List<TopicEntry> partitions, boolean hasUserData) {}

  private ConsumerSubscriptions() {}

  /**
   * Returns null if {@code protocolType} is another one, or {@code metadata} is missing or does not
   * begin with a version and topic names.
   */
  public static @Nullable Set<String> parseTopics(String protocolType, byte @Nullable [] metadata) {
    return metadata == null || !protocolType.equals(ConsumerMembership.PROTOCOL_TYPE)
        ? null
        : parseMessage(metadata, (_, input) -> readTopicNames(input));
  }

  /** Returns null if {@code metadata} is malformed. */
  public static @Nullable MemberMetadata parseMetadata(byte[] metadata) {
    return parseMessage(
        metadata,
        (version, input) -> {
          Set<String> topicNames = readTopicNames(input);
          skipUserData(input);
          List<TopicEntry> owned =
              version >= FIRST_VERSION_WITH_OWNED_PARTITIONS ? readTopicEntries(input) : List.of();
          input.skipBytes(version >= FIRST_VERSION_WITH_GENERATION ? Integer.BYTES : 0);
          boolean hasRack =
              version >= FIRST_VERSION_WITH_RACK && input.getShort(input.readerIndex()) >= 0;
          return new MemberMetadata(topicNames, owned, hasRack ? readString(input) : null);
        });
  }

  /** Returns null if {@code assignment} is malformed. An empty array assigns nothing. */
  public static @Nullable MemberAssignment parseAssignment(byte[] assignment) {
    return assignment.length == 0
        ? new MemberAssignment(List.of(), false)
        : parseMessage(
            assignment,
            (_, input) -> new MemberAssignment(readTopicEntries(input), skipUserData(input) > 0));
  }

  /**
   * Returns whether a consumer with {@code metadata} has to give up partitions for {@code
   * assignment}.
   */
  static boolean revokesPartitions(byte[] metadata, byte[] assignment) {
    MemberMetadata parsedMetadata = parseMetadata(metadata);
    MemberAssignment parsedAssignment = parseAssignment(assignment);
    if (parsedMetadata == null || parsedAssignment == null) {
      return false;
    }
    Map<String, Set<Integer>> assignedIndexes = new HashMap<>();
    for (TopicEntry entry : parsedAssignment.partitions()) {
      IntStream.of(entry.partitionIndexes())
          .forEach(assignedIndexes.computeIfAbsent(entry.topicName(), _ -> new HashSet<>())::add);
    }
    return parsedMetadata.ownedPartitions().stream()
        .anyMatch(
            entry ->
                !IntStream.of(entry.partitionIndexes())
                    .allMatch(assignedIndexes.getOrDefault(entry.topicName(), Set.of())::contains));
  }

  private static <T> @Nullable T parseMessage(
      byte[] bytes, BiFunction<Short, ByteBuf, T> bodyParser) {
    try {
      ByteBuf input = Unpooled.wrappedBuffer(bytes);
      short version = input.readShort();
      return version < 0 ? null : bodyParser.apply(version, input);
    } catch (IndexOutOfBoundsException _) {
      return null;
    }
  }

  private static Set<String> readTopicNames(ByteBuf input) {
    Set<String> topicNames = new LinkedHashSet<>();
    for (int remainingCount = readCount(input, Short.BYTES); remainingCount > 0; remainingCount--) {
      topicNames.add(readString(input));
    }
    return topicNames;
  }

  private static List<TopicEntry> readTopicEntries(ByteBuf input) {
    List<TopicEntry> entries = new ArrayList<>();
    for (int remainingCount = readCount(input, Short.BYTES); remainingCount > 0; remainingCount--) {
      String topicName = readString(input);
      int[] partitionIndexes = new int[readCount(input, Integer.BYTES)];
      Arrays.setAll(partitionIndexes, _ -> input.readInt());
      entries.add(new TopicEntry(topicName, partitionIndexes));
    }
    return entries;
  }

  /** Returns the size of the user data. */
  private static int skipUserData(ByteBuf input) {
    int sizeBytes = Math.max(0, input.readInt());
    input.skipBytes(sizeBytes);
    return sizeBytes;
  }

  private static int readCount(ByteBuf input, int minElementBytes) {
    int count = input.readInt();
    return Objects.checkIndex(count, input.readableBytes() / minElementBytes + 1);
  }

  private static String readString(ByteBuf input) {
    return input.readSlice(input.readUnsignedShort()).toString(StandardCharsets.UTF_8);
  }
}
