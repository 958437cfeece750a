package io.quorumlog.common.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Objects;

/**
 * Encodes a record, or a sealed interface of records, from its declaration.
 *
 * <p>Components are written in declaration order. They may be {@code boolean}, {@code short},
 * {@code int}, {@code long}, their boxes, {@code String}, {@code UUID}, {@code byte[]}, {@code
 * int[]}, {@code long[]}, enums (by ordinal), {@code List}, {@code Map}, records and sealed
 * interfaces, each optionally {@code @Nullable}. Implementations of a sealed interface carry a
 * {@link WireTag}. Types are not recursive, so input cannot choose the nesting depth.
 *
 * <p>The declaration is the format: once released, a record's components and an enum's order do not
 * change, and a new layout is a new record with a new tag.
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

  public void encode(T value, ByteBuf output) {
    root.encoder().accept(value, output);
  }

  public byte[] encodeToBytes(T value) {
    ByteBuf output = Unpooled.buffer();
    encode(value, output);
    return ByteBufUtil.getBytes(output);
  }

  /**
   * Reads one value, which shares no memory with {@code input}.
   *
   * @throws MalformedMessageException if the bytes are invalid or a record's constructor rejects
   *     them
   */
  public T decode(ByteBuf input) {
    try {
      return type.cast(Objects.requireNonNull(root.decoder().apply(input)));
    } catch (IndexOutOfBoundsException e) {
      throw new MalformedMessageException("truncated " + type.getSimpleName(), e);
    }
  }

  /** Reads one value that must end where {@code input} ends. */
  public T decodeFully(ByteBuf input) {
    T value = decode(input);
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
