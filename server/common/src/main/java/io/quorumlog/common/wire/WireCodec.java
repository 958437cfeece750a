package io.quorumlog.common.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.FeatureLevels;
import java.util.Objects;

/**
 * Encodes a record, or a sealed interface of records, from its declaration.
 *
 * <p>Components are written in declaration order. They may be {@code boolean}, {@code short},
 * {@code int}, {@code long}, their boxes, {@code String}, {@code UUID}, {@code byte[]}, {@code
 * int[]}, {@code long[]}, enums, {@code List}, {@code Map}, records and sealed interfaces, each
 * optionally {@code @Nullable}. Enum constants and implementations of a sealed interface carry a
 * {@link WireTag}. Types are not recursive, so input cannot choose the nesting depth.
 *
 * <p>The declaration is the format: the encoding at a released feature level never changes, and
 * {@link Since} marks what a later level adds. A message states its level in a {@link
 * MessageLevels} prefix, which the decoders without a level parameter read.
 */
public final class WireCodec<T> {
  private final Class<T> type;
  private final ValueCodec root;

  private WireCodec(Class<T> type) {
    this.type = type;
    this.root = ValueCodecs.createCodec(type);
  }

  /** Inspects {@code type} by reflection. Keep the result in a constant. */
  public static <T> WireCodec<T> forType(Class<T> type) {
    return new WireCodec<>(type);
  }

  /**
   * Appends a message of {@code level}, or of the higher level that {@code value} needs. Such a
   * value derives from a message of a node that has learned of the committed level sooner.
   */
  public void encodeMessage(T value, int level, ByteBuf output) {
    int startIndex = output.writerIndex();
    try {
      MessageLevels.writeLevel(output, level);
      encode(value, level, output);
    } catch (LevelTooLowException e) {
      encodeMessage(value, e.getRequiredLevel(), output.writerIndex(startIndex));
    }
  }

  /** Encodes a value of a format that states no level. */
  public byte[] encodeAtImplicitLevel(T value) {
    ByteBuf output = Unpooled.buffer();
    encode(value, StoredLevels.IMPLICIT_LEVEL, output);
    return ByteBufUtil.getBytes(output);
  }

  /**
   * Appends {@code value} in the format of {@code level}, which the reader must learn elsewhere.
   *
   * @throws LevelTooLowException if {@code value} needs a higher level
   */
  public void encode(T value, int level, ByteBuf output) {
    root.encoder().encode(value, level, output);
  }

  /**
   * Encodes a variant of a sealed interface for a cluster at {@code clusterLevel}, behind a {@link
   * StoredLevels} prefix.
   */
  public byte[] encodeStored(T value, int clusterLevel) {
    int level = StoredLevels.getFormatLevel(clusterLevel);
    ByteBuf output = Unpooled.buffer();
    StoredLevels.writeLevel(output, level);
    encode(value, level, output);
    return ByteBufUtil.getBytes(output);
  }

  /** Reads a whole result of {@link #encodeStored}. */
  public T decodeStored(ByteBuf input) {
    return decodeFully(input, StoredLevels.readLevel(input));
  }

  /**
   * Returns a message of the lowest supported level that has {@code value}. It lacks the ignorable
   * components of higher levels.
   */
  public byte[] encodeToBytes(T value) {
    return encodeToBytes(value, FeatureLevels.MIN_SUPPORTED);
  }

  /** Returns what {@link #encodeMessage} appends. */
  public byte[] encodeToBytes(T value, int level) {
    ByteBuf output = Unpooled.buffer();
    encodeMessage(value, level, output);
    return ByteBufUtil.getBytes(output);
  }

  /**
   * Reads one value, which shares no memory with {@code input}.
   *
   * @throws MalformedMessageException if the bytes are invalid or a record's constructor rejects
   *     them
   */
  public T decode(ByteBuf input) {
    return decode(input, MessageLevels.readLevel(input));
  }

  public T decode(ByteBuf input, int level) {
    try {
      return type.cast(Objects.requireNonNull(root.decoder().decode(input, level)));
    } catch (IndexOutOfBoundsException e) {
      throw new MalformedMessageException("truncated " + type.getSimpleName(), e);
    }
  }

  /** Reads one value that must end where {@code input} ends. */
  public T decodeFully(ByteBuf input) {
    return decodeFully(input, MessageLevels.readLevel(input));
  }

  public T decodeFully(ByteBuf input, int level) {
    T value = decode(input, level);
    if (input.isReadable()) {
      throw new MalformedMessageException(
          "%d trailing bytes after %s".formatted(input.readableBytes(), type.getSimpleName()));
    }
    return value;
  }

  public T decodeFromBytes(byte[] bytes) {
    return decodeFully(Unpooled.wrappedBuffer(bytes));
  }
}
