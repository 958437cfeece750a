package io.quorumlog.common.wire;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads and creates the instances of a record class. Thread-safe.
 *
 * <p>A method handle generates classes for each new signature, which no AOT cache holds. So
 * bin/quorumlog has a broker's reflection use slower native calls, and only the members in frequent
 * use get handles here (journal/cold-start.md).
 */
final class RecordAccessor {
  /** Native calls have then cost about as much as the handles will. */
  static final int MAX_REFLECTIVE_CALL_COUNT = 20_000;

  private final Method[] getters;
  private final Constructor<?> constructor;

  // A race between threads only delays or repeats the creation of the handles.
  private int readCount;
  private int creationCount;
  private volatile MethodHandle @Nullable [] getterHandles;
  private volatile @Nullable MethodHandle constructorHandle;

  RecordAccessor(Class<?> type) {
    RecordComponent[] components = Objects.requireNonNull(type.getRecordComponents());
    getters = Arrays.stream(components).map(RecordComponent::getAccessor).toArray(Method[]::new);
    try {
      constructor =
          type.getDeclaredConstructor(
              Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
    } catch (NoSuchMethodException e) {
      throw new LinkageError("no canonical constructor in " + type, e);
    }
    AccessibleObject.setAccessible(getters, true);
    constructor.setAccessible(true);
  }

  /** Returns null only for a nullable component, whose encoder accepts that. */
  Object readComponent(Object record, int index) {
    MethodHandle[] handles = getterHandles;
    try {
      if (handles != null) {
        return (Object) handles[index].invokeExact(record);
      }
      if (++readCount > MAX_REFLECTIVE_CALL_COUNT) {
        getterHandles = createGetterHandles();
      }
      return getters[index].invoke(record);
    } catch (Throwable cause) {
      throw new LinkageError(
          "cannot read the components of " + constructor.getDeclaringClass(), cause);
    }
  }

  /**
   * @throws MalformedMessageException if the record's constructor rejects {@code components}
   */
  Object createRecord(@Nullable Object[] components) {
    MethodHandle handle = constructorHandle;
    try {
      if (handle != null) {
        return (Object) handle.invokeExact(components);
      }
      if (++creationCount > MAX_REFLECTIVE_CALL_COUNT) {
        constructorHandle =
            MethodHandles.lookup()
                .unreflectConstructor(constructor)
                .asFixedArity()
                .asType(MethodType.genericMethodType(getters.length))
                .asSpreader(Object[].class, getters.length);
      }
      return constructor.newInstance(components);
    } catch (Throwable thrown) {
      Throwable cause = thrown instanceof InvocationTargetException ? thrown.getCause() : thrown;
      throw new MalformedMessageException(
          "invalid %s: %s".formatted(constructor.getDeclaringClass().getSimpleName(), cause),
          thrown);
    }
  }

  private MethodHandle[] createGetterHandles() throws IllegalAccessException {
    var handles = new MethodHandle[getters.length];
    for (int index = 0; index < handles.length; index++) {
      handles[index] =
          MethodHandles.lookup().unreflect(getters[index]).asType(MethodType.genericMethodType(1));
    }
    return handles;
  }
}
