package io.quorumlog.protocol;

import java.util.function.BiConsumer;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.utils.Utils;

/**
 * One served API. ApiVersions advertises exactly the bindings that exist.
 *
 * @param requestType the generated class that {@code apiKey} decodes to, such as {@code
 *     JoinGroupRequestData}
 * @param handler called in arrival order, after the earlier requests of the connection have taken
 *     effect. Record batches in the request are valid only during the call.
 */
public record ApiBinding<T extends ApiMessage>(
    ApiKeys apiKey,
    int minVersion,
    int maxVersion,
    Class<T> requestType,
    BiConsumer<T, RequestContext> handler) {
  /** Binds the API whose requests decode to {@code requestType}. */
  public static <T extends ApiMessage> ApiBinding<T> of(
      Class<T> requestType, int minVersion, int maxVersion, BiConsumer<T, RequestContext> handler) {
    ApiKeys apiKey = ApiKeys.forId(Utils.newInstance(requestType).apiKey());
    return new ApiBinding<>(apiKey, minVersion, maxVersion, requestType, handler);
  }

  /** Passes {@code request}, which must be a {@link #requestType}, to the handler. */
  public void handleRequest(ApiMessage request, RequestContext context) {
    handler.accept(requestType.cast(request), context);
  }

  public ApiBinding<T> withHandler(BiConsumer<T, RequestContext> newHandler) {
    return new ApiBinding<>(apiKey, minVersion, maxVersion, requestType, newHandler);
  }
}
