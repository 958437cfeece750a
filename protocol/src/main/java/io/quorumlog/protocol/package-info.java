/**
 * The server side of the Kafka wire protocol: request decoding, version checks and ordered
 * responses. It knows no API's meaning except ApiVersions.
 *
 * <p>Thread: confined to the broker's main event loop.
 *
 * <p>Depends on: {@code runtime} and {@code common}.
 */
@NullMarked
package io.quorumlog.protocol;

import org.jspecify.annotations.NullMarked;
