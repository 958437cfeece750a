package io.quorumlog.protocol;

import java.util.function.BiConsumer;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;

/**
 * One served API. ApiVersions advertises exactly the bindings that exist.
 *
 * @param requestType the generated class that {@code apiKey} decodes to, such as {@code
 *     JoinGroupRequestData}
 * @param handler called in arrival order. Record batches in the request are valid only during the
 *     call.
 */
public record ApiBinding<T extends ApiMessage>(
    ApiKeys apiKey,
    int minVersion,
    int maxVersion,
    Class<T> requestType,
    BiConsumer<T, RequestContext> handler) {}
