/**
 * The result of a run, how the results of shards merge, and its forms: JSON, a table and a plot.
 *
 * <p>Depends on: {@code load}, {@code cluster} and {@code workload}.
 */
@NullMarked
package io.quorumlog.bench.report;

import org.jspecify.annotations.NullMarked;
