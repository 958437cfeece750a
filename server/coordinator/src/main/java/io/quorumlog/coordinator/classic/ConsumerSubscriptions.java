package io.quorumlog.coordinator.classic;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.coordinator.state.ConsumerMembership;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Reads the topics from the member metadata of the "consumer" protocol type. Every version begins
 * with a version number and the topic names.
 */
public final class ConsumerSubscriptions {

  private ConsumerSubscriptions() {}

  /**
   * Returns null if {@code protocolType} is another one, or {@code metadata} is missing or
   * malformed.
   */
  public static @Nullable Set<String> parseTopics(String protocolType, byte @Nullable [] metadata) {
    if (metadata == null || !protocolType.equals(ConsumerMembership.PROTOCOL_TYPE)) {
      return null;
    }
    try {
      ByteBuf input = Unpooled.wrappedBuffer(metadata).skipBytes(Short.BYTES);
      Set<String> topics = new TreeSet<>();
      for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
        topics.add(input.readSlice(input.readUnsignedShort()).toString(StandardCharsets.UTF_8));
      }
      return topics;
    } catch (IndexOutOfBoundsException _) {
      return null;
    }
  }
}
