/**
 * Mutation testing of the simulator: disables one safety rule at a time, and expects a seed to
 * fail.
 *
 * <p>Owns: the definitions in {@code testing/simulation/mutants}. It never changes a source file.
 *
 * <p>Thread: each mutant is compiled on a pool thread and simulated in a JVM of its own.
 *
 * <p>Depends on: the JDK's compiler, and the options and output of {@code SimulateCommand}.
 */
@NullMarked
package io.quorumlog.simulation.mutation;

import org.jspecify.annotations.NullMarked;
