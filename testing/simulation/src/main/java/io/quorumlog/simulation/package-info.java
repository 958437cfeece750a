/**
 * Whole clusters of production controllers and brokers on the simulated runtime. Scenario tests
 * start at {@link io.quorumlog.simulation.SimulatedCluster}.
 *
 * <p>Thread: a cluster is confined to the thread that created it.
 *
 * <p>Depends on: {@code simulated-runtime}, and {@code controller} and {@code broker} with the
 * modules below them.
 */
@NullMarked
package io.quorumlog.simulation;

import org.jspecify.annotations.NullMarked;
