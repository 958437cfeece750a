package io.quorumlog.protocol;

import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.Message;

/**
 * Finds the error codes in a response of any API. Kafka's generated classes name them alike, and
 * nest the results of topics, partitions and groups in collections.
 */
final class ResponseErrors {
  private record Accessors(List<Method> errorCodes, List<Method> collections) {}

  private static final ClassValue<Accessors> ACCESSORS =
      new ClassValue<>() {
        @Override
        protected Accessors computeValue(Class<?> type) {
          List<Method> getters =
              Arrays.stream(type.getDeclaredMethods())
                  .filter(method -> method.getParameterCount() == 0)
                  .toList();
          return new Accessors(
              getters.stream().filter(ResponseErrors::isErrorCode).toList(),
              getters.stream()
                  .filter(getter -> Collection.class.isAssignableFrom(getter.getReturnType()))
                  .toList());
        }
      };

  private ResponseErrors() {}

  /** Passes each error code of {@code message} other than {@link Errors#NONE} to {@code action}. */
  static void forEachError(Message message, Consumer<Errors> action) {
    Accessors accessors = ACCESSORS.get(message.getClass());
    try {
      for (Method getter : accessors.errorCodes) {
        short errorCode = (Short) getter.invoke(message);
        if (errorCode != Errors.NONE.code()) {
          action.accept(Errors.forCode(errorCode));
        }
      }
      for (Method getter : accessors.collections) {
        if (getter.invoke(message) instanceof Collection<?> elements) {
          for (Object element : elements) {
            if (!(element instanceof Message nested)) {
              break;
            }
            forEachError(nested, action);
          }
        }
      }
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot read the error codes of " + message.getClass(), e);
    }
  }

  private static boolean isErrorCode(Method getter) {
    return getter.getReturnType() == short.class
        && (getter.getName().equals("errorCode") || getter.getName().endsWith("ErrorCode"));
  }
}
