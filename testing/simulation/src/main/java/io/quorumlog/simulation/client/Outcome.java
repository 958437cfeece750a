package io.quorumlog.simulation.client;

import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The result of one request. A lost connection or a timeout is {@link Errors#NETWORK_EXCEPTION}.
 *
 * @param result null unless the request succeeded
 */
public record Outcome<T>(Errors error, @Nullable T result) {
  public boolean isSuccess() {
    return error == Errors.NONE;
  }

  /** Returns the result of a request that succeeded. */
  public T getResult() {
    if (result == null) {
      throw new IllegalStateException("the request failed with " + error);
    }
    return result;
  }

  static <T> Outcome<T> fromErrorCode(short errorCode, Supplier<T> result) {
    Errors error = Errors.forCode(errorCode);
    return new Outcome<>(error, error == Errors.NONE ? result.get() : null);
  }
}
