/**
 * Runs loads that could stall or stop a broker, beside an unrelated stock producer.
 *
 * <p>Depends on: {@code bench.cluster}, {@code bench.workload} and {@code launcher}.
 */
@NullMarked
package io.quorumlog.bench.stress;

import org.jspecify.annotations.NullMarked;
