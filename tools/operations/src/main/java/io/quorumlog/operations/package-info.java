/**
 * The commands that operate a running cluster: rebalance, decommission, the stop check, the rolling
 * restart and the upgrade. They keep no state and use only Kafka's admin API.
 *
 * <p>Thread: the command's main thread.
 *
 * <p>Depends on: {@code launcher}, {@code metadata}, {@code common}, and the move planner of {@code
 * controller}.
 */
@NullMarked
package io.quorumlog.operations;

import org.jspecify.annotations.NullMarked;
