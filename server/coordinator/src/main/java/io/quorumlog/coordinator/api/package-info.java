/**
 * Handlers of Kafka's group and offset APIs: validation, routing and the differences between
 * versions. They hold no state.
 *
 * <p>Thread: confined to the broker's main event loop.
 *
 * <p>Depends on: the other {@code coordinator} packages, {@code replication}, {@code protocol},
 * {@code metadata} and {@code runtime}.
 */
@NullMarked
package io.quorumlog.coordinator.api;

import org.jspecify.annotations.NullMarked;
