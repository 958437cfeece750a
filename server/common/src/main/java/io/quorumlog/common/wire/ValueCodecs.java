package io.quorumlog.common.wire;

import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodType;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives a {@link ValueCodec} from a Java type. */
final class ValueCodecs {
  private static final Map<Class<?>, ValueCodec> LEAF_CODECS = new HashMap<>();

  static {
    addLeafCodec(
        Boolean.class, (value, output) -> output.writeBoolean(value), ByteBuf::readBoolean);
    addLeafCodec(Short.class, (value, output) -> output.writeShort(value), ByteBuf::readShort);
    addLeafCodec(
        Integer.class, (value, output) -> Varints.writeLong(output, value), Varints::readInt);
    addLeafCodec(
        Long.class, (value, output) -> Varints.writeLong(output, value), Varints::readLong);
    addLeafCodec(byte[].class, ValueCodecs::writeBytes, ValueCodecs::readBytes);
    addLeafCodec(
        String.class,
        (value, output) -> writeBytes(value.getBytes(StandardCharsets.UTF_8), output),
        input -> new String(readBytes(input), StandardCharsets.UTF_8));
    addLeafCodec(
        UUID.class,
        (value, output) ->
            output
                .writeLong(value.getMostSignificantBits())
                .writeLong(value.getLeastSignificantBits()),
        input -> new UUID(input.readLong(), input.readLong()));
    addLeafCodec(
        int[].class,
        (values, output) -> {
          Varints.writeLong(output, values.length);
          for (int value : values) {
            Varints.writeLong(output, value);
          }
        },
        input -> {
          int[] values = new int[Varints.readLength(input)];
          Arrays.setAll(values, _ -> Varints.readInt(input));
          return values;
        });
    addLeafCodec(
        long[].class,
        (values, output) -> {
          Varints.writeLong(output, values.length);
          for (long value : values) {
            Varints.writeLong(output, value);
          }
        },
        input -> {
          long[] values = new long[Varints.readLength(input)];
          Arrays.setAll(values, _ -> Varints.readLong(input));
          return values;
        });
  }

  private ValueCodecs() {}

  static ValueCodec createCodec(Class<?> type) {
    ValueCodec leafCodec = LEAF_CODECS.get(MethodType.methodType(type).wrap().returnType());
    if (leafCodec != null) {
      return leafCodec;
    }
    if (type.isEnum()) {
      return EnumCodes.createCodec(type);
    }
    if (type.isRecord()) {
      return createRecordCodec(type);
    }
    if (type.isSealed()) {
      return createSealedCodec(type);
    }
    throw new IllegalArgumentException("no wire encoding for " + type);
  }

  private static ValueCodec createComponentCodec(AnnotatedType type) {
    ValueCodec codec =
        type instanceof AnnotatedParameterizedType collection
            ? createCollectionCodec(collection)
            : createCodec((Class<?>) type.getType());
    if (!type.isAnnotationPresent(Nullable.class)) {
      return codec;
    }
    return new ValueCodec(
        (value, level, output) -> {
          output.writeBoolean(value != null);
          if (value != null) {
            codec.encoder().encode(value, level, output);
          }
        },
        (input, level) -> input.readBoolean() ? codec.decoder().decode(input, level) : null);
  }

  private static ValueCodec createCollectionCodec(AnnotatedParameterizedType type) {
    Type rawType = ((ParameterizedType) type.getType()).getRawType();
    AnnotatedType[] arguments = type.getAnnotatedActualTypeArguments();
    if (rawType.equals(List.class)) {
      return createListCodec(createComponentCodec(arguments[0]));
    }
    if (rawType.equals(Map.class)) {
      return createMapCodec(createComponentCodec(arguments[0]), createComponentCodec(arguments[1]));
    }
    throw new IllegalArgumentException("no wire encoding for " + type);
  }

  private static ValueCodec createListCodec(ValueCodec elementCodec) {
    return new ValueCodec(
        (value, level, output) -> {
          List<?> elements = (List<?>) value;
          Varints.writeLong(output, elements.size());
          for (Object element : elements) {
            elementCodec.encoder().encode(element, level, output);
          }
        },
        (input, level) -> {
          int elementCount = Varints.readLength(input);
          List<@Nullable Object> elements = new ArrayList<>();
          for (int index = 0; index < elementCount; index++) {
            elements.add(elementCodec.decoder().decode(input, level));
          }
          return Collections.unmodifiableList(elements);
        });
  }

  private static ValueCodec createMapCodec(ValueCodec keyCodec, ValueCodec valueCodec) {
    return new ValueCodec(
        (value, level, output) -> {
          Map<?, ?> entries = (Map<?, ?>) value;
          Varints.writeLong(output, entries.size());
          for (Map.Entry<?, ?> entry : entries.entrySet()) {
            keyCodec.encoder().encode(entry.getKey(), level, output);
            valueCodec.encoder().encode(entry.getValue(), level, output);
          }
        },
        (input, level) -> {
          int entryCount = Varints.readLength(input);
          Map<@Nullable Object, @Nullable Object> entries = new LinkedHashMap<>();
          for (int index = 0; index < entryCount; index++) {
            entries.put(
                keyCodec.decoder().decode(input, level), valueCodec.decoder().decode(input, level));
          }
          return Collections.unmodifiableMap(entries);
        });
  }

  private static ValueCodec createRecordCodec(Class<?> type) {
    RecordComponent[] components = Objects.requireNonNull(type.getRecordComponents());
    ValueCodec[] codecs =
        Arrays.stream(components)
            .map(
                component ->
                    LevelCodecs.restrictComponent(
                        createComponentCodec(component.getAnnotatedType()), component))
            .toArray(ValueCodec[]::new);
    var accessor = new RecordAccessor(type);
    return new ValueCodec(
        (value, level, output) -> {
          for (int index = 0; index < codecs.length; index++) {
            codecs[index].encoder().encode(accessor.readComponent(value, index), level, output);
          }
        },
        (input, level) -> {
          @Nullable Object[] arguments = new Object[codecs.length];
          for (int index = 0; index < codecs.length; index++) {
            arguments[index] = codecs[index].decoder().decode(input, level);
          }
          return accessor.createRecord(arguments);
        });
  }

  private static ValueCodec createSealedCodec(Class<?> type) {
    record TaggedCodec(int tag, ValueCodec codec) {}
    Map<Class<?>, TaggedCodec> codecsByClass = new HashMap<>();
    Map<Integer, ValueCodec> codecsByTag = new HashMap<>();
    for (Class<?> recordType : listRecordTypes(type).toList()) {
      WireTag tag = recordType.getAnnotation(WireTag.class);
      ValueCodec codec =
          LevelCodecs.restrictVariant(
              createRecordCodec(recordType),
              recordType.getAnnotation(Since.class),
              recordType.getSimpleName());
      if (tag == null || codecsByTag.put(tag.value(), codec) != null) {
        throw new IllegalArgumentException(
            recordType + " needs a @WireTag that is unique in " + type);
      }
      codecsByClass.put(recordType, new TaggedCodec(tag.value(), codec));
    }
    return new ValueCodec(
        (value, level, output) -> {
          TaggedCodec tagged = Objects.requireNonNull(codecsByClass.get(value.getClass()));
          Varints.writeLong(output, tagged.tag());
          tagged.codec().encoder().encode(value, level, output);
        },
        (input, level) -> {
          int tag = Varints.readInt(input);
          ValueCodec codec = codecsByTag.get(tag);
          if (codec == null) {
            throw new MalformedMessageException(
                "unknown tag=%d of %s, which a newer release may have written"
                    .formatted(tag, type.getSimpleName()));
          }
          return codec.decoder().decode(input, level);
        });
  }

  private static Stream<Class<?>> listRecordTypes(Class<?> type) {
    return type.isRecord()
        ? Stream.of(type)
        : Arrays.stream(type.getPermittedSubclasses())
            .flatMap(ValueCodecs::listRecordTypes)
            .distinct();
  }

  private static <T> void addLeafCodec(
      Class<T> type, BiConsumer<T, ByteBuf> encoder, Function<ByteBuf, T> decoder) {
    LEAF_CODECS.put(
        type,
        new ValueCodec(
            (value, _, output) -> encoder.accept(type.cast(value), output),
            (input, _) -> decoder.apply(input)));
  }

  private static void writeBytes(byte[] bytes, ByteBuf output) {
    Varints.writeLong(output, bytes.length);
    output.writeBytes(bytes);
  }

  private static byte[] readBytes(ByteBuf input) {
    byte[] bytes = new byte[Varints.readLength(input)];
    input.readBytes(bytes);
    return bytes;
  }
}
