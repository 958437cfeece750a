/**
 * The records of an offsets partition, and the state that results from applying them in order.
 *
 * <p>Owns: committed offsets and committed group membership. Both depend on the log alone, so they
 * are equal on all replicas at equal offsets.
 *
 * <p>Thread: confined to the broker's main event loop.
 *
 * <p>Depends on: {@code common}.
 */
@NullMarked
package io.quorumlog.coordinator.state;

import org.jspecify.annotations.NullMarked;
