/**
 * A Kafka protocol client on the simulated network, which reports what it is told to the history.
 *
 * <p>Thread: confined to the simulator's thread. Depends on: {@code protocol} and {@code check}.
 */
@NullMarked
package io.quorumlog.simulation.client;

import org.jspecify.annotations.NullMarked;
