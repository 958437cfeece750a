/**
 * Bulk data for the benchmark: writes it, evicts it from the page cache and reads it back.
 *
 * <p>Depends on: {@code bench.load}, {@code bench.workload} and {@code bench.report}.
 */
@NullMarked
package io.quorumlog.bench.backlog;

import org.jspecify.annotations.NullMarked;
