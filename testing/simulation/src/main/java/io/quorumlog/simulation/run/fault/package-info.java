/**
 * Injects the faults of a randomized run, within the limits of docs/guarantees.md. Start at {@link
 * io.quorumlog.simulation.run.fault.FaultScheduler}.
 */
@NullMarked
package io.quorumlog.simulation.run.fault;

import org.jspecify.annotations.NullMarked;
