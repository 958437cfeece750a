/**
 * The load generator and failover benchmark. It runs on real threads and clocks, and reaches the
 * cluster only through the Kafka protocol, signals and {@code /proc}.
 *
 * <p>Depends on: {@code launcher} and {@code common}. The lean driver and the simulated brokers
 * also use {@code runtime}, {@code protocol}, {@code raft} and {@code controllerclient}.
 */
@NullMarked
package io.quorumlog.bench;

import org.jspecify.annotations.NullMarked;
