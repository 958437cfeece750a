/**
 * The choice of the nodes that a fault hits, for the benchmark and {@code quorumlog verify}.
 *
 * <p>Thread: its values are immutable.
 *
 * <p>Depends on: no other package.
 */
@NullMarked
package io.quorumlog.harness.fault;

import org.jspecify.annotations.NullMarked;
