/**
 * Randomized runs: one seed determines the cluster, the workloads and the faults. {@code
 * bin/simulate} starts {@link io.quorumlog.simulation.run.SimulateCommand}.
 *
 * <p>Thread: each run is confined to one thread, and runs share nothing.
 */
@NullMarked
package io.quorumlog.simulation.run;

import org.jspecify.annotations.NullMarked;
