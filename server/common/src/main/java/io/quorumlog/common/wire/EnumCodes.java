package io.quorumlog.common.wire;

import java.lang.reflect.Field;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** The numbers by which enum constants are stored and sent. */
public final class EnumCodes {
  private EnumCodes() {}

  /**
   * Returns the {@link WireTag} of {@code constant}, by reflection. A constant without one has its
   * index, and fails {@code WireFormatTest}.
   */
  public static int getCode(Enum<?> constant) {
    WireTag tag = getField(constant).getAnnotation(WireTag.class);
    return tag == null ? constant.ordinal() : tag.value();
  }

  static ValueCodec createCodec(Class<?> type) {
    Enum<?>[] constants = (Enum<?>[]) Objects.requireNonNull(type.getEnumConstants());
    ValueCodec[] codecs = new ValueCodec[constants.length];
    Map<Integer, ValueCodec> codecsByCode = new HashMap<>();
    for (Enum<?> constant : constants) {
      int code = getCode(constant);
      ValueCodec codec =
          LevelCodecs.restrictVariant(
              new ValueCodec((_, _, output) -> Varints.writeLong(output, code), (_, _) -> constant),
              getField(constant).getAnnotation(Since.class),
              constant.name());
      codecs[constant.ordinal()] = codec;
      if (codecsByCode.put(code, codec) != null) {
        throw new IllegalArgumentException(
            constant + " needs a @WireTag that is unique in " + type);
      }
    }
    return new ValueCodec(
        (value, level, output) ->
            codecs[((Enum<?>) value).ordinal()].encoder().encode(value, level, output),
        (input, level) -> {
          int code = Varints.readInt(input);
          ValueCodec codec = codecsByCode.get(code);
          if (codec == null) {
            throw new MalformedMessageException(
                "unknown code=%d of %s".formatted(code, type.getSimpleName()));
          }
          return codec.decoder().decode(input, level);
        });
  }

  private static Field getField(Enum<?> constant) {
    try {
      return constant.getDeclaringClass().getField(constant.name());
    } catch (NoSuchFieldException e) {
      throw new LinkageError("no field for " + constant, e);
    }
  }
}
