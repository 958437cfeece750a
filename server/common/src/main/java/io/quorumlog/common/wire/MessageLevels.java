package io.quorumlog.common.wire;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.FeatureLevels;

/** The first byte of every node-to-node frame: the feature level of its format. */
public final class MessageLevels {
  /**
   * A node that has not learned the cluster's level sends its lowest one, so this must not exceed
   * the previous release's {@link FeatureLevels#MIN_SUPPORTED}.
   */
  public static final int MIN_READABLE = 5;

  private MessageLevels() {}

  public static void writeLevel(ByteBuf output, int level) {
    output.writeByte(level);
  }

  /**
   * Consumes the level.
   *
   * @throws MalformedMessageException if this release has no formats of that level
   */
  public static int readLevel(ByteBuf input) {
    int level = input.isReadable() ? input.readUnsignedByte() : FeatureLevels.UNSET;
    if (level < MIN_READABLE || level > FeatureLevels.LATEST) {
      throw new MalformedMessageException(
          "the message has feature level=%d, but this release reads levels %d to %d"
              .formatted(level, MIN_READABLE, FeatureLevels.LATEST));
    }
    return level;
  }
}
