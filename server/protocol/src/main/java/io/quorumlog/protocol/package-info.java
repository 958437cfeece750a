/**
 * The server side of the Kafka wire protocol: request decoding, version checks and ordered
 * responses. It knows no API's meaning except ApiVersions.
 *
 * <p>Start at {@code KafkaServer}. Each {@code ClientConnection} has its frames decoded by {@code
 * RequestDecoder}, calls the handler of an {@code ApiBinding} when {@code RequestOrder} permits,
 * and sends the responses in request order. A handler sees its request as a {@code RequestContext},
 * and its client's rights as a {@code ClientSession} and an {@code Access}. {@code ClientMemory},
 * {@code KeyCollisionGuard} and {@code ResponseTables} bound the memory and time that clients can
 * take.
 *
 * <p>Thread: confined to the broker's main event loop.
 *
 * <p>Depends on: {@code runtime} and {@code common}.
 */
@NullMarked
package io.quorumlog.protocol;

import org.jspecify.annotations.NullMarked;
