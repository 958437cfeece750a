/**
 * The consumer group protocol (KIP-848): the coordinator computes a target assignment, and each
 * member converges on it through its own heartbeats.
 *
 * <p>Owns: group and member epochs, target assignments and the current owner of each partition.
 *
 * <p>Thread: confined to the broker's main event loop.
 *
 * <p>Depends on: {@code coordinator.group}, {@code coordinator.state}, {@code metadata}, {@code
 * protocol} and {@code common}.
 */
@NullMarked
package io.quorumlog.coordinator.consumer;

import org.jspecify.annotations.NullMarked;
