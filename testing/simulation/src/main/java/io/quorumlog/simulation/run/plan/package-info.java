/** What a seed determines before a run starts: the cluster's shape and the kinds of faults. */
@NullMarked
package io.quorumlog.simulation.run.plan;

import org.jspecify.annotations.NullMarked;
