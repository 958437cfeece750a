package io.quorumlog.common.wire;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.FeatureLevels;

/**
 * The prefix in which a stored value states its feature level: the negated level as a varint. At
 * {@link #IMPLICIT_LEVEL} there is no prefix, so the value must start with a positive varint, such
 * as a {@link WireTag}.
 */
public final class StoredLevels {
  /** The level of data that states none. */
  public static final int IMPLICIT_LEVEL = 5;

  /** Ends the refusal of data from before {@link #IMPLICIT_LEVEL}. */
  public static final String CONVERSION_ADVICE = "run 'quorumlog convert' on the data directory";

  /**
   * An empty file in a data directory, by which {@code quorumlog convert} records the operator's
   * statement that no process of a level below {@link FeatureLevels#MIN_SUPPORTED} runs.
   */
  public static final String STOP_CONFIRMATION_FILE_NAME = "level-5-stopped";

  private StoredLevels() {}

  /**
   * Returns the level of the formats that hold data of {@code clusterLevel}. That can be a level at
   * which this release does not run, such as that of a snapshot taken during a replay.
   */
  public static int getFormatLevel(int clusterLevel) {
    return Math.clamp(clusterLevel, IMPLICIT_LEVEL, FeatureLevels.LATEST);
  }

  public static void writeLevel(ByteBuf output, int level) {
    if (level > IMPLICIT_LEVEL) {
      Varints.writeLong(output, -level);
    }
  }

  /**
   * Consumes the prefix, if there is one.
   *
   * @throws MalformedMessageException if this release has no formats of the stated level
   */
  public static int readLevel(ByteBuf input) {
    int startIndex = input.readerIndex();
    int level = -Varints.readInt(input);
    if (level <= 0) {
      input.readerIndex(startIndex);
      return IMPLICIT_LEVEL;
    }
    if (level <= IMPLICIT_LEVEL || level > FeatureLevels.LATEST) {
      throw new MalformedMessageException(
          "the data has feature level=%d, but this release reads levels %d to %d"
              .formatted(level, IMPLICIT_LEVEL, FeatureLevels.LATEST));
    }
    return level;
  }
}
