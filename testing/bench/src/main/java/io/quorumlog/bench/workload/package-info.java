/**
 * Immutable descriptions of a load: its shape, its topics and its records. Depends on no other
 * package of the benchmark.
 */
@NullMarked
package io.quorumlog.bench.workload;

import org.jspecify.annotations.NullMarked;
