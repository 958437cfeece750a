/**
 * Invariants over the logs of all brokers at once, which no node or client can observe.
 *
 * <p>Thread: the simulator's. The checks only read, so they do not change a seed's schedule.
 *
 * <p>Depends on: the simulated cluster, and the public interfaces of {@code broker}, {@code
 * replication}, {@code storage} and {@code metadata}.
 */
@NullMarked
package io.quorumlog.simulation.replica;

import org.jspecify.annotations.NullMarked;
