/**
 * The clients and operators of a randomized run. Start at {@link
 * io.quorumlog.simulation.run.workload.Workloads}.
 */
@NullMarked
package io.quorumlog.simulation.run.workload;

import org.jspecify.annotations.NullMarked;
