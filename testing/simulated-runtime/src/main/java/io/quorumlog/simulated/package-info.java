/**
 * A single-threaded, seeded implementation of the runtime interfaces, with fault injection. Start
 * at {@link io.quorumlog.simulated.Simulator}.
 *
 * <p>Owns: simulated time and every random choice of a run, so one seed always yields one trace.
 *
 * <p>Thread: a simulator and everything it creates are confined to the caller's thread. Separate
 * simulators share nothing.
 *
 * <p>Depends on: {@code runtime} and {@code common}.
 */
@NullMarked
package io.quorumlog.simulated;

import org.jspecify.annotations.NullMarked;
