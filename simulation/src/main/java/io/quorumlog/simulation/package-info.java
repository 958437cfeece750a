/**
 * Whole clusters of production controllers and brokers on the simulated runtime. Scenario tests
 * start at {@link io.quorumlog.simulation.SimulatedCluster}.
 *
 * <p>Thread: a cluster is confined to the thread that created it.
 *
 * <p>Depends on: {@code controller}, {@code broker}, {@code simulated-runtime} and its own
 * subpackages {@code check} and {@code client}.
 */
@NullMarked
package io.quorumlog.simulation;

import org.jspecify.annotations.NullMarked;
