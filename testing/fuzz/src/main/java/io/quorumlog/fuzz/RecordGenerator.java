package io.quorumlog.fuzz;

import io.quorumlog.common.wire.WireCodec;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Builds arbitrary values of the types that {@link WireCodec} encodes. Ids and names repeat, so
 * that records refer to each other.
 */
final class RecordGenerator {
  private RecordGenerator() {}

  /** Returns null if a constructor rejects the generated components. */
  static <T> @Nullable T generateRecord(FuzzInput input, Class<T> type) {
    try {
      return type.cast(generateValue(input, type));
    } catch (InvocationTargetException e) {
      return null;
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot construct " + type, e);
    }
  }

  private static Object generateValue(FuzzInput input, Type genericType)
      throws ReflectiveOperationException {
    if (genericType instanceof ParameterizedType collection) {
      Type[] arguments = collection.getActualTypeArguments();
      List<Object> elements = new ArrayList<>();
      Map<Object, Object> entries = new LinkedHashMap<>();
      for (int count = input.readIndex(3); count > 0; count--) {
        elements.add(generateValue(input, arguments[0]));
        if (arguments.length > 1) {
          entries.put(elements.getLast(), generateValue(input, arguments[1]));
        }
      }
      return arguments.length > 1 ? entries : elements;
    }
    Class<?> type = (Class<?>) genericType;
    if (type.isEnum()) {
      return input.readChoice(List.of(type.getEnumConstants()));
    }
    if (type.isArray()) {
      Object array = Array.newInstance(type.componentType(), input.readIndex(4));
      for (int index = 0; index < Array.getLength(array); index++) {
        Array.set(array, index, generateValue(input, type.componentType()));
      }
      return array;
    }
    if (type.isRecord()) {
      return constructRecord(input, type);
    }
    if (type.isSealed()) {
      return generateValue(input, input.readChoice(List.of(type.getPermittedSubclasses())));
    }
    return generateScalar(input, type);
  }

  private static Object constructRecord(FuzzInput input, Class<?> type)
      throws ReflectiveOperationException {
    Constructor<?> constructor =
        type.getDeclaredConstructor(
            Arrays.stream(type.getRecordComponents())
                .map(RecordComponent::getType)
                .toArray(Class<?>[]::new));
    constructor.setAccessible(true);
    List<@Nullable Object> components = new ArrayList<>();
    for (RecordComponent component : type.getRecordComponents()) {
      boolean isNull =
          component.getAnnotatedType().isAnnotationPresent(Nullable.class) && input.readOneIn(2);
      components.add(isNull ? null : generateValue(input, component.getGenericType()));
    }
    return constructor.newInstance(components.toArray());
  }

  private static Object generateScalar(FuzzInput input, Class<?> type) {
    return switch (type.getSimpleName()) {
      case "boolean", "Boolean" -> input.readOneIn(2);
      case "byte" -> (byte) input.readNumber();
      case "short", "Short" -> (short) input.readNumber();
      case "int", "Integer" -> (int) input.readNumber();
      case "long", "Long" -> input.readNumber();
      case "String" ->
          input.readChoice(
              List.of(
                  "a",
                  "b",
                  "",
                  "2",
                  "min.insync.replicas",
                  "User:a",
                  "*",
                  "replica.reassignment.rate",
                  "leader.replication.throttled.replicas"));
      case "UUID" -> new UUID(1, input.readIndex(3));
      default -> throw new IllegalArgumentException("cannot generate " + type);
    };
  }
}
