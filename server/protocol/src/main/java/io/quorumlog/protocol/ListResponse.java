package io.quorumlog.protocol;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Message;
import org.apache.kafka.common.requests.ApiError;
import org.jspecify.annotations.Nullable;

/**
 * A response with one list that grows with the request or the metadata. As objects, the entries
 * take several times their encoded size, so each is created only when it is encoded.
 *
 * @param envelopeBuilder returns the response with the given entries. No other field may depend on
 *     them.
 * @param fallbackBuilder returns a shorter response that reports the given error, if this one
 *     exceeds the broker's memory. If it is null, the connection is closed instead.
 */
public record ListResponse<E extends Message>(
    Stream<E> entries,
    Function<List<E>, ApiMessage> envelopeBuilder,
    @Nullable Function<ApiError, ListResponse<?>> fallbackBuilder) {

  public ListResponse(Stream<E> entries, Function<List<E>, ApiMessage> envelopeBuilder) {
    this(entries, envelopeBuilder, null);
  }

  /** Wraps a response that is already complete. */
  public static ListResponse<?> of(ApiMessage response) {
    return new ListResponse<Message>(Stream.empty(), _ -> response);
  }

  public ListResponse<E> withFallback(Function<ApiError, ListResponse<?>> builder) {
    return new ListResponse<>(entries, envelopeBuilder, builder);
  }

  ApiMessage buildMessage() {
    return envelopeBuilder.apply(entries.toList());
  }
}
