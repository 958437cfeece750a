package io.quorumlog.common.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.reflect.RecordComponent;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Applies {@link Since} to a {@link ValueCodec}. */
final class LevelCodecs {
  private static final int MAX_DEFAULT_BYTES = 1024;

  private LevelCodecs() {}

  /** Returns {@code codec} for a variant or enum constant that lower levels refuse. */
  static ValueCodec restrictVariant(ValueCodec codec, @Nullable Since since, String name) {
    if (since == null) {
      return codec;
    }
    int minLevel = since.value();
    return new ValueCodec(
        (value, level, output) -> {
          if (level < minLevel) {
            throw new LevelTooLowException(name, minLevel, level);
          }
          codec.encoder().encode(value, level, output);
        },
        (input, level) -> {
          if (level < minLevel) {
            throw new MalformedMessageException(
                "%s does not exist at feature level=%d".formatted(name, level));
          }
          return codec.decoder().decode(input, level);
        });
  }

  /** Returns {@code codec} for a component that lower levels omit. */
  static ValueCodec restrictComponent(ValueCodec codec, RecordComponent component) {
    Since since = component.getAnnotation(Since.class);
    if (since == null) {
      return codec;
    }
    int minLevel = since.value();
    boolean isIgnorable = since.ignorable();
    String name = component.getDeclaringRecord().getSimpleName() + "." + component.getName();
    Object defaultValue = decodeDefault(codec, component, since, name);
    return new ValueCodec(
        (value, level, output) -> {
          if (level >= minLevel) {
            codec.encoder().encode(value, level, output);
          } else if (!isIgnorable && !isDefault(codec, value, defaultValue)) {
            throw new LevelTooLowException(name, minLevel, level);
          }
        },
        (input, level) -> level >= minLevel ? codec.decoder().decode(input, level) : defaultValue);
  }

  /** Zero bytes encode null, false, 0 and everything empty. */
  private static @Nullable Object decodeDefault(
      ValueCodec codec, RecordComponent component, Since since, String name) {
    ByteBuf encoded = Unpooled.buffer();
    if (component.getType() == short.class) {
      encoded.writeShort((short) since.defaultValue());
    } else {
      Varints.writeLong(encoded, since.defaultValue());
    }
    try {
      return codec.decoder().decode(encoded.writeZero(MAX_DEFAULT_BYTES), since.value());
    } catch (MalformedMessageException e) {
      throw new IllegalArgumentException(name + " has no valid default: make it @Nullable", e);
    }
  }

  /** Also compares encodings, because a record compares its arrays by identity. */
  private static boolean isDefault(
      ValueCodec codec, @Nullable Object value, @Nullable Object defaultValue) {
    return Objects.deepEquals(value, defaultValue)
        || (value instanceof Record
            && defaultValue != null
            && encodeFully(codec, value).equals(encodeFully(codec, defaultValue)));
  }

  private static ByteBuf encodeFully(ValueCodec codec, Object value) {
    ByteBuf output = Unpooled.buffer();
    codec.encoder().encode(value, Integer.MAX_VALUE, output);
    return output;
  }
}
