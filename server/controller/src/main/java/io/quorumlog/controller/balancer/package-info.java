/**
 * Moves leaderships and replicas as the measured load requires, on the active controller.
 *
 * <p>Start at {@code Balancer}, which has no thread or timer. Once per load report interval it
 * builds a model ({@code ModelBuilder}), has {@code MovePlanner} plan on it, and passes the moves
 * to {@code MoveQueue}, which paces them. {@code BalancerService} runs it, and {@code MoveStarts}
 * turns each move into an ordinary reassignment if that is still valid.
 *
 * <p>Owns: no durable state. A new active controller measures and plans anew.
 *
 * <p>Thread: the {@code balancer} event loop, so that planning delays no failover. {@code
 * MoveStarts} runs on the controller's loop.
 */
@NullMarked
package io.quorumlog.controller.balancer;

import org.jspecify.annotations.NullMarked;
