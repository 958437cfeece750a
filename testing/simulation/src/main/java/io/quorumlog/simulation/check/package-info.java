/**
 * The safety properties, one class each, as functions of a history of observations. They know
 * nothing of the nodes, so each can be tested with a handwritten history.
 *
 * <p>Thread: confined to the simulator's thread.
 */
@NullMarked
package io.quorumlog.simulation.check;

import org.jspecify.annotations.NullMarked;
